package access

import (
	"cmp"
	"hash/maphash"
	"slices"
	"sync"

	"github.com/levada-sync/levada/internal/query"
	"github.com/levada-sync/levada/internal/row"
	"github.com/levada-sync/levada/internal/store"
)

// driver is what a Reader knows of the driving side of one semi-join: what reading it would cost, and then its rows.
//
// The rows serve three ends. They give a driven scan its ranges. They answer the subquery's own lookups, as the build side
// of a hash join does, so that no row is read twice. And they give a view narrow routes for nothing (routing.go).
type driver struct {
	cover  *Cover
	parent row.Row // of the lookup that wanted it, from which its source may inherit a value

	cost   int    // the work that reading it is expected to take; 0 until that has been estimated
	counts counts // that the estimate took

	read     bool
	rows     []store.Stored
	bindings []Binding // by which those were found
	relied   bool      // Reader.Relies has been told of them
	byJoin   []joined  // the rows, sorted by the hashes of their join values; empty until a lookup needs that
}

// joined is one of a driver's rows.
type joined struct {
	hash  uint32
	place int32
}

var (
	spareDrivers = sync.Pool{New: func() any { return new(driver) }}
	joinSeed     = maphash.MakeSeed()
)

// recycle keeps the memory of a driver that nothing refers to any more.
func (d *driver) recycle() {
	const mostKept = 1 << 12
	clear(d.rows)
	clear(d.counts)
	if *d = (driver{rows: d.rows[:0], byJoin: d.byJoin[:0], counts: d.counts[:0]}); cap(d.rows) <= mostKept {
		spareDrivers.Put(d)
	}
}

// Binding is a cover that is no union, with the rows of its driver if it has one.
type Binding struct {
	Cover   *Cover
	Drivers []store.Stored
	// Behind has the bindings by which those rows were found. A change can give the driver a further row only if it has
	// the values of one of them, or of one behind those.
	Behind []Binding
	// Unread says that the cover's driver was not read. Only Reader.Routing returns such a binding.
	Unread bool
}

// narrows reports whether the driver has been read, and leaves its cover fewer rows than the plain one may have.
func (d *driver) narrows() bool { return d.read && (!d.cover.allOrNone || len(d.rows) == 0) }

func (d *driver) binding() Binding {
	return Binding{Cover: d.cover, Drivers: d.rows, Behind: d.bindings}
}

// drivers has the latest driver of each cover that a Reader has considered.
type drivers []*driver

// of returns the driver of a cover for a parent row.
func (all *drivers) of(c *Cover, parent row.Row) *driver {
	i := slices.IndexFunc(*all, func(d *driver) bool { return d.cover == c })
	if i < 0 {
		i, *all = len(*all), append(*all, nil)
	} else if d := (*all)[i]; !slices.ContainsFunc(c.inherited, func(t Term) bool {
		return t.From == FromParent && string(parent.Cell(t.Other)) != string(d.parent.Cell(t.Other))
	}) {
		return d
	}
	d := spareDrivers.Get().(*driver)
	d.cover, d.parent, (*all)[i] = c, parent, d
	return d
}

// answering returns a driver that has all the rows of a subquery which can matter to a parent row, or nil.
func (all drivers) answering(s *Source, parent row.Row, args *row.Split) *driver {
	for _, d := range all {
		if d.read && s.Join != nil && d.cover.Driver.where == s.where && d.includes(s, parent, args) {
			return d
		}
	}
	return nil
}

// includes reports whether a parent's join values are among those that the driver was narrowed to.
func (d *driver) includes(s *Source, parent row.Row, args *row.Split) bool {
	for _, t := range d.cover.inherited {
		j := s.Join[slices.IndexFunc(s.Join, func(j query.Join) bool { return j.Child == t.Column })]
		equal := func(c row.Cell) bool { return c != nil && s.Table.Type(t.Column).Equal(c, parent.Cell(j.Parent)) }
		if t.From != FromList {
			if !equal(t.Value(args, d.parent)) {
				return false
			}
		} else if !slices.ContainsFunc(appendCells(nil, t.Test.Args(args)), equal) {
			return false
		}
	}
	return true
}

// estimate returns the work that reading the driver is expected to take.
func (d *driver) estimate(r *Reader) int {
	if d.cost == 0 {
		l := d.begin(r, 0)
		d.cost = max(l.planner.estimate(), 1)
		d.counts = append(d.counts[:0], l.planner.counts...)
		l.release()
	}
	return d.cost
}

// glance reads those drivers of a source, at any depth, that one count shows to have next to no rows. It reports whether
// any of the source's own was such. A driver like "the project with this id" can settle a whole query with one read.
func (r *Reader) glance(s *Source) (found bool) {
	const fewRows, mostWork = 8, 32
	for _, c := range s.Covers[1:] {
		if c.Driver == nil || found {
			continue
		}
		d := r.drivers.of(c, nil)
		if found = d.read || r.glance(c.Driver); !found && len(c.Driver.Tests) > 0 {
			l := d.begin(r, 0)
			found = l.planner.count(leg{scan: r.scansOf(c.Driver.Covers[0]).first(r)}).rows <= fewRows
			d.counts = append(d.counts[:0], l.planner.counts...)
			l.release()
		}
		found = found && d.tryToRead(r, mostWork) && d.narrows()
	}
	if found {
		s.learned.glances.Store(0)
	}
	return found
}

// worthAGlance reports whether a lookup should glance at the drivers of a root. Once that has been in vain several times in a
// row, only every sixteenth lookup does.
func (s *Source) worthAGlance() bool {
	if s.Join != nil || len(s.Covers) == 1 {
		return false
	}
	n := s.learned.glances.Add(1)
	return n <= 8 || n%16 == 0
}

func (d *driver) begin(r *Reader, most int) *lookup {
	l := r.begin(Request{Source: d.cover.Driver, Parent: d.parent, Want: All, Most: most})
	l.forDriver, l.planner.forDriver, l.planner.counts = true, true, append(l.planner.counts, d.counts...)
	return l
}

// tryToRead reads the driver unless that takes more work than most. It reports whether the driver has been read.
func (d *driver) tryToRead(r *Reader, most int) bool {
	if d.read {
		return true
	}
	l := d.begin(r, most)
	defer l.end()
	l.Begins = func(bool) { d.rows = d.rows[:0] } // the rows must be those of one path, since its bindings are watched
	if l.run(func(found store.Stored) bool { d.rows = append(d.rows, found); return true }) == GaveUp {
		d.rows, d.cost, d.counts = d.rows[:0], max(most, d.cost)+1, append(d.counts[:0], l.planner.counts...)
		return false
	}
	for _, leg := range l.path {
		if leg.driver != nil {
			d.bindings = append(d.bindings, leg.driver.binding())
		} else {
			d.bindings = append(d.bindings, Binding{Cover: leg.scan.cover})
		}
	}
	d.read = true
	return true
}

// rely tells the reader's owner, once, that rows have been skipped because the driver lacks them.
func (d *driver) rely(r *Reader) {
	if !d.relied && r.Relies != nil {
		d.relied = true
		r.Relies(d.bindings, d.parent)
	}
}

// each is Reader.Each for a subquery that the driver stands for.
func (d *driver) each(r *Reader, q Request, accept func(store.Stored) bool) Outcome {
	s, began := q.Source, r.Work
	if len(d.byJoin) == 0 {
		d.hash(r, s)
	}
	// The subquery's caller watches the join value that it looks up, and so hears of any row that was left out for its own
	// columns. It must also hear of the rows that were left out because of a further driver.
	if slices.ContainsFunc(d.bindings, func(b Binding) bool { return b.Cover.Driver != nil }) {
		d.rely(r)
	}
	r.Spend(1)
	accepted, outcome, hash := 0, Exhausted, hashJoin(s, q.Parent, true)
	first, _ := slices.BinarySearchFunc(d.byJoin, hash, func(j joined, hash uint32) int { return cmp.Compare(j.hash, hash) })
	for i := first; i < len(d.byJoin) && d.byJoin[i].hash == hash; i++ {
		found := d.rows[d.byJoin[i].place]
		if !s.joins(found.Row, q.Parent) {
			continue
		}
		if accepted += count(accept(found)); accepted == q.Want {
			outcome = Satisfied
			break
		}
		r.Spend(1)
	}
	if r.Trace != nil {
		r.Trace(s, Path{Work: r.Work - began, Accepted: accepted})
	}
	return outcome
}

// hash groups the rows by their join values, each group in the subquery's order.
func (d *driver) hash(r *Reader, s *Source) {
	for i, found := range d.rows {
		d.byJoin = append(d.byJoin, joined{hashJoin(s, found.Row, false), int32(i)})
		r.Spend(i & 1)
	}
	// Hashes differ between processes, so the work of sorting by them is not counted.
	slices.SortFunc(d.byJoin, func(a, b joined) int {
		return cmp.Or(cmp.Compare(a.hash, b.hash), cmp.Compare(a.place, b.place))
	})
	if s.Order == nil {
		return
	}
	cells := func(j joined) row.Row { return d.rows[j.place].Row }
	for rest := d.byJoin; len(rest) > 0; {
		n := 1
		for n < len(rest) && rest[n].hash == rest[0].hash {
			n++
		}
		if n > 1 {
			Sort(r, s.Table, s.Order, rest[:n], cells)
		}
		rest = rest[n:]
	}
	d.byJoin = slices.CompactFunc(d.byJoin, func(a, b joined) bool {
		return a.hash == b.hash && r.Steps().Compare(s.Table, s.Order, cells(a), cells(b)) == 0
	})
}

// hashJoin hashes the join value of one of a source's rows, or of a parent row.
func hashJoin(s *Source, cells row.Row, ofParent bool) uint32 {
	var room [64]byte
	key := room[:0]
	for _, j := range s.Join {
		column := j.Child
		if ofParent {
			column = j.Parent
		}
		key = s.Table.Type(j.Child).AppendJoinKey(key, cells.Cell(column))
	}
	return uint32(maphash.Bytes(joinSeed, key))
}

// joins reports whether one of the source's rows belongs to a parent row.
func (s *Source) joins(cells, parent row.Row) bool {
	for _, j := range s.Join {
		if !s.Table.Type(j.Child).Equal(cells.Cell(j.Child), parent.Cell(j.Parent)) {
			return false
		}
	}
	return true
}
