package query

import (
	"encoding/binary"

	"github.com/levada-sync/levada/internal/query/traced"
	"github.com/levada-sync/levada/internal/row"
)

// Dissect appends to a shape all that some trees have but their values, and to args those values. It also returns their tables.
func Dissect(shape []byte, args []traced.Value, roots []*Query) ([]byte, []traced.Value, []*row.Table) {
	e := encoder{shape: shape, args: args}
	e.ints(len(roots))
	for _, root := range roots {
		e.query(root)
	}
	return e.shape, e.args, e.tables
}

// Generic returns a copy of some trees that reads its values from the args of any with the same shape. It takes the number of
// the args that Dissect was given.
func Generic(trees []*Query, firstArg int32) (roots []*Query) {
	n := numberer{slots: firstArg}
	for _, root := range trees {
		roots = append(roots, n.query(root))
	}
	return roots
}

// AppendName adds the shape of a generic query without subqueries or relations, and the values that some args give its tests.
// Queries with one name are about the same rows.
func (q *Query) AppendName(name []byte, args row.Row) []byte {
	name, _, _ = Dissect(name, nil, []*Query{q})
	var add func(c *Cond)
	add = func(c *Cond) {
		if c.hasValues() {
			name = row.Row(name).Append(args.Cell(int(c.slot)))
		}
		for _, part := range c.Parts {
			add(part)
		}
	}
	add(q.Where)
	return name
}

// Subquery returns the number of an Exists or NotExists in a generic form. They count from 0, parents first.
func (c *Cond) Subquery() int { return int(c.slot) }

// encoder splits a query into its shape, of which none is a prefix of another, and its values.
// It meets the tests in the same order as numberer.
type encoder struct {
	shape  []byte
	args   []traced.Value
	tables []*row.Table
}

func (e *encoder) ints(values ...int) {
	for _, v := range values {
		e.shape = binary.AppendVarint(e.shape, int64(v))
	}
}

func (e *encoder) order(order []row.Sort) {
	e.ints(len(order))
	for _, s := range order {
		e.ints(s.Column<<2 | int(bit(s.NullsLow)<<1|bit(s.Desc)))
	}
}

func (e *encoder) query(q *Query) {
	e.tables = append(e.tables, q.Table)
	e.ints(int(q.Table.ID), q.Table.Generation, q.Limit, q.Feed<<8|int(q.Families), len(q.On), len(q.Related), len(q.Exports))
	e.ints(int(bit(q.Unsent)))
	for _, j := range q.On {
		e.ints(j.Child, j.Parent)
	}
	for _, columns := range q.Exports {
		e.ints(len(columns))
		e.ints(columns...)
	}
	e.order(q.Order)
	e.aggregate(q.Aggregate)
	e.assertion(q)
	e.ranking(q.Ranking)
	e.cond(q.Where)
	for _, r := range q.Related {
		e.query(r.Query)
	}
}

func (e *encoder) cond(c *Cond) {
	e.ints(int(c.Op), int(bit(c.Rule)|bit(c.NamesUser())<<1|bit(c.FromAccess())<<2|bit(c.Inclusive)<<3|bit(c.CostlyTest)<<4), c.Column, len(c.Parts))
	if c.Op.IsMention() || c.Op == Deferred {
		e.ints(int(c.Token.Number), int(bit(c.Token.OfElements)))
	}
	if c.Op == Nested {
		e.ints(int(c.Nested.Op), len(c.Nested.Path))
		for _, key := range c.Nested.Path {
			e.ints(len(key))
			e.shape = append(e.shape, key...)
		}
	}
	if c.Op == Compare {
		e.ints(int(c.Compares))
	}
	if len(c.Order) > 0 {
		e.order(c.Order)
	}
	if c.hasValues() {
		e.args = append(e.args, c.Operands)
	}
	for _, p := range c.Parts {
		e.cond(p)
	}
	if c.Query != nil {
		e.query(c.Query)
	}
}

// numberer copies a query, giving each test the slot of its values in place of the values.
type numberer struct{ slots, subqueries int32 }

func (n *numberer) query(q *Query) *Query {
	out := *q
	out.Aggregate = n.aggregate(q.Aggregate)
	out.Assertion = n.assertion(q.Assertion)
	out.Ranking = q.Ranking.withBounds(n.cond)
	out.Where, out.Related = n.cond(q.Where), nil
	for _, r := range q.Related {
		out.Related = append(out.Related, Related{Query: n.query(r.Query)})
	}
	return &out
}

func (n *numberer) cond(c *Cond) *Cond {
	out := *c
	out.Operands, out.Parts = traced.Value{}, nil
	if c.hasValues() {
		out.slot = n.slots
		n.slots++
	}
	for _, p := range c.Parts {
		out.Parts = append(out.Parts, n.cond(p))
	}
	if c.Query != nil {
		out.slot = n.subqueries
		n.subqueries++
		out.Query = n.query(c.Query)
	}
	return &out
}
