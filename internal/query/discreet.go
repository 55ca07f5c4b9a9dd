package query

import (
	"slices"

	"github.com/levada-sync/levada/internal/row"
)

// Where a row's own columns decide its table's read rule, the query's other tests never run on a row that the user
// cannot read, so that neither the time nor the budget that they take tells anything of its contents.

// putFirst has each operator begin with the tests that can show a row to be unreadable.
func (r *Rules) putFirst(p *Plan) {
	for _, o := range p.Operators {
		ruled := r.columns(o.Table)
		slices.SortStableFunc(o.Filter, func(a, b *Cond) int { return compareBools(b.within(ruled), a.within(ruled)) })
		if o.Guard != nil {
			slices.SortStableFunc(o.Where.Parts, func(a, b *Cond) int { return compareBools(b.guards(), a.guards()) })
		}
	}
}

func (r *Rules) columns(t *row.Table) []bool {
	ruled := make([]bool, len(t.Columns))
	r.read[t.ID].markColumns(t, t, ruled)
	return ruled
}

// guard does the same for a common form, whose filter lets in the rows that only some user may read. It takes out of
// the filter the tests of columns that neither a rule nor an index gives away.
func (r *Rules) guard(o *Operator) {
	if o.Where == nil || !slices.ContainsFunc(o.Where.Parts, (*Cond).guards) {
		return
	}
	known := r.columns(o.Table)
	for _, index := range o.Table.Indexes {
		for _, s := range index.Order {
			known[s.Column] = true
		}
		for _, only := range index.Only {
			known[only.Column] = true
		}
	}
	o.Guard = o.Where.forAnyone()
	o.Filter = slices.DeleteFunc(o.Filter, func(c *Cond) bool {
		secret := !c.within(known)
		if secret {
			o.Guarded = append(o.Guarded, c)
		}
		return secret
	})
}

func (c *Cond) guards() bool { return c.has((*Cond).asksUser) && c.forAnyone().Op != True }

// forAnyone returns a Local condition that holds for every row that meets c without mentioning the user.
func (c *Cond) forAnyone() *Cond {
	switch c.Op {
	case IsUser:
		return never
	case Exists:
		return constant(c.Query.Where.forAnyone().Op != False)
	case NotExists, NotUser:
		return always
	case And, Or:
		out := &Cond{Op: c.Op} // not by combine, to which the tests of a plan all have the same values
		for _, p := range c.Parts {
			if p = p.forAnyone(); p.Op == constant(c.Op == Or).Op {
				return p
			} else if p.Op > False {
				out.Parts = append(out.Parts, p)
			}
		}
		if out.Parts == nil {
			return constant(c.Op == And)
		}
		return out
	}
	return c
}

// markColumns marks the columns of a table that a condition on the rows of another, or the same, reads at any depth.
func (t *condTemplate) markColumns(of, here *row.Table, marked []bool) {
	if t == nil {
		return
	}
	for _, part := range t.parts {
		part.markColumns(of, here, marked)
	}
	if t.query != nil {
		for _, j := range t.query.On {
			if here == of {
				marked[j.Parent] = true
			}
		}
		t.query.where.markColumns(of, t.query.Table, marked)
	} else if t.table == of && t.op != After {
		marked[t.column] = true
	}
}

// within reports whether a Local condition tests only the marked columns.
func (c *Cond) within(marked []bool) bool {
	if c.Op == And || c.Op == Or {
		return !slices.ContainsFunc(c.Parts, func(p *Cond) bool { return !p.within(marked) })
	}
	if c.Op == After {
		return !slices.ContainsFunc(c.Order, func(s row.Sort) bool { return !marked[s.Column] })
	}
	return marked[c.Column]
}
