package run

import (
	"fmt"
	"math"
	"math/bits"
	"slices"

	"github.com/levada-sync/levada/internal/sys/mapped"
)

// Doomed is a set of rows of one run, each already found in every index, so that all can be marked dead in a moment.
// It takes a bit for each entry of the run, in pages that are touched only if they have a member. One goroutine may use it.
type Doomed struct {
	run     *Run
	memory  []byte
	entries [][]uint32 // by index and leaf
	leaves  [][]uint32 // by index: those with any entry in the set
}

// NewDoomed returns an empty set, which must be closed before the run is.
func (r *Run) NewDoomed() (*Doomed, error) {
	memory, err := mapped.Zeroes(4 * r.Leaves())
	if err != nil {
		return nil, err
	}
	d, words := &Doomed{run: r, memory: memory, leaves: make([][]uint32, len(r.indexes))}, mapped.As[uint32](memory)
	for i := range r.indexes {
		d.entries, words = append(d.entries, words[:r.indexes[i].leaves]), words[r.indexes[i].leaves:]
	}
	r.doomed.Add(1)
	return d, nil
}

// HasDoomed reports whether any set of the run's rows is open. Any goroutine may ask.
func (r *Run) HasDoomed() bool { return r.doomed.Load() > 0 }

func (d *Doomed) add(index, position int) (added bool) {
	word, bit := &d.entries[index][position/leafEntries], uint32(1)<<(position%leafEntries)
	if *word == 0 {
		d.leaves[index] = append(d.leaves[index], uint32(position/leafEntries))
	}
	added = *word&bit == 0
	*word |= bit
	return added
}

// Rows gives each row of the set.
func (d *Doomed) Rows(yield func(Ref) bool) {
	var l leaf
	for _, number := range d.leaves[0] {
		d.run.indexes[0].read(nil, &l, int(number))
		for entries := d.entries[0][number]; entries != 0; entries &= entries - 1 {
			if !yield(l.ref(bits.TrailingZeros32(entries))) {
				return
			}
		}
	}
}

// Alive reports whether no row of the set has been marked dead.
func (d *Doomed) Alive() bool {
	return !slices.ContainsFunc(d.leaves[0], func(number uint32) bool {
		return d.run.indexes[0].marks.deadAt(int(number), math.MaxUint64)&d.entries[0][number] != 0
	})
}

// Kill marks the rows dead from a tick onwards, as a DeleteBatch would. They must be Alive.
func (d *Doomed) Kill(tick uint64) {
	for i, leaves := range d.leaves {
		for _, number := range leaves {
			if !d.run.indexes[i].marks.markLeaf(int(number), d.entries[i][number], tick) {
				panic(fmt.Sprintf("an index of table %s lacks a row", d.run.Table.Name))
			}
			if i == 0 {
				d.run.dead += bits.OnesCount32(d.entries[0][number])
			}
		}
	}
}

// Close frees the set.
func (d *Doomed) Close() {
	d.run.doomed.Add(-1)
	mapped.Free(d.memory)
}
