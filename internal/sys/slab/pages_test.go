package slab

import (
	"maps"
	"testing"

	"github.com/levada-sync/levada/internal/sys/mapped"
)

func TestAPageHasHolesOnlyWhileSomeOfItsSlabsAreGivenBack(t *testing.T) {
	const slabsPerPage = mapped.HugePage / slabSize
	checkHoles := func() (all int) {
		cold := map[uintptr]int{}
		for _, start := range space.cold {
			cold[start&^(mapped.HugePage-1)]++
		}
		counted := maps.Clone(space.pages.holes)
		if maps.DeleteFunc(counted, func(_ uintptr, holes int) bool { return holes == 0 }); !maps.Equal(counted, cold) {
			t.Fatalf("the pages count the holes %v, and have %v", counted, cold)
		}
		return len(space.cold)
	}
	for range 2 {
		h := New(nil)
		for range len(space.cold) + 2*mostWarm + 3*slabsPerPage {
			takeSlab(h.id, slabSize)
		}
		if holes := checkHoles(); holes != 0 {
			t.Errorf("%d holes are left while every slab is in use", holes)
		}
		if h.Close(); checkHoles() < 3*slabsPerPage {
			t.Error("the slabs were not given back")
		}
	}
}

func TestTheNumbersOfFreedBlocksServeBlocksOfAnySize(t *testing.T) {
	count := len(space.free) + 10*mostWarm
	most := space.issued + 11*mostWarm
	for _, size := range []int{slabSize, 2 * slabSize, 3 * slabSize, slabSize} {
		h := New(nil)
		for range count {
			if size == slabSize {
				takeSlab(h.id, size)
			} else {
				h.Alloc(size)
			}
		}
		if h.Close(); space.issued > most {
			t.Fatalf("%d blocks of %d bytes at a time have taken %d numbers", count, size, space.issued)
		}
	}
}
