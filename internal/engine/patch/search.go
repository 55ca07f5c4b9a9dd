package patch

import (
	"cmp"
	"slices"

	"github.com/levada-sync/levada/internal/ivm/rows"
)

// search is the memory in which a Maker looks for the rows that came or went.
type search struct {
	moves   []move
	unsure  []unsure
	places  []place // whose sets have their tables
	probes  []probe // one for each unsure change, if sketches are asked
	looks   []look
	stays   []int32
	staying bitmap

	mayBe *[256]uint64 // the spare one of a keyFilter
}

// unsure is a change that has only one side, so its row may stay in another set.
type unsure struct {
	key    rows.Key
	change int32
	table  Tables
}

// place is one view's sets.
type place struct {
	before, after rows.Set
	tables        Tables
	known         *look   // if the difference has it
	sketch        *sketch // to be made, unless it is nil
}

func (p *place) move() move { return move{p.before.ID(), p.after.ID()} }

// look says which changes' rows a place has both before and after the patch.
type look struct {
	move
	stays []int32
	rows  int // of the set after
}

// mostLooks bounds what a difference remembers, and so the search in that.
const mostLooks = 32

func (mv move) bit() uint64 { return 1 << (mv.to >> 33 % 64) }

func (d *difference) look(mv move) *look {
	for i := 0; d.mayHave&mv.bit() != 0 && i < len(d.looks); i++ {
		if d.looks[i].move == mv {
			return &d.looks[i]
		}
	}
	return nil
}

// bitmap is a set of small numbers. It may end before the last that is asked for.
type bitmap []uint64

func (b bitmap) has(i int) bool { return i/64 < len(b) && b[i/64]&(1<<(i%64)) != 0 }

// lookInOthers returns the changes that are none for a group, since one of its sets has their rows both before and
// after the patch. Such a row has the same cells in both, or its change would have two sides.
func (m *Maker) lookInOthers(d *difference, sets *Sets) (staying bitmap) {
	if d.tables == 0 {
		return nil
	}
	many := fewUnsure.ExceededBy(len(d.unsure))
	if many {
		m.choosePlaces(d, sets, nil)
	} else {
		m.countEach(m.choosePlaces(d, sets, sets.Sketches) * len(d.unsure))
	}
	m.staying = append(m.staying[:0], make(bitmap, len(d.changes)/64+1)...)
	m.looks, m.stays = m.looks[:0], m.stays[:0]
	filter := keyFilter{spare: &m.mayBe, unsure: d.unsure}
	for i := range m.places {
		l := m.places[i].known
		if l == nil {
			m.looks = append(m.looks, m.lookIn(&m.places[i], &filter))
			l = &m.looks[len(m.looks)-1]
		}
		for _, c := range l.stays {
			m.staying[c/64] |= 1 << (c % 64)
		}
		if many {
			m.count(min(l.rows, len(d.unsure)), 0)
		}
	}
	if filter.release(); !d.searched {
		d.looks, d.searched = keep(&m.recent.looks, m.looks[:min(len(m.looks), mostLooks)]), true
		for i, l := range d.looks {
			d.looks[i].stays, d.mayHave = keep(&m.recent.stays, l.stays), d.mayHave|l.bit()
		}
	}
	return m.staying
}

// choosePlaces lists the places in which a row may stay, and starts to fetch the sets that have to be read. It returns
// how many there would be without the sketches, since a price must not depend on what is remembered.
func (m *Maker) choosePlaces(d *difference, sets *Sets, sketches Sketches) (priced int) {
	sketches.prefetch()
	m.places, m.probes = m.places[:0], m.probes[:0]
	for i := 0; i < len(d.unsure) && len(sketches) > 0; i++ {
		m.probes = append(m.probes, probeFor(d.unsure[i].key, d.unsure[i].table))
	}
	replaced := sets.Replaced
	for i, number := range sets.having(d.tables) {
		p := place{before: sets.After[i], after: sets.After[i], tables: sets.Tables[i]}
		if number < len(sketches) {
			p.sketch = &sketches[number]
		}
		for ; len(replaced) > 0 && replaced[0].Place <= i; replaced = replaced[1:] {
			if replaced[0].Place == i {
				p.before, p.sketch = replaced[0].Old, nil // it is likely to change again
			}
		}
		if p.before == (rows.Set{}) {
			continue
		}
		if priced++; p.sketch != nil && p.sketch.of == p.after.ID() {
			if !p.sketch.mayHave(m.probes, p.tables) {
				continue
			}
			p.sketch = nil
		}
		if p.known = d.look(p.move()); p.known == nil {
			p.after.Prefetch()
		}
		m.places = append(m.places, p)
	}
	return priced
}

// lookIn looks for the unsure changes in one place, or for its rows among the changes if that is quicker.
func (m *Maker) lookIn(p *place, filter *keyFilter) look {
	const filteredPerLookup = 8
	all, start := filter.unsure, len(m.stays)
	found := func(u unsure) {
		if _, had := p.before.Has(u.key); had {
			m.stays = append(m.stays, u.change)
		}
	}
	if p.after.Len() >= filteredPerLookup*len(all) {
		for _, u := range all {
			if u.table&p.tables == 0 {
				continue
			} else if _, has := p.after.Has(u.key); has {
				found(u)
			}
		}
	} else {
		mayBe := filter.bits()
		for page := range p.after.Pages() {
			for _, r := range page {
				if mayBe[r.Key>>24]&bitOf(r.Key) == 0 {
					continue
				} else if i, has := slices.BinarySearchFunc(all, r.Key, compareKey); has {
					found(all[i])
				}
			}
		}
	}
	if p.sketch != nil {
		p.sketch.make(p.after)
	}
	return look{p.move(), m.stays[start:], p.after.Len()}
}

func compareKey(u unsure, key rows.Key) int { return cmp.Compare(u.key, key) }

// keyFilter is a Bloom filter of the keys of some changes, which is made when it is first needed.
type keyFilter struct {
	unsure []unsure
	made   *[256]uint64
	spare  **[256]uint64 // all zero, or nil; a search that is abandoned does not give it back
}

// bitOf leaves out a key's lowest bits, which are nearly always the same.
func bitOf(key rows.Key) uint64 { return 1 << (key >> 18 % 64) }

func (f *keyFilter) bits() *[256]uint64 {
	if f.made != nil {
		return f.made
	}
	if f.made, *f.spare = *f.spare, nil; f.made == nil {
		f.made = new([256]uint64)
	}
	for _, u := range f.unsure {
		f.made[u.key>>24] |= bitOf(u.key)
	}
	return f.made
}

func (f *keyFilter) release() {
	if f.made != nil {
		for _, u := range f.unsure {
			f.made[u.key>>24] = 0
		}
		*f.spare = f.made
	}
}
