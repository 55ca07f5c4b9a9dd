package run

import (
	"os"
	"testing"

	"github.com/levada-sync/levada/internal/row"
	"github.com/levada-sync/levada/internal/store/filter"
)

func TestOnlyTheFirstScanReadsPrunedRows(t *testing.T) {
	const rows, each = 1000, 300
	spec := specIn(t.TempDir())
	r := write(t, spec, rows)
	for tick := 1; tick <= 2; tick++ {
		r.Prunes.Add(row.Portion{{{Ranges: []row.Range{{Low: rowOf(0).Cell(0), High: rowOf(each * tick).Cell(0), SkipHigh: true}}}}}, uint64(tick))
	}
	expect := func(tick int) {
		for number := range table.Indexes {
			var scan Scan
			left := 0
			must(t, Guard(func() error {
				for more := scan.Start(r.Index(number), nil, []byte{0xff}, filter.Any, false, uint64(tick)); more; more = scan.Next() {
					left++
				}
				return nil
			}))
			if left != rows-each*tick {
				t.Errorf("index %d has %d rows at tick %d", number, left, tick)
			}
		}
	}
	for _, tick := range []int{1, 0, 2, 1, 0, 2} {
		expect(tick)
	}
	file, err := os.OpenFile(spec.Path, os.O_WRONLY, 0)
	must(t, err)
	defer file.Close()
	from, _ := r.Find(keyOf(0, 100), filter.Any, 0)
	to, _ := r.Find(keyOf(0, 500), filter.Any, 0)
	_, err = file.WriteAt(make([]byte, to-from), int64(from)) // so that reading those rows or their leaves is damage
	must(t, err)
	expect(2)
}
