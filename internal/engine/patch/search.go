package patch

import "github.com/levada-sync/levada/internal/ivm/rows"

// search is the memory in which a Maker looks for the rows that came or went.
type search struct {
	unsure []unsure
	places []int        // of the sets that have their tables
	mayBe  *[256]uint64 // a Bloom filter of their keys; all zero between searches
}

// unsure is a change that has only one side so far, since its row may also be in a set that has not been compared.
type unsure struct {
	key    rows.Key
	change int32
	table  Tables
}

// lookInOthers completes each change that has only one side, if some set has its row both before and after the patch.
func (m *Maker) lookInOthers(sets *Sets) {
	var tables Tables
	m.unsure, m.places = m.unsure[:0], m.places[:0]
	for i, c := range m.changes.list {
		if c.isOneSided() {
			u := unsure{c.key, int32(i), TablesOf(rows.TableBit(c.row().Table()))}
			m.unsure, tables = append(m.unsure, u), tables|u.table
		}
	}
	if tables == 0 {
		return
	}
	for place, has := range sets.Tables {
		if has&tables != 0 {
			m.places = append(m.places, place)
		}
	}
	for _, place := range m.places {
		sets.After[place].Prefetch()
	}
	mayBe := m.mayBe
	if m.mayBe = nil; mayBe == nil { // a search that is abandoned does not give it back
		mayBe = new([256]uint64)
	}
	for _, u := range m.unsure {
		mayBe[u.key>>24] |= bitOf(u.key)
	}
	for _, place := range m.places {
		m.lookIn(sets, place, mayBe)
	}
	for _, u := range m.unsure {
		mayBe[u.key>>24] = 0
	}
	m.mayBe = mayBe
}

// bitOf leaves out a key's lowest bits, which are nearly always the same.
func bitOf(key rows.Key) uint64 { return 1 << (key >> 18 % 64) }

// lookIn looks for the unsure changes in the set of one place, or for its rows among the changes if that is quicker.
func (m *Maker) lookIn(sets *Sets, place int, mayBe *[256]uint64) {
	const filteredPerLookup = 8
	after := sets.After[place]
	if after.Len() >= filteredPerLookup*len(m.unsure) {
		for _, u := range m.unsure {
			if u.table&sets.Tables[place] == 0 {
				continue
			}
			if r, ok := after.Has(u.key); ok {
				m.changes.list[u.change].noteStay(sets, place, r)
			}
		}
		m.count(len(m.unsure), 0)
		return
	}
	if sets.before(place).Len() == 0 {
		return
	}
	for page := range after.Pages() {
		for _, r := range page {
			if mayBe[r.Key>>24]&bitOf(r.Key) == 0 {
				continue
			}
			if c := m.changes.find(r); c != nil {
				c.noteStay(sets, place, r)
			}
		}
	}
	m.count(min(after.Len(), len(m.unsure)), 0)
}

// noteStay takes the row of a change, as a place has it after the patch.
func (c *change) noteStay(sets *Sets, place int, r rows.Row) {
	if !c.isOneSided() {
		return
	}
	if old, ok := sets.before(place).Has(r.Key); ok {
		c.old, c.new = old, r
	}
}
