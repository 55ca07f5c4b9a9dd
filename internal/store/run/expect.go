package run

import (
	"github.com/levada-sync/levada/internal/store/filter"
	"github.com/levada-sync/levada/internal/sys/mapped"
)

// ExpectedAtOnce is the most searches that one call of Expect takes.
const ExpectedAtOnce = 16

// Expected is a search that is about to be made, between two bounds and starting at one of them.
type Expected struct {
	Low, High, Start []byte
	Hash             filter.Hash
}

// Expect starts to fetch the leaves and rows that some searches will read, in a file that is all in memory. It takes them
// down the directory together, so that they wait for memory once at each level, and not once each.
func (x *Index) Expect(all []Expected) {
	var (
		keys  [ExpectedAtOnce][]byte
		heads [ExpectedAtOnce]uint64
		at    [ExpectedAtOnce]int
		spans [3 * ExpectedAtOnce]mapped.Span
	)
	n := 0
	for i := range all {
		if e := &all[i]; x.mayHave(nil, e.Low, e.High, e.Hash) {
			keys[n], heads[n], n = e.Start, headOf(e.Start), n+1
		}
	}
	for level := len(x.levels) - 1; level >= 0; level-- {
		for i := range n {
			if at[i] = x.descend(level, at[i], heads[i]); level > 0 {
				spans[i] = mapped.SpanOf(&x.levels[level-1][at[i]], 2)
			} else {
				spans[i] = x.nodeSpan(at[i])
			}
		}
		mapped.Fetch(spans[:n]...)
	}
	for i, key := range keys[:n] {
		number := x.leafOf(nil, at[i], key)
		spans[3*i], spans[3*i+1], spans[3*i+2] = x.leafSpan(number), x.rowSpan(number, key), x.marksSpan(number)
	}
	mapped.Fetch(spans[:3*n]...)
}
