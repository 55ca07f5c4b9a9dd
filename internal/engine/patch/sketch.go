package patch

import (
	"slices"

	"github.com/levada-sync/levada/internal/ivm/rows"
	"github.com/levada-sync/levada/internal/sys/mapped"
	"github.com/levada-sync/levada/internal/sys/threshold"
)

// Sketches lets a group's patches pass over most of its sets, each of which would be a cache miss in a page of its own.
// It has one sketch for each set with rows, in their order. A sketch is made when its set has had to be read, and names
// that set, so nothing has to keep the list current. The zero Sketches is ready for use.
type Sketches []sketch

// sketch is a Bloom filter of one set's keys, in one cache line.
type sketch struct {
	of    uint64 // the set's ID
	words [7]uint64
}

var (
	// fewUnsure is how many rows may come or go before nearly every sketch would seem to have one.
	fewUnsure = threshold.New("rows that come or go in a patch", 32, 1, 3)
	// sketchedRows is the largest set of which a sketch rules out most keys.
	sketchedRows = threshold.New("rows in a sketch", 256, 2)
	passedOver   = threshold.NewPath("sets that a sketch rules out")
)

// Fit makes room for so many sets with rows.
func (s *Sketches) Fit(sets int) {
	const spare = 4
	if had := *s; len(had) < sets || len(had) > 2*sets+spare {
		*s = slices.Grow(Sketches(nil), sets)
		*s = (*s)[:cap(*s)]
		copy(*s, had)
	}
}

func (s Sketches) prefetch() {
	const mostFetched = 48
	if len(s) > 0 {
		mapped.Prefetch(&s[0], min(len(s), mostFetched))
	}
}

// probe is the three bits of one word that stand for a row in any sketch.
type probe struct {
	bits  uint64
	word  uint8
	table Tables
}

// probeFor leaves out a key's lowest bits, which are nearly always the same.
func probeFor(key rows.Key, table Tables) probe {
	word := uint64(key) * uint64(len(sketch{}.words)) >> 32
	return probe{1<<(key>>10%64) | 1<<(key>>16%64) | 1<<(key>>22%64), uint8(word), table}
}

func (s *sketch) make(set rows.Set) {
	if *s = (sketch{of: set.ID()}); sketchedRows.ExceededBy(set.Len()) {
		for i := range s.words {
			s.words[i] = ^uint64(0)
		}
		return
	}
	for page := range set.Pages() {
		for _, r := range page {
			p := probeFor(r.Key, 0)
			s.words[p.word] |= p.bits
		}
	}
}

// mayHave reports false if the set, which has only some tables, has none of some rows.
func (s *sketch) mayHave(probes []probe, tables Tables) bool {
	for _, p := range probes {
		if p.bits&^s.words[p.word]|uint64(p.table&^tables) == 0 {
			return true
		}
	}
	passedOver.Take()
	return false
}
