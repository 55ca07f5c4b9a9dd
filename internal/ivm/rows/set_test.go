package rows

import (
	"maps"
	"math/rand/v2"
	"testing"

	"github.com/levada-sync/levada/internal/row"
	"github.com/levada-sync/levada/internal/store/storetest"
)

type modelKey struct {
	table uint32
	key   string
}

func keyOf(r Row) modelKey { return modelKey{r.Table(), string(r.KeyCells())} }

// A set grows to thousands of rows and shrinks to none, so that it is divided again both ways. Every earlier version must
// stay as it was, since patches are made from those.
func TestASetIsLikeAMap(t *testing.T) {
	tables := row.NewSchema([]*row.Table{
		row.Ledger(), storetest.IntTable("a", 1, []string{"id", "value"}), storetest.IntTable("b", 1, []string{"id", "value"}),
	}).Tables[1:]
	for distinct, ids := range map[uint64]int{0: 3000, 1: 40, 7: 200, 300: 1000} {
		random, cache := rand.New(rand.NewPCG(distinct, 1)), NewTable(Hasher{Seed: 1, Distinct: distinct})
		sets, models := []Set{{}}, []map[modelKey]Member{{}}
		const steps = 300
		for step := 1; step <= steps; step++ {
			before := models[step-1]
			model, touched := maps.Clone(before), map[modelKey]bool{}
			var changes []Member
			change := func(table *row.Table, id int, count int32) {
				r := cache.Intern(table, storetest.IntRow(id, 1<<(8*random.IntN(3))), uint64(step))
				key := keyOf(r)
				if touched[key] {
					return
				}
				old := model[key]
				if !old.Row.IsZero() && random.IntN(2) == 0 {
					r = old.Row
				}
				next := Member{r, count}
				if touched[key] = true; !old.Row.IsZero() {
					changes = append(changes, Member{old.Row, -old.Count})
				}
				for range count {
					changes = append(changes, Member{r, 1})
				}
				if model[key] = next; count == 0 {
					delete(model, key)
				}
			}
			for range random.IntN(1 + ids>>random.IntN(8)) {
				count := 1 + random.Int32N(3)
				if step > steps/2 || random.IntN(4) == 0 {
					count = 0
				}
				change(tables[random.IntN(2)], random.IntN(ids), count)
			}
			for id := 0; step == steps && id < 2*ids; id++ {
				change(tables[id%2], id/2, 0)
			}
			random.Shuffle(len(changes), func(i, j int) { changes[i], changes[j] = changes[j], changes[i] })

			set, visible := cache.Apply(sets[step-1], changes)
			if same := maps.EqualFunc(before, model, func(a, b Member) bool { return a.Row.SameCells(b.Row) }); visible == same {
				t.Fatalf("step %d: the change is said to be visible: %v", step, visible)
			}
			sets, models = append(sets, set), append(models, model)
			for _, earlier := range []int{step - 1, random.IntN(step)} {
				checkSet(t, sets[earlier], models[earlier], model)
				checkDiff(t, sets[earlier], set, models[earlier], model)
			}
		}
		var overlap Overlap
		for range steps {
			i, j := random.IntN(steps), random.IntN(steps)
			count, bytes := 0, 0
			for key, m := range models[j] {
				if !models[i][key].Row.IsZero() {
					count, bytes = count+1, bytes+len(sets[j].Find(key.table, m.KeyCells()).Cells())
				}
			}
			if overlap.Update(sets[i], sets[j]); overlap.Len != count || overlap.Bytes != bytes {
				t.Fatalf("versions %d and %d share %d rows of %d bytes, and not %d of %d", i, j, count, bytes, overlap.Len, overlap.Bytes)
			}
		}
		if sets[steps] != (Set{}) || sets[steps/2].Len() < ids {
			t.Errorf("it grew to %d rows, and ended with %d", sets[steps/2].Len(), sets[steps].Len())
		}
	}
}

// checkSet also looks for the rows of another model, most of which are absent.
func checkSet(t *testing.T, set Set, model, other map[modelKey]Member) {
	t.Helper()
	count, bytes, last := 0, 0, Key(0)
	for m := range set.All() {
		if m != model[keyOf(m.Row)] || m.Key < last || set.Tables()&TableBit(m.Row.Table()) == 0 {
			t.Fatalf("it has %+v after the hash %d, and should have %+v", m, last, model[keyOf(m.Row)])
		}
		count, bytes, last = count+1, bytes+len(m.Row.Cells()), m.Key
	}
	if count != len(model) || set.Len() != count || set.Bytes() != bytes {
		t.Fatalf("it has %d of %d rows with %d bytes, and counts %d with %d", count, len(model), bytes, set.Len(), set.Bytes())
	}
	for key := range other {
		if set.Find(key.table, []byte(key.key)) != model[key].Row {
			t.Fatalf("it finds the wrong row for %v", key)
		}
	}
}

func checkDiff(t *testing.T, from, to Set, before, after map[modelKey]Member) {
	t.Helper()
	patched := maps.Clone(before)
	Diff(from, to, func(old, new Row) {
		some := old
		if some.IsZero() {
			some = new
		}
		key := keyOf(some)
		if old == new || old != patched[key].Row {
			t.Fatalf("the difference for %v is from the wrong row, or none", key)
		}
		if patched[key] = (Member{Row: new}); new.IsZero() {
			delete(patched, key)
		}
	})
	if !maps.EqualFunc(patched, after, func(a, b Member) bool { return a.Row == b.Row && a.Key == b.Key }) {
		t.Fatal("the difference does not lead from one set to the other")
	}
}

func TestASmallChangeOfALargeSetCopiesOneBucket(t *testing.T) {
	table, cache := storetest.IntTable("a", 1, []string{"id"}), NewTable(Hasher{})
	member := func(id int) Member {
		r := cache.Intern(table, storetest.IntRow(id), 1)
		return Member{r, 1}
	}
	var members []Member
	for id := range 50_000 {
		members = append(members, member(id))
	}
	large, _ := cache.Apply(Set{}, members)
	next, _ := cache.Apply(large, []Member{member(-1)})
	copied := 0
	for i, bucket := range next.buckets {
		if len(bucket) > 0 && (len(large.buckets[i]) == 0 || &bucket[0] != &large.buckets[i][0]) {
			copied += len(bucket)
		}
	}
	if copied == 0 || copied > 3*bucketSize {
		t.Errorf("%d members were copied", copied)
	}
}

func TestARowKeepsItsKeyWhereverThatIsAmongItsCells(t *testing.T) {
	for column := range 2 {
		table := storetest.IntTable("a", 0, []string{"x", "y"})
		table.Key = []int{column}
		cells := storetest.IntRow(10, 11)
		r := NewTable(Hasher{}).Intern(table, cells, 1<<40+7)
		if clear(cells); string(r.Cells()) != string(storetest.IntRow(10, 11)) ||
			string(r.KeyCells()) != string(storetest.IntRow(10+column)) || r.Version() != 1<<40+7 {
			t.Errorf("the cells are %v, the key %v and the version %d", r.Cells(), r.KeyCells(), r.Version())
		}
	}
}
