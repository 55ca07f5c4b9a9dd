package ivm

import (
	"github.com/levada-sync/levada/internal/ivm/access"
	"github.com/levada-sync/levada/internal/ivm/rows"
	"github.com/levada-sync/levada/internal/ivm/tally"
	"github.com/levada-sync/levada/internal/query"
	"github.com/levada-sync/levada/internal/row"
	"github.com/levada-sync/levada/internal/store"
)

// measure is the operator for an aggregate by which a list is ranked (query/measure.go). It has no windows. It keeps a total for
// each join value that the list has asked about, which it reads at the first asking. It runs before its list, and has that rank
// the rows again whose totals have changed. A listed row's total is among its evidence.
//
// A total is routed like a join value that a subquery has looked up, and so stays current until the view is hydrated again.
type measure struct{}

// movedTotal is a total that a pass may have changed, with one of the rows that belong in it.
type movedTotal struct {
	total *tally.Total
	cells row.Row
}

func (n *Node) isMeasure() bool { return n.Ranks > 0 && n.Query.Aggregate != nil }

func (p *Plan) addMeasure(parent *Node, c *query.Cond) {
	n := p.addList(c.Query, parent)
	n.Ranks, n.rests, parent.measures = c.Column, false, append(parent.measures, n)
	p.subqueries[c.Subquery()], parent.Subqueries = n, append(parent.Subqueries, n)
	p.planReversal(n)
}

// runMeasures runs those of a list.
func (p *pass) runMeasures(of *Node) {
	for _, n := range of.measures {
		s := p.beginStage(n)
		for _, sub := range n.below {
			operator(exists{sub}).apply(s, p.in.Changes)
		}
		operator(measure{}).apply(s, p.in.Changes)
	}
}

func (measure) apply(s *stage, changes []*store.Change) {
	if s.beginCounting(); !s.fresh && !s.reread {
		s.Work += s.totals.byJoin.Own() / 2
		s.counter.takeIn(changes)
	}
	if s.reread {
		*s.totals, s.fillWork = totals{lost: true}, 0
	}
	clear(s.rejudge)
}

// measuredTotal is counter.totalOf for a measure.
func (k *counter) measuredTotal(cells row.Row) *tally.Total {
	_, joins := k.stage.hashJoin(k.node, cells, false)
	t := k.totals.byJoin.Get(k.stage.key)
	if !joins || t == nil || t.AtLeast {
		return nil
	} else if len(t.Touched) == 0 {
		k.totals.moved = append(k.totals.moved, movedTotal{t, cells})
	}
	return t
}

// followMeasures finds the list's rows whose totals have changed. A total that no longer gives its answer is left to be read again.
func (s *stage) followMeasures() {
	until := s.Work + int(s.fillWork) + s.slack()
	for _, n := range s.node.measures {
		ts := s.lists[n.number].totals
		s.reread = s.reread || ts.lost
		for _, m := range ts.moved {
			if len(m.total.Touched) == 0 {
				continue
			}
			m.total.AtLeast = m.total.IsShort(n.Query)
			if m.total.Settle(nil); !s.reread {
				reversal{stage: s, until: until, admits: true, expels: true}.follow(n, m.cells)
			}
		}
		ts.moved, ts.lost = nil, false
	}
}

// totalFor returns a measure's total for one of the list's rows, or nil if that row joins to nothing.
func (s *stage) totalFor(n *Node, parent row.Row) *tally.Group {
	if _, joins := s.hashJoin(n, parent, true); !joins {
		return nil
	}
	l := &s.lists[n.number]
	t, borrowed := l.totals.byJoin.Get(s.key), false
	if t == nil {
		t = s.in.Loans[n].Copy(s.key)
		if borrowed = t != nil; !borrowed {
			t = new(tally.Total)
		}
		l.totals.byJoin.Add(s.key, t, &l.totals.Sizes)
		s.router.WatchJoin(&n.routing, parent)
	} else if !t.AtLeast {
		return &t.Whole
	}
	began, reading := s.Work, &s.pass.reading
	*reading = stage{pass: s.pass, list: l, node: n}
	reading.counter = counter{stage: reading, node: n, totals: l.totals}
	if !borrowed {
		reading.counter.readTotal(parent, t)
	}
	t.Settle(nil)
	l.totals.Resize(t)
	l.fillWork, s.measuring = int32(min(int(l.fillWork)+s.Work-began, access.All)), s.measuring+s.Work-began
	if s.fresh {
		l.totals.firstJoins = l.totals.byJoin.Len()
	}
	return &t.Whole
}

// appendTotals adds the rows that tell a client the measures of one of the list's rows. As for any aggregate, no rows show nothing.
func (s *stage) appendTotals(evidence []rows.Row, parent row.Row) []rows.Row {
	for _, n := range s.node.measures {
		if g := s.totalFor(n, parent); g != nil && g.Rows > 0 {
			s.Spend(g.PrintWork())
			of := n.Query.AppendOf(nil, n.Query.Aggregate.NameIn(s.Args), parent)
			s.piece = g.AppendValues(s.piece[:0].Append(row.Cell(of)).Append(row.Cell{}), n.Query)
			evidence = append(evidence, s.copyOf(row.Aggregates, store.Stored{Row: s.piece, Version: unknownVersion}))
		}
	}
	return evidence
}
