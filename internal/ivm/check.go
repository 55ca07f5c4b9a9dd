package ivm

import (
	"bytes"
	"fmt"
	"reflect"
	"slices"

	"github.com/levada-sync/levada/internal/ivm/rows"
	"github.com/levada-sync/levada/internal/row"
)

// check panics unless the view's invariants are true. It runs after every pass, in builds with the tag invariants.
func (p *pass) check() {
	type rowVersion struct {
		table   uint32
		version uint64
		cells   string
	}
	counts, mentions := make(map[rowVersion]int32, p.result.Rows.Len()), map[string]int32{}
	name := func(of rows.Row) rowVersion {
		// Two operators can have the same piece from two versions of its row, since one of them may have ignored the change.
		if p.plan.keepsPiecesOf(of.Table()) {
			return rowVersion{of.Table(), 0, string(of.Cells())}
		}
		return rowVersion{of.Table(), of.Version(), string(of.Cells())}
	}
	for i := 0; p.lists != nil && i < len(p.plan.zones); i++ {
		counts[rowVersion{row.AggregateTable, unknownVersion, string(p.plan.zones[i].Row())}]++
	}
	for i := range p.lists {
		p.checkJoinValues(p.plan.Lists[i])
		if totals := p.lists[i].totals; totals != nil {
			p.checkTotals(p.plan.Lists[i], func(of rows.Row) {
				if n := p.plan.Lists[i]; !n.hasSubtotals() {
					counts[name(of)]++
				} else if p.result.Exports[n.export].Version(of) != of {
					panic("ivm: a subtotal is not exported")
				}
			})
			for token := range totals.mentions {
				mentions[token]++
			}
			continue
		}
		p.checkList(p.plan.Lists[i], func(of rows.Row) {
			if isMention(of) {
				mentions[string(of.KeyCells())]++
			} else {
				counts[name(of)]++
			}
		})
	}
	for m := range p.result.Rows.All() {
		if counts[name(m.Row)] == 0 && p.mayBeResting(m.Row) {
			counts[name(m.Row)] = 1
		}
		if counts[name(m.Row)] != m.Count {
			panic(fmt.Sprintf("ivm: a row is counted %d times, but shown %d times", m.Count, counts[name(m.Row)]))
		}
	}
	for m := range p.result.Mentions.All() {
		if mentions[string(m.Row.KeyCells())] != m.Count {
			panic("ivm: a user is not counted as often as it is mentioned")
		}
	}
	if len(counts) != p.result.Rows.Len() || len(mentions) != p.result.Mentions.Len() {
		panic("ivm: a row or a mention is shown, but missing from the result")
	}
	p.checkRetained()
}

func (p *Plan) keepsPiecesOf(table uint32) bool {
	return slices.ContainsFunc(p.nodes, func(n *Node) bool { return n.Query.Families != 0 && n.Query.Table.ID == table })
}

// mayBeResting reports whether a row is for a window of an aggregate that keeps nothing but its rows.
func (p *pass) mayBeResting(r rows.Row) bool {
	return r.Table() == row.AggregateTable && slices.ContainsFunc(p.plan.Lists, func(n *Node) bool {
		return n.rests && slices.ContainsFunc(p.lists[n.number].windows, func(w window) bool {
			return bytes.HasSuffix(r.Cells().Cell(row.AggregateOf), n.Query.AppendOf(nil, nil, w.parent.Cells()))
		})
	})
}

func (p *pass) checkJoinValues(n *Node) {
	if n.Parent == nil {
		return
	}
	var room [64]byte
	for _, w := range p.lists[n.number].windows {
		if key, joins := n.appendJoin(room[:0], w.parent.Cells(), true); !joins || p.env.Hasher.Key(0, key) != w.hash {
			panic("ivm: a window's parent has another join value than the window was opened for")
		}
	}
}

func (v *View) checkRetained() {
	kept, bytes := make(map[rows.Row]bool, len(v.retained.rows)), 0
	for _, r := range v.retained.rows {
		kept[r], bytes = true, bytes+r.Bytes()+rowOverhead
	}
	v.eachRow(func(r *rows.Row) {
		if v.result.Rows.Version(*r) != *r && !kept[*r] {
			panic("ivm: an operator has a row that its view does not retain")
		}
	})
	if bytes != v.retained.bytes {
		panic("ivm: a view has miscounted the rows that it retains")
	}
}

func (p *pass) checkTotals(n *Node, shows func(rows.Row)) {
	l := &p.lists[n.number]
	if n.rests {
		return
	}
	for _, w := range l.windows {
		t := l.totals.byWindow[w.id]
		if w.dirty || w.parents <= 0 || !w.complete {
			panic(fmt.Sprintf("ivm: an aggregate's window is not settled: %+v", w))
		}
		t.Check()
		for _, g := range t.All() {
			if g.Rows > 0 && (n.Query.Aggregate.Top == nil || g.IsListed()) {
				shows(g.Shown)
			}
		}
	}
	if len(l.windows) != len(l.totals.byWindow) {
		panic("ivm: a total has outlived its window")
	}
}

func (p *pass) checkList(n *Node, shows func(rows.Row)) {
	l, limit, entries := &p.lists[n.number], n.Query.Limit, 0
	for i := range l.windows {
		w, passing := &l.windows[i], 0
		from, to := l.span(w)
		for j, e := range l.entries[from:to] {
			if j > 0 && n.compareEntries(l.entries[from+j-1], e) >= 0 {
				panic("ivm: a window's rows are out of order")
			}
			if e.shown != (limit < 0 || passing < limit) {
				panic("ivm: a window does not show exactly the rows up to its limit")
			}
			if l.counts(n, from+j, to) {
				passing++
			}
			if e.shown && e.passes && n.sendsEntries() {
				shows(e.row)
			}
			for _, evidence := range l.evidenceAt(from + j) {
				if e.shown {
					shows(evidence)
				}
			}
		}
		if w.dirty || w.parents <= 0 || !w.complete && (limit < 0 || passing < limit) || i > 0 && l.windows[i-1].hash > w.hash {
			panic(fmt.Sprintf("ivm: a window is not settled: %+v", *w))
		}
		if n.unjoined != nil && (w.parents != 1 || from == to) {
			panic("ivm: a pinned list has a window that it does not need")
		}
		entries += to - from
	}
	if entries != len(l.entries) {
		panic("ivm: an entry has outlived its window")
	}
}

// checkFrozen panics unless thawing gives the view back, so that a field which Freeze does not know of is noticed.
func (v *View) checkFrozen(f *Frozen) {
	thawed := &View{plan: v.plan, args: v.args}
	f.read(thawed, v.result)
	sameList := func(a, b list) bool {
		same := slices.Equal(a.windows, b.windows) && slices.Equal(a.entries, b.entries) &&
			slices.EqualFunc(a.evidence, b.evidence, slices.Equal)
		a.windows, a.entries, a.evidence = b.windows, b.entries, b.evidence
		return same && reflect.DeepEqual(a, b)
	}
	same := slices.EqualFunc(v.lists, thawed.lists, sameList) && slices.Equal(v.routes.Keys, thawed.routes.Keys) &&
		slices.Equal(v.retained.rows, thawed.retained.rows) && slices.Equal(v.feeds, thawed.feeds)
	thawed.lists, thawed.routes.Keys, thawed.retained.rows, thawed.feeds = v.lists, v.routes.Keys, v.retained.rows, v.feeds
	if !same || !reflect.DeepEqual(v, thawed) {
		panic("ivm: a view is not the same after it has been frozen and thawed")
	}
}
