package run

import (
	"bytes"
	"math"
	"math/bits"
	"sort"
)

const (
	fanBits = 4
	fanOut  = 1 << fanBits
)

// fences has, for each leaf, the shortest bytes that are greater than all keys before it, and not greater than its first.
type fences struct {
	ends []uint64 // in text, after a leading 0
	text []byte
}

func (f *fences) fence(number int) []byte { return f.text[f.ends[number]:f.ends[number+1]] }

// heads is a branch of the tree that leads to the leaves. For each child it has 8 bytes of the fence of its first leaf,
// and ones where there is no child. Those bytes follow what all keys under the branch start with, or keys with a long
// text in front would have nothing but ties. No search compares the first head, so its last byte has that length.
type heads [fanOut]uint64

const mostSkipped = math.MaxUint8

// headsOf makes the branch at a place in a level, where the children of level 0 are the leaves.
func (f *fences) headsOf(at, level int) (h heads) {
	stride, leaves, skipped := 1<<(fanBits*level), len(f.ends)-1, 0
	first := at * fanOut * stride
	if end := first + fanOut*stride; end < leaves {
		skipped = min(sharedLen(f.fence(first), f.fence(end)), mostSkipped)
	}
	for i := range h {
		if h[i] = math.MaxUint64; first+i*stride < leaves {
			h[i] = headOf(f.fence(first + i*stride)[skipped:])
		}
	}
	h[0] = h[0]&^mostSkipped | uint64(skipped)
	return h
}

func (h *heads) of(key []byte) uint64 { return headOf(key[min(int(h[0]&mostSkipped), len(key)):]) }

// countLess looks at all heads but the first, so that their cache lines load together and no branch is guessed.
func (h *heads) countLess(head uint64) int {
	var n uint64
	for i := 1; i < fanOut; i += 3 {
		_, a := bits.Sub64(h[i], head, 0)
		_, b := bits.Sub64(h[i+1], head, 0)
		_, c := bits.Sub64(h[i+2], head, 0)
		n += a + b + c
	}
	return int(n)
}

// descend returns the place, in the level below, of a branch's last child whose fence is not greater than key.
func (f *fences) descend(h *heads, at, level int, key []byte) int {
	head := h.of(key)
	child, ties := h.countLess(head), 0
	for child+ties+1 < fanOut && h[child+ties+1] == head {
		ties++
	}
	if child += at * fanOut; ties == 0 {
		return child
	}
	return child + sort.Search(ties, func(i int) bool {
		leaf := (child + 1 + i) << (fanBits * level)
		return leaf >= len(f.ends)-1 || bytes.Compare(f.fence(leaf), key) > 0
	})
}

// share guesses how far a key lies through a child. It takes the last child to be as wide as the one before.
func (h *heads) share(child int, key []byte) (share float64, ok bool) {
	end := min(child+1, fanOut-1)
	width := h[end] - h[end-1]
	return min(float64(h.of(key)-h[child])/float64(max(width, 1)), 1), width > 0
}
