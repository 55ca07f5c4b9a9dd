package access

import (
	"sync/atomic"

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
	return l.readDriverBy(c, l.Narrowest(c.Driver, l.parent), most)
}

// readDriverBy is readDriver by some bindings of the driver.
func (l *lookup) readDriverBy(c *Cover, bindings []Binding, most int) bool {
	found, until := driver{bindings: bindings}, l.Work+most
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
	return l.byHabit(s.Covers)
}

// Routing is Narrowest for the root of a view. A view that has been hit in vain too often asks again, with tooBroad set.
func (r *Reader) Routing(s *Source, tooBroad bool) []Binding {
	r.busyTable, r.reweighs = tooBroad || s.busy.Load(), tooBroad
	bindings := r.Narrowest(s, nil)
	r.busyTable, r.reweighs = false, false
	if plain := len(bindings) == 1 && bindings[0].Cover == s.Covers[0]; tooBroad && !plain {
		s.busy.Store(true)
	}
	return bindings
}

// habit remembers which of some covers was the narrowest, and for how many views in a row. Weighing covers takes longer
// than most views take to hydrate, so a choice that has held for long is made without that. It can only cost some hits in
// vain, and a view that has many of those has the covers weighed again.
type habit struct{ choice, streak atomic.Int32 }

const trustedStreak = 16

func (h *habit) note(choice int) {
	if h.choice.Swap(int32(choice)) != int32(choice) {
		h.streak.Store(0)
	} else if h.streak.Load() < trustedStreak {
		h.streak.Add(1)
	}
}

// byHabit is narrowest without the cost, which is what takes the counting.
func (l *lookup) byHabit(covers []*Cover) (bindings []Binding) {
	h := &covers[0].habit
	switch c := covers[h.choice.Load()]; {
	case len(covers) == 1:
		return []Binding{{Cover: c}}
	case h.streak.Load() < trustedStreak || l.reweighs || l.Tuning.Impatient:
	case c.Branches != nil:
		for _, branch := range c.Branches {
			bindings = append(bindings, l.byHabit(branch)...)
		}
		return bindings
	case c.Driver == nil:
		return []Binding{{Cover: c}}
	case l.readDriver(c, mostRoutes):
		return []Binding{{c, l.drivers[c].rows, l.drivers[c].bindings}}
	}
	bindings, _ = l.narrowest(covers)
	return bindings
}

// Busy reports whether views of the source have lately been hit in vain so often that narrower routes paid off.
func (s *Source) Busy() bool { return s.busy.Load() }

// routePrices returns routeWork and fewRows. Rows that change often make even a few of them worth a route to avoid.
func (l *lookup) routePrices() (work, few int) {
	if l.busyTable {
		return 6, 8
	}
	return routeWork, fewRows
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
	routeWork, fewRows := l.routePrices()
	choice := 0
	for i, c := range covers[1:] {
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
			best, cost, choice = bindings, sum, i+1
		}
	}
	covers[0].habit.note(choice)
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
		return l.Store.Rows(c.source.Table) + 4*fewRows // the table may also grow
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
