package rows

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/levada-sync/levada/internal/store/storetest"
)

// The same 100 rows are interned in another order each time, among others, and are divided otherwise between two sets.
func TestTheBlindOrderDependsOnNoOtherRowAndOnNoSplit(t *testing.T) {
	for _, distinct := range []uint64{0, 1, 7} {
		var first []modelKey
		for try := range uint64(10) {
			random, interner := rand.New(rand.NewPCG(distinct, try)), newTable(t, Hasher{Seed: 1, Distinct: distinct})
			var made []Row
			var all []Member
			var parts [2][]Member
			for _, id := range random.Perm(200) {
				r := interner.Intern(pairs[id%2], storetest.IntRow(id/2, 0), 1)
				if made = append(made, r); id < 100 {
					all = append(all, Member{r, 1})
					for _, part := range [][]int{{0}, {1}, {0, 1}}[random.IntN(3)] {
						parts[part] = append(parts[part], Member{r, 1})
					}
				}
			}
			var sets [2]Set
			for i := range sets {
				sets[i], _ = interner.Apply(Set{}, parts[i])
			}
			var sorted, sampled []modelKey
			SortBlindly(all)
			for _, m := range all {
				sorted = append(sorted, keyOf(m.Row))
			}
			for _, r := range Sample(sets[:], 32) {
				sampled = append(sampled, keyOf(r))
			}
			if first == nil {
				first = sorted
			}
			if !slices.Equal(sorted, first) || !slices.Equal(sampled, first[:32]) {
				t.Fatalf("with %d hashes, the order is %v and the sample %v, but the order was %v", distinct, sorted, sampled, first)
			}
			sets[0].Release()
			sets[1].Release()
			interner.release(made...)
		}
	}
}
