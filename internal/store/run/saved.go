package run

import (
	"cmp"
	"encoding/binary"
	"math/bits"
	"slices"
)

// Saved marks are any number of records, and an entry is dead if any of them says so. A record has, for each index, some
// leaves in order and then a 0. Each leaf is its distance from the one before (varint), and its dead entries (4).

// MostMarkBytes returns about the most that AppendMarks can add.
func (r *Run) MostMarkBytes() int { return 5*r.Leaves() + len(r.indexes) }

func appendLeaf(dst []byte, previous, number int, dead uint32) []byte {
	return le.AppendUint32(binary.AppendUvarint(dst, uint64(number-previous)), dead)
}

// AppendMarks adds to dst a record of all the rows that are dead at a tick.
func (r *Run) AppendMarks(dst []byte, tick uint64) []byte {
	for i := range r.indexes {
		dst = append(r.indexes[i].appendMarks(dst, tick), 0)
	}
	return dst
}

func (x *Index) appendMarks(dst []byte, tick uint64) []byte {
	previous := -1
	for number := range x.leaves {
		if dead := x.marks.deadAt(number, tick); dead != 0 {
			dst, previous = appendLeaf(dst, previous, number, dead), number
		}
	}
	return dst
}

// CutMarks says that the deaths so far are for the next AppendNewMarks. It must not be called during a MarkDead.
func (r *Run) CutMarks() {
	for i := range r.indexes {
		r.indexes[i].marks.cut = r.indexes[i].marks.used
	}
}

// AppendNewMarks adds to dst a record of the deaths between the last two cuts, if there were any. The tick is that of the
// last cut. Rows may die meanwhile.
func (r *Run) AppendNewMarks(dst []byte, tick uint64) []byte {
	start := len(dst)
	for i := range r.indexes {
		m := &r.indexes[i].marks
		switch saved := m.saved.Load(); {
		case m.cut == saved:
		case m.trimmed.Load() > saved || int(m.cut-saved) > r.indexes[i].leaves:
			dst = r.indexes[i].appendMarks(dst, tick)
		default:
			dst = appendDeaths(dst, slices.Clone(m.deaths[saved+1:m.cut+1]))
		}
		m.saved.Store(m.cut)
		dst = append(dst, 0)
	}
	if len(dst) == start+len(r.indexes) {
		return dst[:start]
	}
	return dst
}

func appendDeaths(dst []byte, deaths []death) []byte {
	slices.SortFunc(deaths, func(a, b death) int { return cmp.Compare(a.position, b.position) })
	previous, dead := -1, uint32(0)
	for i, d := range deaths {
		if dead |= d.bit(); i == len(deaths)-1 || deaths[i+1].leaf() != d.leaf() {
			dst, previous, dead = appendLeaf(dst, previous, d.leaf(), dead), d.leaf(), 0
		}
	}
	return dst
}

// SetMarks reads saved marks, and what Prunes.Append wrote, into a run that nobody uses yet.
func (r *Run) SetMarks(records, prunes []byte) error {
	return Guard(func() error {
		for i, at := 0, 0; at < len(records); i = (i + 1) % len(r.indexes) {
			for number := -1; ; at += 4 {
				var gap uint64
				if gap, at = uvarint(records, at); gap == 0 {
					break
				}
				number += int(gap)
				_, word := r.indexes[i].marks.word(number)
				dead := le.Uint32(records[at:]) &^ *word
				*word |= dead
				r.indexes[i].marks.some.Store(true)
				if i == 0 {
					r.dead += bits.OnesCount32(dead)
				}
			}
		}
		return r.Prunes.load(r.Table, prunes)
	})
}
