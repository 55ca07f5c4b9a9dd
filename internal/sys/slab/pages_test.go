package slab

import (
	"testing"

	"github.com/levada-sync/levada/internal/sys/mapped"
)

func TestAPageHasHolesOnlyWhileSomeOfItsSlabsAreGivenBack(t *testing.T) {
	checkHoles := func() (all int) {
		cold := map[uintptr]int{}
		for _, n := range space.cold {
			cold[places[n].start/mapped.HugePage]++
		}
		for n := 1; n <= space.small; n++ {
			if got, want := space.pages.holes[(n-1)/slabsPerPage], cold[places[n].start/mapped.HugePage]; int(got) != want {
				t.Fatalf("the page of slab %d counts %d holes, and has %d", n, got, want)
			}
		}
		return len(space.cold)
	}
	for range 2 {
		h := New(nil)
		for range space.small + mostWarm + 3*slabsPerPage {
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
