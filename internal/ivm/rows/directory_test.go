package rows

import "testing"

func TestADirectoryAgreesWithItsSet(t *testing.T) {
	var d Directory
	for _, hasher := range []Hasher{{}, {Distinct: 5}} {
		for _, size := range []int{700, 1, 0, 60} {
			set := setOf(newTable(t, hasher), size)
			if d.Reset(set); d.Len() != size {
				t.Fatalf("it has %d of %d rows", d.Len(), size)
			}
			if number, r := d.Find(0); number != 0 || !r.IsZero() {
				t.Fatal("it finds the zero Row")
			}
			for i, r := range set.AppendRows(nil) {
				if number, found := d.Find(r.Key); number != i+1 || found != r {
					t.Fatalf("row %d of %d has the number %d", i+1, size, number)
				}
				want, _ := set.Has(r.Key + 1)
				if _, found := d.Find(r.Key + 1); found != want {
					t.Fatalf("after row %d of %d it finds %v, and not %v", i+1, size, found, want)
				}
			}
			set.Release()
		}
	}
}
