// Package patch turns the results of a client group's views into patches and records.
//
// A group's replica is the union of some immutable sets of rows, one for each of its views. No count is stored for a
// row: to make a patch, a Maker compares each set that the client was last sent with that view's present set, and then
// looks for each row that came or went in the group's other sets. The reference counts are thus derived when they are
// needed, and a client of a shared list of 10,000 rows costs the node under a hundred bytes.
//
// Groups that go from the same sets to the same sets share the comparison (difference.go). Each adds only its position,
// its digest, and a look in the sets that are its own, of which sketches rule out most (sketch.go).
//
// Every result and every price here is a function of the arguments. One goroutine at a time may use a Maker.
package patch

import (
	"slices"
	"sync"

	"github.com/levada-sync/levada/internal/ivm/rows"
	"github.com/levada-sync/levada/internal/row"
	"github.com/levada-sync/levada/internal/session/resume"
	"github.com/levada-sync/levada/internal/sys/threshold"
	"github.com/levada-sync/levada/protocol"
)

// Maker makes patches and records, in memory that it reuses. The zero Maker is ready for use.
type Maker struct {
	// Pause, if set, is told now and then how many more rows and bytes have been looked at.
	Pause func(rows, bytes int)
	// Edits lets the next patch give a changed row as an edit of the one that the client has.
	Edits bool
	// Edited grows by the whole length of each row that is given as an edit.
	Edited int

	changes table
	recent  differences
	search
	toPut       []rows.Row
	puts        *protocol.Items // from a patch's last pause until Reset
	deletes     protocol.Items
	edits       protocol.Items
	edit        []byte // the one that is being made
	rows, bytes int    // not yet told to Pause
}

// Diff gives a patch the rows that take a replica from the union of some sets to the union of others. The patch's Digest
// must be that of the first union, and becomes that of the second. Diff returns how many keys come or go.
//
// The sets of each side are all of one version. The patch is valid until the Maker's next call.
func (m *Maker) Diff(p *protocol.Patch, sets *Sets) (moved int) {
	d := m.difference(sets)
	return m.fill(p, d.changes, m.lookInOthers(d, sets))
}

// fill puts in a patch the changes whose rows do not stay. A row's bytes are those that the copy has, so nothing is
// encoded for a client.
func (m *Maker) fill(p *protocol.Patch, changes []change, stay bitmap) (moved int) {
	m.deletes, m.edits = m.deletes[:0], m.edits[:0]
	for i, c := range changes {
		if stay.has(i) {
			continue
		}
		switch p.Digest += c.sum; {
		case c.new.IsZero():
			m.deletes, p.DeleteCount, moved = c.old.AppendDelete(m.deletes), p.DeleteCount+1, moved+1
		case c.old.IsZero():
			m.put(p, c.new)
			moved++
		default:
			m.replace(p, c.old, c.new)
		}
	}
	p.Puts, p.Deletes, p.Edits = m.copyPuts(), m.deletes, m.edits
	return moved
}

func (m *Maker) put(p *protocol.Patch, r rows.Row) {
	m.toPut, p.PutCount = append(m.toPut, r), p.PutCount+1
	m.count(0, len(r.Cells()))
}

var sparePuts = sync.Pool{New: func() any { return new(protocol.Items) }}

// copyPuts does not pause. Any number of patches may be part made, but only those that have a core retain their rows' bytes.
func (m *Maker) copyPuts() protocol.Items {
	if m.puts == nil {
		m.puts = sparePuts.Get().(*protocol.Items)
	}
	size := 0
	for _, r := range m.toPut {
		size += r.PutSize()
	}
	puts := slices.Grow((*m.puts)[:0], size)
	for _, r := range m.toPut {
		puts = r.AppendPut(puts)
	}
	*m.puts, m.toPut = puts, m.toPut[:0]
	return puts
}

// Migrate is Diff for a patch under another schema, for which the client empties all tables but those that are kept.
func (m *Maker) Migrate(p *protocol.Patch, sets *Sets, kept func(table uint32) bool) (moved int) {
	m.gather(sets.After)
	p.Digest = 0
	for place := range sets.After {
		for member := range sets.before(place).All() {
			if m.count(1, 0); kept(member.Row.Table()) {
				m.changes.entry(member.Row).old = member.Row
			}
		}
	}
	for _, c := range m.changes.list {
		if !c.old.IsZero() {
			p.Digest += c.old.Sum()
		}
	}
	m.changes.settle(nil)
	return m.fill(p, m.changes.list, nil)
}

// Resume is Diff for a client that has just connected, and whose replica is described by replica.
func (m *Maker) Resume(p *protocol.Patch, replica resume.Replica, schema *row.Schema, sets []rows.Set) (moved int) {
	m.gather(sets)
	m.changes.sort()
	p.Digest = 0
	for c := range m.changes.fetched() {
		sum := c.new.Sum()
		if p.Digest += sum; !replica.Has(schema.SentTable(c.new.Table()), c.new.Cells(), c.new.Version(), sum) {
			m.put(p, c.new)
		}
		m.count(1, 0)
	}
	p.Puts = m.copyPuts()
	return replica.Finish(p)
}

// Lacking returns the rows of further sets that a replica lacks after a patch. They are valid until the Maker's next call.
func (m *Maker) Lacking(replica *Sets, further []rows.Set) protocol.Items {
	m.releasePuts() // or the patch's buffer would be retained through the pauses of this diff
	with := Sets{After: slices.Clone(replica.After), Tables: slices.Clone(replica.Tables)}
	for _, set := range further {
		with.Replaced = append(with.Replaced, Replaced{Place: len(with.After)})
		with.After, with.Tables = append(with.After, set), append(with.Tables, TablesOf(set.Tables()))
	}
	var p protocol.Patch
	m.Diff(&p, &with)
	return p.Puts
}

// Keys fills in a record's Keys and Counts, for a replica that is the union of some sets.
func (m *Maker) Keys(r *Record, sets []rows.Set) {
	m.gather(sets)
	m.deletes, r.Counts = m.deletes[:0], make([]uint32, 0, len(m.changes.list))
	for c := range m.changes.fetched() {
		m.deletes, r.Counts = c.new.AppendDelete(m.deletes), append(r.Counts, c.sum)
	}
	r.Keys = slices.Clone(m.deletes)
}

// gather makes a change for each row in the union of some sets.
func (m *Maker) gather(sets []rows.Set) {
	m.changes.reset()
	for _, set := range sets {
		set.Prefetch()
	}
	for _, set := range sets {
		for member := range set.All() {
			c := m.changes.entry(member.Row)
			c.new, c.sum = member.Row, c.sum+uint32(member.Count)
			m.count(1, 0)
		}
	}
}

var (
	rowsBetweenPauses  = threshold.New("rows in a patch", 2048, 1, 5)
	bytesBetweenPauses = threshold.New("bytes in a patch", 128<<10, 100)
)

func (m *Maker) count(rows, bytes int) {
	m.rows, m.bytes = m.rows+rows, m.bytes+bytes
	if rowsBetweenPauses.ExceededBy(m.rows+1) || bytesBetweenPauses.ExceededBy(m.bytes+1) {
		if m.Pause != nil {
			m.Pause(m.rows, m.bytes)
		}
		m.rows, m.bytes = 0, 0
	}
}

const mostKeptRows, mostKeptBytes = 1 << 15, 4 << 20

// Reset lets go of all rows, and of buffers that a rare large patch has left. It returns the work not yet told to Pause.
func (m *Maker) Reset() (rows, bytes int) {
	rows, bytes, m.rows, m.bytes = m.rows, m.bytes, 0, 0
	m.changes.reset()
	m.releasePuts()
	m.toPut = m.toPut[:0]
	if max(cap(m.changes.list), cap(m.recent.changes)) > mostKeptRows ||
		cap(m.deletes)+cap(m.edits)+cap(m.edit) > mostKeptBytes {
		*m = Maker{Pause: m.Pause}
	}
	return rows, bytes
}

func (m *Maker) releasePuts() {
	if m.puts != nil && cap(*m.puts) <= mostKeptBytes {
		sparePuts.Put(m.puts)
	}
	m.puts = nil
}
