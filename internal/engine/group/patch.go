// Package group turns the results of a client group's views into patches and records.
//
// A group's replica is the union of some immutable sets of rows, one for each of its views. Nothing is stored for each
// row: to make a patch, a Maker compares each set that the client was last sent with that view's present set, and then
// looks for each row that came or went in the group's other sets. The reference counts are thus derived when they are
// needed, and a client of a shared list of 10,000 rows costs the node one pointer. A Directory of a few kilobytes says in
// which sets to look.
//
// Everything here is a function of its arguments. One goroutine at a time may use a Maker.
package group

import (
	"cmp"
	"slices"

	"github.com/levada-sync/levada/internal/ivm/rows"
	"github.com/levada-sync/levada/internal/row"
	"github.com/levada-sync/levada/internal/session/resume"
	"github.com/levada-sync/levada/protocol"
)

// Maker makes patches and records, in memory that it reuses. The zero Maker is ready for use.
type Maker struct {
	// Pause, if set, is told now and then how many more rows and bytes have been looked at.
	Pause func(rows, bytes int)

	changes       table
	unsure        []int32 // the changes whose row may also be in a set that has not been compared
	counts        *Counts // during a Diff
	counted       bool    // the set that is being compared is
	moves         []move
	puts, deletes protocol.Items
	rows, bytes   int // not yet told to Pause
}

type move struct {
	key  rows.Key
	came bool
}

// Diff gives a patch the rows that take a replica from the union of some sets to the union of others.
func (m *Maker) Diff(p *protocol.Patch, sets *Sets, d *Counts) (moved int) {
	m.changes.reset()
	m.counts, m.moves = d, m.moves[:0]
	resized := false
	for _, r := range sets.Replaced {
		m.counted, resized = !isLarge(r.Old), resized || isLarge(r.Old) != isLarge(sets.After[r.Place])
		rows.Diff(r.Old, sets.After[r.Place], m.note)
	}
	m.lookFor(sets, before)
	if resized || !d.fits(len(m.moves)) {
		m.List(d, sets.After)
	} else {
		for _, l := range m.moves {
			if l.came {
				d.add(l.key)
			} else {
				d.remove(l.key)
			}
		}
	}
	m.lookFor(sets, after)
	return m.fill(p)
}

func (m *Maker) note(old, new rows.Row) {
	if m.count(1, 0); !old.IsZero() && !new.IsZero() && old.SameCells(new) {
		return
	}
	either := cmp.Or(old, new)
	c := m.changes.entry(uint32(either.Key), either)
	if c.old, c.new = cmp.Or(old, c.old), cmp.Or(new, c.new); !old.IsZero() && !new.IsZero() {
		return
	}
	m.counts.prefetch(either.Key)
	if either.Prefetch(); m.counted {
		m.moves = append(m.moves, move{either.Key, old.IsZero()})
	}
}

// lookFor fills in one side of each change that lacks it, if any of that side's sets has the row.
func (m *Maker) lookFor(sets *Sets, side side) {
	m.unsure = m.unsure[:0]
	for i := range m.changes.list {
		if c := &m.changes.list[i]; !c.on(side).IsZero() {
		} else if m.counts.has(c.row().Key) {
			*c.on(side) = c.row()
		} else {
			m.unsure = append(m.unsure, int32(i))
		}
	}
	for place := 0; place < len(sets.After) && m.counts.large && len(m.unsure) > 0; place++ {
		if set := sets.toLookIn(place, side); isLarge(set) {
			m.lookThrough(set, side)
		}
	}
}

// lookThrough looks for all the unsure changes in one set, or for the set's rows among the changes if those are fewer.
func (m *Maker) lookThrough(set rows.Set, side side) {
	if 2*set.Len() < len(m.unsure) {
		m.count(set.Len(), 0)
		for member := range set.All() {
			if c := m.changes.find(uint32(member.Key), member.Row); c != nil && c.on(side).IsZero() {
				*c.on(side) = member.Row
			}
		}
		return
	}
	m.count(len(m.unsure), 0)
	for _, place := range m.unsure {
		if c := &m.changes.list[place]; c.on(side).IsZero() && set.Tables()&rows.TableBit(c.row().Table()) != 0 {
			*c.on(side) = set.Version(c.row())
		}
	}
}

// fill puts the changes in a patch. A row's bytes are those that the copy has, so nothing is encoded for a client.
func (m *Maker) fill(p *protocol.Patch) (moved int) {
	m.puts, m.deletes = m.puts[:0], m.deletes[:0]
	for _, c := range m.changes.list {
		if !c.old.IsZero() {
			p.Digest -= c.old.Sum()
		}
		if !c.new.IsZero() {
			p.Digest += c.new.Sum()
		}
		switch {
		case c.new.IsZero():
			m.deletes, p.DeleteCount, moved = c.old.AppendDelete(m.deletes), p.DeleteCount+1, moved+1
		case c.old.IsZero():
			m.put(p, c.new)
			moved++
		case !c.old.SameCells(c.new):
			m.put(p, c.new)
		}
	}
	p.Puts, p.Deletes = m.puts, m.deletes
	return moved
}

func (m *Maker) put(p *protocol.Patch, r rows.Row) {
	m.puts, p.PutCount = r.AppendPut(m.puts), p.PutCount+1
	m.count(0, len(r.Cells()))
}

// Migrate is Diff for a patch under another schema, for which the client empties all tables but those that are kept.
func (m *Maker) Migrate(p *protocol.Patch, sets *Sets, kept func(table uint32) bool) (moved int) {
	m.gather(sets.After)
	p.Digest = 0
	for place := range sets.After {
		set, _ := sets.at(place)
		for member := range set.All() {
			if m.count(1, 0); kept(member.Row.Table()) {
				m.changes.entry(uint32(member.Key), member.Row).old = member.Row
			}
		}
	}
	for _, c := range m.changes.list {
		if !c.old.IsZero() {
			p.Digest += c.old.Sum()
		}
	}
	return m.fill(p)
}

// Resume is Diff for a client that has just connected, and whose replica is described by held.
func (m *Maker) Resume(p *protocol.Patch, held resume.Held, schema *row.Schema, sets []rows.Set) (moved int) {
	m.gather(sets)
	m.puts, p.Digest = m.puts[:0], 0
	for _, c := range m.changes.list {
		if p.Digest += c.new.Sum(); !held.Has(schema.SentTable(c.new.Table()), c.new.Cells(), c.new.Version()) {
			m.put(p, c.new)
		}
		m.count(1, 0)
	}
	p.Puts = m.puts
	return held.Finish(p)
}

// Keys fills in a record's Keys and Counts, for a replica that is the union of some sets.
func (m *Maker) Keys(r *Record, sets []rows.Set) {
	m.gather(sets)
	m.puts, r.Counts = m.puts[:0], make([]uint32, 0, len(m.changes.list))
	for _, c := range m.changes.list {
		m.puts, r.Counts = c.new.AppendDelete(m.puts), append(r.Counts, c.count)
	}
	r.Keys = slices.Clone(m.puts)
}

// gather makes a change for each row in the union of some sets.
func (m *Maker) gather(sets []rows.Set) {
	m.changes.reset()
	for _, set := range sets {
		for member := range set.All() {
			c := m.changes.entry(uint32(member.Key), member.Row)
			c.new, c.count = member.Row, c.count+uint32(member.Count)
			m.count(1, 0)
		}
	}
}

func (m *Maker) count(rows, bytes int) {
	const rowsBetweenPauses, bytesBetweenPauses = 2048, 128 << 10
	if m.rows, m.bytes = m.rows+rows, m.bytes+bytes; m.rows >= rowsBetweenPauses || m.bytes >= bytesBetweenPauses {
		if m.Pause != nil {
			m.Pause(m.rows, m.bytes)
		}
		m.rows, m.bytes = 0, 0
	}
}

// Reset lets go of all rows, and of buffers that a rare large patch has left. It returns the work not yet told to Pause.
func (m *Maker) Reset() (rows, bytes int) {
	const mostKeptRows, mostKeptBytes = 1 << 15, 4 << 20
	rows, bytes, m.rows, m.bytes = m.rows, m.bytes, 0, 0
	if m.changes.reset(); cap(m.changes.list) > mostKeptRows || cap(m.puts)+cap(m.deletes) > mostKeptBytes {
		*m = Maker{Pause: m.Pause}
	}
	return rows, bytes
}
