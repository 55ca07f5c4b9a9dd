package ivm

import (
	"slices"

	"github.com/levada-sync/levada/internal/row"
	"github.com/levada-sync/levada/internal/store"
)

// A view that is behind takes several ticks in one repair, which reads only the last snapshot. It is given the changes that
// matched the routes it had before the first of those ticks. That is enough, since its state rests only on what those
// routes cover, and all else is read afresh. But the operators need each row's net change, and four things are in the way:
//
//   - A row may have changed again after it left the routes. So its last version is read from the snapshot.
//   - A row whose subqueries are routed through it may have left the routes and come back. Their changes meanwhile went
//     unheard, so it is taken out and judged anew.
//   - A key may have come back in another spelling, as 1.0 for 1.00. To a client that is another row, so it is two changes.
//   - A row that is routed by its children is no longer heard of once they are gone, although the view may still retain it.
//     So no repair goes past the tick of such a change: see EndsMerge.

// EndsMerge reports whether a repair that takes in a change must not take in a later tick too. Nil stands for
// any change. It reads no row.
func (p *Plan) EndsMerge(c *store.Change) bool {
	if c == nil {
		return len(p.childTables) > 0
	}
	return c.Old.Row != nil && slices.Contains(p.childTables, c.Table)
}

// planMerges follows planRoutes.
func (p *Plan) planMerges() {
	for _, t := range p.Routing.Templates {
		if t.Parent != nil {
			p.parentTables = append(p.parentTables, t.Parent.Table)
		}
		if t.Children != nil {
			p.childTables = append(p.childTables, t.Children.Template.Table)
		}
	}
}

// netChange is what some ticks have done to one row.
type netChange struct {
	store.Change
	isFinal bool // New is as in the snapshot
	bounced bool // the row has had a version between Old and New
}

// mergeChanges replaces the changes of several ticks by their net effect.
func (p *pass) mergeChanges() {
	type rowName struct {
		table *row.Table
		key   string
	}
	net, places := make([]netChange, 0, len(p.in.Changes)), make(map[rowName]int, len(p.in.Changes))
	for i, c := range p.in.Changes {
		p.Spend(i % 2)
		isFinal := i >= p.in.Earlier
		if place, seen := places[rowName{c.Table, string(p.keyOf(c))}]; seen {
			net[place].New, net[place].isFinal, net[place].bounced = c.New, isFinal, true
		} else {
			places[rowName{c.Table, string(p.key)}] = len(net)
			net = append(net, netChange{Change: store.Change{Table: c.Table, Old: c.Old, New: c.New}, isFinal: isFinal})
		}
	}
	merged := make([]*store.Change, 0, len(net))
	for i := range net {
		c := &net[i]
		if !c.isFinal {
			p.readFinal(c)
		}
		switch {
		case c.Old.Row == nil && c.New.Row == nil:
		case c.bounced && c.Old.Row != nil && c.New.Row != nil &&
			(slices.Contains(p.plan.parentTables, c.Table) || !store.SameKeyBytes(c.Table, c.Old.Row, c.New.Row)):
			merged = append(merged, &store.Change{Table: c.Table, Old: c.Old}, &store.Change{Table: c.Table, New: c.New})
		default:
			merged = append(merged, &c.Change)
		}
	}
	p.in.Changes, p.in.Earlier = merged, 0
}

// keyOf leaves the key of a change's row in r.key.
func (p *pass) keyOf(c *store.Change) []byte {
	cells := c.New.Row
	if cells == nil {
		cells = c.Old.Row
	}
	p.key = c.Table.Indexes[0].AppendSortKey(p.key[:0], cells)
	return p.key
}

func (p *pass) readFinal(c *netChange) {
	if c.Old.Row == nil && c.New.Row == nil {
		return // if it has come back since, then outside the routes
	}
	p.Spend(1)
	now, found := p.Store.Get(c.Table, p.keyOf(&c.Change))
	if !found {
		now = store.Stored{}
	}
	if now.Version != c.New.Version || string(now.Row) != string(c.New.Row) {
		c.New, c.bounced = now, true
	}
}
