package rows

import (
	"maps"
	"math/rand/v2"
	"slices"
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
	for distinct, ids := range map[uint64]int{0: 3000, 1: 40, 7: 200, 300: 1000} {
		random, interner := rand.New(rand.NewPCG(distinct, 1)), newTable(t, Hasher{Seed: 1, Distinct: distinct})
		sets, models := []Set{{}}, []map[modelKey]Member{{}}
		const steps = 300
		for step := 1; step <= steps; step++ {
			before := models[step-1]
			model, touched := maps.Clone(before), map[modelKey]bool{}
			var changes []Member
			var made []Row
			change := func(table *row.Table, id int, count int32) {
				r := interner.Intern(table, storetest.IntRow(id, 1<<(8*random.IntN(3))), uint64(step))
				key := keyOf(r)
				made = append(made, r)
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
				change(pairs[random.IntN(2)], random.IntN(ids), count)
			}
			for id := 0; step == steps && id < 2*ids; id++ {
				change(pairs[id%2], id/2, 0)
			}
			random.Shuffle(len(changes), func(i, j int) { changes[i], changes[j] = changes[j], changes[i] })

			set, visible := interner.Apply(sets[step-1], changes)
			if same := maps.EqualFunc(before, model, func(a, b Member) bool { return a.Row.SameCells(b.Row) }); visible == same {
				t.Fatalf("step %d: the change is said to be visible: %v", step, visible)
			}
			interner.release(made...)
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
		overlap.Release()

		// Versions end in any order, and the last of those that are left may be given another future.
		for _, i := range random.Perm(len(sets)) {
			var changes []Member
			for m := range sets[i].All() {
				changes = append(changes, Member{m.Row, -m.Count * random.Int32N(2)})
			}
			fork, _ := interner.Apply(sets[i], changes)
			checkSet(t, sets[i], models[i], nil)
			sets[i].Release()
			for interner.Sweep() {
			}
			for _, c := range changes {
				if r, has := fork.Has(c.Key); has && models[i][keyOf(r)].Row != r {
					t.Fatal("a fork has a row that its origin lacked")
				}
			}
			fork.Release()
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

func setOf(table *Table, size int) Set {
	var members []Member
	for id := range size {
		members = append(members, Member{table.Intern(pairs[0], storetest.IntRow(id, 0), 0), 1})
	}
	set, _ := table.Apply(Set{}, slices.Clone(members))
	for _, m := range members {
		table.release(m.Row)
	}
	return set
}

// rewrite gives one of a setOf's rows another version.
func rewrite(table *Table, set Set, id, version int) Set {
	r := table.Intern(pairs[0], storetest.IntRow(id, version), uint64(version))
	defer table.release(r)
	next, _ := table.Apply(set, []Member{{set.Version(r), -1}, {r, 1}})
	return next
}

func TestASmallChangeOfALargeSetCopiesOnePageAndRetainsOneRow(t *testing.T) {
	table := newTable(t, Hasher{})
	large := setOf(table, 50_000)
	next := rewrite(table, large, 7, 1)
	defer large.Release()
	defer next.Release()
	copied := 0
	for i := range next.pages() {
		if next.page(i) != large.page(i) {
			copied += len(next.page(i).rows())
		}
	}
	if copied == 0 || copied > pageRows.Value() {
		t.Errorf("%d members were copied", copied)
	}
	for m := range next.All() {
		want := int32(1)
		if large.Version(m.Row) != m.Row {
			want++ // that of its older version
		}
		if refs := m.refs().Load(); refs != want {
			t.Fatalf("a row has %d references", refs)
		}
	}
}

func TestAStuckReaderKeepsItsOwnSetAndNoLaterOne(t *testing.T) {
	for _, size := range []int{50, 1000} {
		table := newTable(t, Hasher{})
		stuck := setOf(table, size)
		set, alone := stuck.Retain(), table.heap.Usage().Blocks
		for version := 1; version <= 5*size; version++ {
			next := rewrite(table, set, version%size, version)
			set.Release()
			table.Sweep()
			set = next
		}
		if blocks := table.heap.Usage().Blocks; blocks > 2*alone {
			t.Errorf("two sets take %d blocks, and one took %d", blocks, alone)
		}
		set.Release()
		table.Sweep()
		for m := range stuck.All() {
			if m.Version() != 0 {
				t.Fatalf("the first set has version %d of a row", m.Version())
			}
		}
		stuck.Release()
	}
}

func TestARowCanBeNeededInVeryManyPlaces(t *testing.T) {
	table := newTable(t, Hasher{})
	set := setOf(table, 3)
	r, want := set.AppendRows(nil)[1], int32(1)
	for _, more := range []int32{254, 1, 100_000, -100_200} {
		next, visible := table.Apply(set, []Member{{r, more}})
		set.Release()
		set, want = next, want+more
		if got := slices.Collect(set.All()); visible || got[0].Count != 1 || got[1] != (Member{r, want}) || got[2].Count != 1 {
			t.Errorf("the members are %v, and the second should count %d", got, want)
		}
	}
	set.Release()
}
