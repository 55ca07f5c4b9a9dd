package rows

import (
	"bytes"
	"cmp"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/levada-sync/levada/internal/store/storetest"
)

// A batch may have a row twice, two versions of one, and rows whose hashes collide.
func TestABatchGivesEachRowTheKeyThatInternDoes(t *testing.T) {
	for _, distinct := range []uint64{0, 1, 7} {
		random, table := rand.New(rand.NewPCG(distinct, 3)), newTable(t, Hasher{Distinct: distinct})
		var batch Batch
		var live []Row
		for range 200 {
			ids, versions := make([]int, random.IntN(InternedAtOnce+1)), map[int]uint64{}
			for i := range ids {
				ids[i], versions[i] = random.IntN(100), random.Uint64N(3)
				batch.Add(pairs[ids[i]%2], storetest.IntRow(ids[i]/2, int(versions[i])), versions[i])
			}
			got := make([]Row, len(ids))
			table.InternAll(&batch, func(i int, r Row) { got[i], live = r, append(live, r) })
			for i, r := range got {
				cells := storetest.IntRow(ids[i]/2, int(versions[i]))
				alone := table.Intern(pairs[ids[i]%2], cells, versions[i])
				if r.Key != alone.Key || !bytes.Equal(r.Cells(), cells) || r.Version() != versions[i] {
					t.Fatalf("with %d hashes, row %d has the key %x in a batch, and %x alone", distinct, ids[i], r.Key, alone.Key)
				}
				table.release(alone)
			}
			gone := random.IntN(len(live) + 1)
			table.release(live[:gone]...)
			live = live[gone:]
		}
		table.release(live...)
	}
}

func TestMembersAreSortedHoweverTheirKeysAreSpread(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 4))
	for range 500 {
		members, mask := make([]Member, random.IntN(1<<random.IntN(12))), random.Uint32()>>random.IntN(32)|random.Uint32()
		if random.IntN(2) == 0 {
			mask &= random.Uint32() >> random.IntN(32)
		}
		for i := range members {
			members[i] = Member{Row{Key: Key(random.Uint32() & mask)}, int32(i)}
		}
		given := slices.Clone(members)
		if sortByKey(members); !slices.IsSortedFunc(members, func(a, b Member) int { return cmp.Compare(a.Key, b.Key) }) {
			t.Fatalf("%d members with the bits %x are out of order", len(members), mask)
		}
		slices.SortFunc(members, func(a, b Member) int { return cmp.Compare(a.Count, b.Count) })
		if !slices.Equal(members, given) {
			t.Fatalf("%d members with the bits %x are not those that were given", len(members), mask)
		}
	}
}
