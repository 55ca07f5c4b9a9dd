package run

import (
	"encoding/binary"
	"math/bits"
	"sync/atomic"
)

// marks says which entries of an index are dead. The words show the present. A reader of an earlier tick takes back
// the deaths since then, which are chained for each leaf, newest first; so a snapshot copies nothing.
type marks struct {
	words  []uint32 // for each leaf
	latest []uint32 // for each leaf, a place in deaths, or 0
	deaths []death  // an entry dies once, so they cannot outnumber the entries
	used   uint32
	last   atomic.Uint64 // the tick of the latest death
}

type death struct {
	low, high uint32 // of the tick times leafEntries, plus the entry
	earlier   uint32
}

const deathSize = 12

// kill reports whether the entry was alive. The bit is set last: whoever sees it also finds the death.
func (m *marks) kill(position int, tick uint64) bool {
	number, entry := position/leafEntries, position%leafEntries
	if m.words[number]>>entry&1 != 0 {
		return false
	}
	m.used++
	when := tick*leafEntries + uint64(entry)
	m.deaths[m.used] = death{uint32(when), uint32(when >> 32), m.latest[number]}
	atomic.StoreUint32(&m.latest[number], m.used)
	m.last.Store(tick)
	atomic.OrUint32(&m.words[number], 1<<entry)
	return true
}

// deadAt returns the entries of a leaf that were dead at a tick.
func (m *marks) deadAt(number int, tick uint64) uint32 {
	dead := atomic.LoadUint32(&m.words[number])
	if dead == 0 || m.last.Load() <= tick {
		return dead
	}
	for i := atomic.LoadUint32(&m.latest[number]); i != 0; i = m.deaths[i].earlier {
		when := uint64(m.deaths[i].high)<<32 | uint64(m.deaths[i].low)
		if when/leafEntries <= tick {
			break
		}
		dead &^= 1 << (when % leafEntries)
	}
	return dead
}

// AppendMarks adds to dst which rows are dead at a tick: for each index, the leaves that have any, and then a 0.
func (r *Run) AppendMarks(dst []byte, tick uint64) []byte {
	for i := range r.indexes {
		m, previous := &r.indexes[i].marks, -1
		for number := range m.words {
			if dead := m.deadAt(number, tick); dead != 0 {
				dst, previous = le.AppendUint32(binary.AppendUvarint(dst, uint64(number-previous)), dead), number
			}
		}
		dst = append(dst, 0)
	}
	return dst
}

// SetMarks reads what AppendMarks wrote, into a run that nobody uses yet.
func (r *Run) SetMarks(src []byte) error {
	return Guard(func() error {
		at := 0
		for i := range r.indexes {
			for number := -1; ; at += 4 {
				var gap uint64
				if gap, at = uvarint(src, at); gap == 0 {
					break
				}
				number += int(gap)
				r.indexes[i].marks.words[number] = le.Uint32(src[at:])
			}
		}
		for _, dead := range r.indexes[0].marks.words {
			r.dead += bits.OnesCount32(dead)
		}
		return nil
	})
}
