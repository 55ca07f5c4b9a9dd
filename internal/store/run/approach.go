package run

import "github.com/levada-sync/levada/internal/store/mapped"

// Approach starts to fetch the leaves of several keys. It descends for all of them one level at a time, so that their
// cache misses overlap.
func (r *Run) Approach(number int, keys [][]byte) {
	const abreast = 16
	x := &r.indexes[number]
	for ; len(keys) > 0 && x.entries > 0; keys = keys[min(len(keys), abreast):] {
		some := keys[:min(len(keys), abreast)]
		var heads [abreast]uint64
		var starts [abreast]int
		for i, key := range some {
			heads[i] = headOf(key)
		}
		for level := len(x.levels) - 1; level >= 0; level-- {
			for i := range some {
				starts[i] += max(countLess((*[fanOut]uint64)(x.levels[level][starts[i]:]), heads[i])-1, 0)
				if level > 0 {
					starts[i] *= fanOut
				}
			}
			for i := range some {
				if level > 0 {
					mapped.Prefetch(&x.levels[level-1][starts[i]], 2)
				}
				if level == 1 {
					mapped.Prefetch(&x.places[starts[i]], 2)
				}
			}
		}
		for i := range some {
			mapped.Prefetch(&r.data[x.places[starts[i]]>>16], 1)
		}
		for i, key := range some {
			if x.prefetch(starts[i]); number == 0 {
				x.prefetchRow(starts[i], key)
			}
		}
	}
}
