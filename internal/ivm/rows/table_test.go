package rows

import (
	"bytes"
	"math/rand/v2"
	"sync"
	"testing"

	"github.com/levada-sync/levada/internal/row"
	"github.com/levada-sync/levada/internal/store/storetest"
	"github.com/levada-sync/levada/protocol"
)

// newTable returns a table that must be empty at the end of the test.
func newTable(t testing.TB, h Hasher) *Table {
	table := NewTable(h)
	t.Cleanup(func() {
		defer table.Close()
		if !t.Failed() {
			table.CheckEmpty()
		}
	})
	return table
}

var pairs = row.NewSchema([]*row.Table{
	row.Ledger(), storetest.IntTable("a", 1, []string{"id", "value"}), storetest.IntTable("b", 1, []string{"id", "value"}),
}).Tables[1:]

func TestARowGivesBackWhatItWasMadeOf(t *testing.T) {
	table := newTable(t, Hasher{})
	for _, size := range []int{0, 1, summed - 8, summed, 5000, 1 << 20} {
		for column := range 2 {
			for _, version := range []uint64{0, 1<<40 + 7, ^uint64(0)} {
				of := storetest.IntTable("a", 0, []string{"x", "y", "z"})
				of.ID, of.Key = uint32(1+size%999), []int{column}
				cells := storetest.IntRow(10, 11).Append(bytes.Repeat([]byte{7}, size))
				key, given := storetest.IntRow(10+column), bytes.Clone(cells)
				r := table.Intern(of, given, version)
				if clear(given); !bytes.Equal(r.Cells(), cells) || !bytes.Equal(r.KeyCells(), key) || r.Version() != version ||
					r.Table() != of.ID || r.Sum() != protocol.Hash(of.ID, cells) ||
					!bytes.Equal(r.AppendPut(nil), protocol.Items{}.Append(of.ID, cells)) ||
					!bytes.Equal(r.AppendDelete(nil), protocol.Items{}.Append(of.ID, key)) {
					t.Errorf("a row of %d bytes, with its key in column %d, at version %d, is not what it was", size, column, version)
				}
				table.release(r)
			}
		}
	}
}

// The table grows and shrinks, while versions come out of order and end in any.
func TestLiveRowsHaveTheSameKeyExactlyIfTheyAreVersionsOfOneRow(t *testing.T) {
	for distinct, ids := range map[uint64]int{0: 20_000, 1: 100, 50: 1000} {
		random, table := rand.New(rand.NewPCG(distinct, 2)), newTable(t, Hasher{Distinct: distinct})
		var live []Row
		keys, names, counts := map[modelKey]Key{}, map[Key]modelKey{}, map[Key]int{}
		for step := 0; step < 6*ids || len(live) > 0; step++ {
			if growing := step/ids%3 < 2 && step < 6*ids; len(live) == 0 || random.IntN(8) > 0 == growing {
				of, cells, version := pairs[random.IntN(2)], storetest.IntRow(random.IntN(ids), random.IntN(2)), random.Uint64N(3)
				r := table.Intern(of, cells, version)
				name, taken := names[r.Key]
				if key, known := keys[keyOf(r)]; known && key != r.Key || taken && name != keyOf(r) || r.Key == 0 ||
					r.Table() != of.ID || !bytes.Equal(r.Cells(), cells) || r.Version() != version {
					t.Fatalf("step %d: %v has the key %x, or the wrong content", step, cells, r.Key)
				}
				keys[keyOf(r)], names[r.Key], live = r.Key, keyOf(r), append(live, r)
				counts[r.Key]++
				continue
			}
			i := random.IntN(len(live))
			r := live[i]
			if counts[r.Key]--; counts[r.Key] == 0 {
				delete(keys, names[r.Key])
				delete(names, r.Key)
			}
			table.release(r)
			live[i], live = live[len(live)-1], live[:len(live)-1]
		}
	}
}

func TestViewsShareTheNewestVersionOfARowHoweverManyOthersLive(t *testing.T) {
	table := newTable(t, Hasher{})
	var held []Row
	for version := range 1000 {
		first := table.Intern(pairs[0], storetest.IntRow(1, version), uint64(version))
		lagging := table.Intern(pairs[0], storetest.IntRow(1, 0), 0)
		if again := table.Intern(pairs[0], storetest.IntRow(1, version), uint64(version)); again != first {
			t.Fatalf("version %d is kept twice", version)
		}
		held = append(held, first, first, lagging)
	}
	if s := table.shardOf(held[0].Key); s.count != 1 {
		t.Errorf("one row has %d slots", s.count)
	}
	table.release(held...)
}

// Each goroutine has a view of the same few rows, and hands its sets to others, who let go of them in any order.
func TestViewsAndReadersOnManyCores(t *testing.T) {
	table, sent := newTable(t, Hasher{}), make(chan Set, 16)
	var views, readers sync.WaitGroup
	for seed := range uint64(3) {
		views.Go(func() {
			random, set := rand.New(rand.NewPCG(seed, 3)), Set{}
			for version := range uint64(5000) {
				r := table.Intern(pairs[0], storetest.IntRow(random.IntN(20<<(2*seed)), int(version/50)), version/50)
				changes := []Member{{r, 1}}
				if old, has := set.Has(r.Key); has {
					changes = append(changes[:random.IntN(2)], Member{old, -1})
				}
				next, _ := table.Apply(set, changes)
				table.release(r)
				sent <- set
				set = next
			}
			set.Release()
		})
		readers.Go(func() {
			var kept [7]Set
			for set := range sent {
				for m := range set.All() {
					if m.Cells().Cell(1).Int() != int64(m.Version()) {
						t.Error("a row has the cells of another")
					}
				}
				kept[set.Len()%len(kept)].Release()
				kept[set.Len()%len(kept)] = set
				table.Sweep()
			}
			for _, set := range kept {
				set.Release()
			}
		})
	}
	views.Wait()
	close(sent)
	readers.Wait()
}

func TestASweepFreesABoundedNumberOfRows(t *testing.T) {
	table := newTable(t, Hasher{})
	setOf(table, 20*sweptAtOnce).Release()
	sweeps := 1
	for ; table.Sweep(); sweeps++ {
	}
	if sweeps < 15 || sweeps > 25 {
		t.Errorf("it took %d sweeps", sweeps)
	}
}

func TestABundleRetainsItsSetsAndRowsUntilItIsReleased(t *testing.T) {
	table := newTable(t, Hasher{})
	b := table.NewBundle([]Set{{}, setOf(table, 3)}, []Row{table.Tuple(nil, []byte("key"))}, []byte("state"))
	table.Sweep()
	if sets, rows, data := b.Contents(); sets[1].Len() != 3 || string(rows[0].KeyCells()) != "key" || !bytes.HasPrefix(data, []byte("state")) {
		t.Errorf("it has %v, %v and %q", sets, rows, data)
	}
	b.Release()
}
