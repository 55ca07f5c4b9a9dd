package patch

import (
	"cmp"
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

// before returns the set that a place had before the patch.
func (s *Sets) before(place int) rows.Set {
	i, found := slices.BinarySearchFunc(s.Replaced, place, func(r Replaced, place int) int { return cmp.Compare(r.Place, place) })
	if found {
		return s.Replaced[i].Old
	}
	return s.After[place]
}
