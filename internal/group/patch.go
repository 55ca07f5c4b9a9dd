// Package group turns the results of a client group's views into patches and records.
//
// A group's replica is the union of some immutable sets of rows, one for each of its views. Nothing is stored for each
// row: to make a patch, a Maker compares each set that the client was last sent with that view's present set, and then
// looks for each row that came or went in the group's other sets. The reference counts are thus derived when they are
// needed, and a client of a shared list of 10,000 rows costs the node one pointer.
//
// Everything here is a function of its arguments. One goroutine at a time may use a Maker.
package group

import (
	"slices"

	"github.com/levada-sync/levada/internal/ivm/rows"
	"github.com/levada-sync/levada/internal/mapped"
	"github.com/levada-sync/levada/internal/resume"
	"github.com/levada-sync/levada/internal/row"
	"github.com/levada-sync/levada/protocol"
)

// Maker makes patches and records, in memory that it reuses. The zero Maker is ready for use.
type Maker struct {
	// Pause, if set, is told now and then how many more rows and bytes have been looked at.
	Pause func(rows, bytes int)

	changes       table
	unsure        []int32 // the changes whose row may also be in a set that has not been compared
	puts, deletes protocol.Items
	rows, bytes   int // not yet told to Pause
}

// Diff gives a patch the rows that take a replica from the union of some sets to the union of others. The patch's Digest
// must be that of the first union, and becomes that of the second. Diff returns how many keys come or go.
//
// The two lists have the same length, and the sets of each are all of one version. The work is least if each view has the
// same place in both. The patch is valid until the Maker's next call.
func (m *Maker) Diff(p *protocol.Patch, before, after []*rows.Set) (moved int) {
	m.changes.reset()
	compared := 0
	for i, set := range after {
		if set != before[i] {
			mapped.Prefetch(before[i], 2)
		}
	}
	for i := range before {
		if before[i] != after[i] {
			rows.Diff(before[i], after[i], m.note)
			compared++
		}
	}
	if len(before) > 1 && compared > 0 {
		m.lookFor(before, after, func(c *change) **rows.Row { return &c.old })
		m.lookFor(after, before, func(c *change) **rows.Row { return &c.new })
	}
	return m.fill(p)
}

func (m *Maker) note(hash uint32, old, new *rows.Row) {
	if m.count(1, 0); old != nil && new != nil && old.SameCells(new) {
		return
	}
	if old != nil {
		m.changes.entry(hash, old).old = old
	}
	if new != nil {
		m.changes.entry(hash, new).new = new
	}
}

// lookFor fills in one side of each change that lacks it, if any of that side's sets has the row. A set whose counterpart
// is empty needs no look, since all of its rows have been noted.
func (m *Maker) lookFor(sets, counterparts []*rows.Set, side func(*change) **rows.Row) {
	var tables uint64
	m.unsure = m.unsure[:0]
	for i := range m.changes.list {
		if c := &m.changes.list[i]; *side(c) == nil {
			m.unsure, tables = append(m.unsure, int32(i)), tables|rows.TableBit(c.row().Table())
		}
	}
	// A node has far more sets than its caches hold. Fetching them in stages lets the waits overlap.
	const mostPrefetched = 8
	for i := 0; i < len(sets) && tables != 0; i++ {
		mapped.Prefetch(sets[i], 2)
	}
	for i := 0; i < len(sets) && tables != 0 && len(m.unsure) <= mostPrefetched; i++ {
		for _, place := range m.unsure {
			if c := &m.changes.list[place]; sets[i].Tables()&rows.TableBit(c.row().Table()) != 0 {
				sets[i].Prefetch(c.hash)
			}
		}
	}
	for i := 0; i < len(sets) && tables != 0; i++ {
		switch set := sets[i]; {
		case counterparts[i] == nil || set.Tables()&tables == 0:
		case 2*set.Len() < len(m.unsure):
			m.count(set.Len(), 0)
			for member := range set.All() {
				if c := m.changes.find(member.Hash, member.Row); c != nil && *side(c) == nil {
					*side(c) = member.Row
				}
			}
		default:
			m.count(len(m.unsure), 0)
			for _, place := range m.unsure {
				if c := &m.changes.list[place]; *side(c) == nil && set.Tables()&rows.TableBit(c.row().Table()) != 0 {
					*side(c) = set.Find(c.hash, c.row().Table(), c.row().Key())
				}
			}
		}
	}
}

// fill puts the changes in a patch. A row's bytes are those that the copy has, so nothing is encoded for a client.
func (m *Maker) fill(p *protocol.Patch) (moved int) {
	m.puts, m.deletes = m.puts[:0], m.deletes[:0]
	for _, c := range m.changes.list {
		if c.old != nil {
			p.Digest -= c.old.Sum()
		}
		if c.new != nil {
			p.Digest += c.new.Sum()
		}
		switch {
		case c.new == nil:
			m.deletes, p.DeleteCount, moved = m.deletes.Append(c.old.Table(), c.old.Key()), p.DeleteCount+1, moved+1
		case c.old == nil:
			m.put(p, c.new)
			moved++
		case !c.old.SameCells(c.new):
			m.put(p, c.new)
		}
	}
	p.Puts, p.Deletes = m.puts, m.deletes
	return moved
}

func (m *Maker) put(p *protocol.Patch, r *rows.Row) {
	m.puts, p.PutCount = m.puts.Append(r.Table(), r.Cells()), p.PutCount+1
	m.count(0, len(r.Cells()))
}

// Migrate is Diff for a patch under another schema, for which the client empties all tables but those that are kept.
func (m *Maker) Migrate(p *protocol.Patch, before, after []*rows.Set, kept func(table uint32) bool) (moved int) {
	m.gather(after)
	p.Digest = 0
	for _, set := range before {
		for member := range set.All() {
			if m.count(1, 0); kept(member.Row.Table()) {
				m.changes.entry(member.Hash, member.Row).old = member.Row
			}
		}
	}
	for _, c := range m.changes.list {
		if c.old != nil {
			p.Digest += c.old.Sum()
		}
	}
	return m.fill(p)
}

// Resume is Diff for a client that has just connected, and whose replica is described by held.
func (m *Maker) Resume(p *protocol.Patch, held resume.Held, schema *row.Schema, after []*rows.Set) (moved int) {
	m.gather(after)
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
func (m *Maker) Keys(r *Record, sets []*rows.Set) {
	m.gather(sets)
	m.puts, r.Counts = m.puts[:0], make([]uint32, 0, len(m.changes.list))
	for _, c := range m.changes.list {
		m.puts, r.Counts = m.puts.Append(c.new.Table(), c.new.Key()), append(r.Counts, c.count)
	}
	r.Keys = slices.Clone(m.puts)
}

// gather makes a change for each row in the union of some sets.
func (m *Maker) gather(sets []*rows.Set) {
	m.changes.reset()
	for _, set := range sets {
		for member := range set.All() {
			c := m.changes.entry(member.Hash, member.Row)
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
