package group

import (
	"cmp"
	"slices"

	"github.com/levada-sync/levada/internal/ivm/rows"
)

// Sets is the sets of a replica before a patch and after it. Each view has one place in both. Most sets stay as they are, so
// only those that do not are listed twice.
type Sets struct {
	After    []rows.Set
	Replaced []Replaced // sorted by place
}

// Replaced is the set that was at one place before the patch.
type Replaced struct {
	Place int
	Old   rows.Set
}

// at returns the sets of one place.
func (s *Sets) at(place int) (before, after rows.Set) {
	i, found := slices.BinarySearchFunc(s.Replaced, place, func(r Replaced, place int) int { return cmp.Compare(r.Place, place) })
	if found {
		return s.Replaced[i].Old, s.After[place]
	}
	return s.After[place], s.After[place]
}

// side is the replica before a patch, or after it.
type side bool

const before, after side = false, true

// toLookIn returns the set of one place and side, or the empty set if the other side has none. All of its rows have then been noted.
func (s *Sets) toLookIn(place int, of side) rows.Set {
	switch old, new := s.at(place); {
	case old.Len() == 0 || new.Len() == 0:
		return rows.Set{}
	case of == before:
		return old
	default:
		return new
	}
}
