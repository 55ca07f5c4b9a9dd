package patch

import (
	"cmp"
	"iter"
	"math/bits"
	"slices"

	"github.com/levada-sync/levada/internal/ivm/rows"
)

// Sets is the sets of a replica before a patch and after it. Each view has one place in both. Most sets stay as they are, so
// only those that do not are listed twice.
type Sets struct {
	After    []rows.Set
	Tables   []Tables       // of each of After
	Replaced []Replaced     // sorted by place
	Sketches Sketches       // of the group, which the Maker changes; optional
	Retainer *rows.Retainer // of the step that makes the patch
}

// Replace takes over the reference to the set that a place has had.
func (s *Sets) Replace(place int, old rows.Set) {
	s.Retainer.TakeOver(old)
	s.Replaced = append(s.Replaced, Replaced{place, old})
}

// Tables is a short form of rows.Set.Tables. A group keeps it beside each set, and so need not read most of those.
type Tables uint16

// TablesOf folds a mask of tables.
func TablesOf(mask uint64) Tables { return Tables(mask | mask>>16 | mask>>32 | mask>>48) }

// Replaced is the set that was at one place before the patch.
type Replaced struct {
	Place int
	Old   rows.Set
}

// having yields each place whose set has some of the tables, and how many sets with rows come before it. It takes 64 at
// a time without a branch, since no processor could guess which those are.
func (s *Sets) having(wanted Tables) iter.Seq2[int, int] {
	return func(yield func(place, number int) bool) {
		for start, before := 0, 0; start < len(s.Tables); start += 64 {
			filled, found := masks(s.Tables[start:min(start+64, len(s.Tables))], wanted)
			for ; found != 0; found &= found - 1 {
				i := bits.TrailingZeros64(found)
				if !yield(start+i, before+bits.OnesCount64(filled&(1<<i-1))) {
					return
				}
			}
			before += bits.OnesCount64(filled)
		}
	}
}

func masks(all []Tables, wanted Tables) (filled, found uint64) {
	for _, tables := range slices.Backward(all) {
		filled, found = filled<<1|-uint64(tables)>>63, found<<1|-uint64(tables&wanted)>>63
	}
	return filled, found
}

// before returns the set that a place had before the patch.
func (s *Sets) before(place int) rows.Set {
	i, found := slices.BinarySearchFunc(s.Replaced, place, func(r Replaced, place int) int { return cmp.Compare(r.Place, place) })
	if found {
		return s.Replaced[i].Old
	}
	return s.After[place]
}
