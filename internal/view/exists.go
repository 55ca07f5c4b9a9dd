package view

import "github.com/levada-sync/levada/internal/query"

// evidence is a set of an operator's children: those whose rows a client needs to reach the same verdict on a row.
type evidence uint64

// judge brings an entry's windows up to date, and decides whether it passes. It reports false if the row cannot pass
// until it changes.
func (r *run) judge(e entryID, op *query.Operator) bool {
	for w := r.entries[e].children; w != 0; w = r.windows[w].sibling {
		if r.windows[w].flags.has(touched) {
			r.update(w)
		}
	}
	r.entries[e].flags &^= mentions
	truth, needs := false, evidence(0)
	readable := op.Guard == nil || r.isReadable(e, op)
	switch {
	case !readable: // it is kept whatever its private columns have, and with no windows but its rule's
		r.closeChildren(e, func(w windowID) bool { return !r.operator(w).Hidden })
	case op.Guard != nil && !r.entryMeetsGuarded(e, op):
		return false
	default:
		truth, needs = r.decide(op.Where, e, op)
	}
	f := &r.entries[e].flags
	*f = *f&^touched | stale
	f.set(barred, !readable)
	f.set(passes, truth)
	f.set(disputed, !truth && needs != 0)
	return true
}

// isReadable takes no lookup that was cut short for an answer.
func (r *run) isReadable(e entryID, op *query.Operator) bool {
	truth, _ := r.decide(op.Guard, e, op)
	return truth && r.err == nil
}

func (r *run) entryMeetsGuarded(e entryID, op *query.Operator) bool {
	r.candidate.Reset(r.row(e))
	return r.meetsGuarded(op, r.row(r.windows[r.entries[e].window()].parent), &r.candidate)
}

// decide evaluates a condition, opening the subqueries that it has to. It follows "Which rows a replica holds" in
// docs/protocol.md, so the evidence depends on the query and the data alone, never on the order of the parts.
func (r *run) decide(c *query.Cond, e entryID, op *query.Operator) (bool, evidence) {
	if c == nil {
		return true, 0
	}
	switch c.Op {
	case query.And, query.Or:
		return r.decideParts(c, e, op)
	case query.IsUser, query.NotUser:
		return r.askUser(c, e), 0
	case query.Exists, query.NotExists:
		child := op.Children[c.Child()]
		w := r.child(e, child)
		if w == 0 {
			w = r.open(e, child)
		}
		f := r.windows[w].flags
		truth := f.has(passes) == (c.Op == query.Exists)
		if child.Hidden || !f.has(passes|disputed) {
			return truth, 0
		}
		return truth, 1 << c.Child()
	}
	r.candidate.Reset(r.row(e))
	return r.test(op, c, &r.candidate), 0
}

func (r *run) decideParts(c *query.Cond, e entryID, op *query.Operator) (bool, evidence) {
	decisive := c.Op == query.Or // the truth for which one part is enough
	var deciding, others evidence
	for _, part := range c.Parts {
		switch truth, needs := r.decide(part, e, op); {
		case truth != decisive:
			others |= needs
		case needs == 0:
			return decisive, 0
		default:
			deciding |= needs
		}
	}
	if deciding != 0 {
		return decisive, deciding
	}
	return !decisive, others
}
