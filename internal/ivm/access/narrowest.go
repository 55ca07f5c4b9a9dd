package access

import (
	"github.com/levada-sync/levada/internal/row"
	"github.com/levada-sync/levada/internal/store"
)

// Binding is a cover that is no union, with the rows of its driver if it has one.
type Binding struct {
	Cover   *Cover
	Drivers []row.Row
	// Behind has the bindings by which those rows were found. A change can give the driver a further row only if it has
	// the values of one of them, or of one behind those.
	Behind []Binding
}

// driver is the rows of a cover's driver, and the bindings by which they were found.
type driver struct {
	rows     []row.Row
	bindings []Binding
}

// readDriver finds the rows of a cover's driver, and reports false if that takes more work than most.
func (l *lookup) readDriver(c *Cover, most int) bool {
	if _, known := l.drivers[c]; known {
		return true
	}
	found, until := driver{bindings: l.Narrowest(c.Driver, l.parent)}, l.Work+most
	for _, b := range found.bindings {
		if l.Work >= until || !l.readBinding(b, until-l.Work, &found.rows) {
			return false
		}
	}
	if l.drivers == nil {
		l.drivers = map[*Cover]driver{}
	}
	l.drivers[c] = found
	return true
}

// readBinding appends the rows of one binding. It may not take another path to them, because that path could skip rows
// for a reason which the binding does not watch.
func (l *lookup) readBinding(b Binding, most int, found *[]row.Row) bool {
	inner := l.begin(Request{Source: b.Cover.source, Parent: l.parent, Want: All, Most: most})
	defer inner.end()
	if inner.covers = []*Cover{b.Cover}; b.Cover.Driver != nil {
		inner.drivers = map[*Cover]driver{b.Cover: {rows: b.Drivers}}
	}
	return inner.run(func(s store.Stored) bool { *found = append(*found, s.Row); return true }) != GaveUp
}

const (
	// routeWork is what one more route is taken to cost, in rows of the table that it spares the view from hearing of.
	routeWork = 32
	// mostRoutes bounds the rows of a driver that changes are routed by.
	mostRoutes = 4096
	// fewRows is how many rows a cover may have and still not be worth narrowing.
	fewRows = 1024
)

// Narrowest returns the bindings by which changes of a source are best routed. Every row that can matter
// to the source has the values of one of them. This weighs the upkeep of a view: the more rows a cover has, the more
// changes reach the view in vain.
func (r *Reader) Narrowest(s *Source, parent row.Row) []Binding {
	if len(s.Covers) == 1 || s.Covers[0].namesUser() && r.Tuning.Whim == 0 {
		return []Binding{{Cover: s.Covers[0]}}
	}
	l := r.begin(Request{Source: s, Parent: parent, Want: All})
	defer l.release()
	bindings, _ := l.narrowest(s.Covers)
	return bindings
}

// Routing is Narrowest for the root of a view. Weighing the covers takes longer than most views take to hydrate, so once
// it has chosen the source's own equalities for many views in a row, those are taken unweighed. A view that is then hit
// in vain too often asks again, with tooBroad set.
func (r *Reader) Routing(s *Source, tooBroad bool) []Binding {
	const trusted = 32
	if !tooBroad && !r.Tuning.Impatient && len(s.Covers[0].Terms) > 0 && s.plainRoutes.Load() >= trusted {
		return []Binding{{Cover: s.Covers[0]}}
	}
	bindings := r.Narrowest(s, nil)
	if len(bindings) == 1 && bindings[0].Cover == s.Covers[0] {
		s.plainRoutes.Store(min(s.plainRoutes.Load()+1, trusted))
	} else {
		s.plainRoutes.Store(0)
	}
	return bindings
}

func (c *Cover) namesUser() bool {
	for _, t := range c.Terms {
		if t.Test != nil && t.Test.NamesUser() {
			return true
		}
	}
	return false
}

func (l *lookup) narrowest(covers []*Cover) (best []Binding, cost int) {
	best, cost = []Binding{{Cover: covers[0]}}, l.breadth(covers[0], unaffordable)
	for _, c := range covers[1:] {
		if cost <= fewRows && len(covers[0].Terms) > 0 && l.Tuning.Whim == 0 {
			break
		}
		var bindings []Binding
		sum := 0
		for _, branch := range c.Branches {
			chosen, part := l.narrowest(branch)
			bindings, sum = append(bindings, chosen...), sum+part
		}
		if c.Driver != nil {
			most := min(l.orAny(cost)/routeWork, mostRoutes)
			if l.estimate(c.Driver, most*seekWork).legs == nil && l.Tuning.Whim == 0 || !l.readDriver(c, 2*most*seekWork+1) {
				continue
			}
			found := l.drivers[c]
			bindings, sum = []Binding{{c, found.rows, found.bindings}}, len(found.rows)*routeWork+l.breadth(c, cost/4)
		}
		if sum < cost/2 || l.Tuning.Whim != 0 && sum < cost { // the estimates are too rough to go by a small gain
			best, cost = bindings, sum
		}
	}
	return best, cost
}

// breadth estimates how many rows have a cover's equalities, and so how often a change would have one of its routes.
// It returns the guess if no index can tell.
func (l *lookup) breadth(c *Cover, guess int) int {
	if l.Tuning.Whim != 0 {
		return l.price(option{legs: []leg{}}, 0, 0) * routeWork
	}
	if len(c.Terms) == 0 && c.TokenTest() != nil {
		return l.Store.Rows(c.source.Table) / 4 // as for an equality that was not counted
	} else if len(c.Terms) == 0 {
		return 4*l.Store.Rows(c.source.Table) + 4*fewRows // the table may also grow
	}
	rows, sought := min(guess, l.Store.Rows(c.source.Table)), 0
	for _, s := range l.scansOf(c) {
		if len(s.prefix) > 0 && s.usable(l.Args) {
			unbounded := *s
			unbounded.bounds, unbounded.gives = nil, nil
			_, n := l.count(&unbounded)
			if n < rows {
				rows, sought = n, len(s.prefix)
			}
		}
	}
	if c.namesUser() {
		return min(rows, fewRows)
	}
	return rows >> (2 * min(len(c.Terms)-sought, 2)) // each equality that was not counted is taken to leave a quarter
}
