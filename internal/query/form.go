package query

import (
	"encoding/binary"
	"slices"
	"unique"

	"github.com/levada-sync/levada/internal/query/traced"
	"github.com/levada-sync/levada/internal/row"
	"github.com/levada-sync/levada/internal/sys/raw"
)

// Kind says what a view is for.
type Kind uint8

// The kinds of view.
const (
	SharedRows   Kind = iota // the rows of a query, without its personal part
	PersonalRows             // the relations of a query that depend on who asks (split.go)
	CommonRows               // a shared part for all users whose tokens its rows do not mention (common.go)
	AnyRow                   // a gate that says whether there is a row (gate.go)
	ValueSet                 // a gate that gathers the values of one column
)

// Key names a view. Two forms with the same Key need the same rows, even if different compilers made them.
type Key struct {
	// Shape is everything but the values. Views with the same Shape share one plan.
	Shape unique.Handle[string]
	// Args has one cell for each test that has values, and that cell is the run of those values.
	Args string
}

// ArgsRow returns Args without copying it. Nothing may write to the result.
func (k Key) ArgsRow() row.Row { return raw.Bytes(k.Args) }

// Form is a query in canonical form, with its rules applied.
type Form struct {
	Key    Key
	Kind   Kind
	Gather int // the column whose values a ValueSet gathers

	roots  []*Query // generic, and shared by many forms
	secret secrets
}

// openForm is a Form for all requests that compile alike. It has no values, only the place of its Args.
type openForm struct {
	Form
	args traced.Place
}

// form takes, for a common view, its granted tokens.
func (c *compilation) form(kind Kind, roots []*Query, gather int, granted ...traced.Value) openForm {
	e := encoder{args: granted}
	e.ints(int(kind), gather, len(roots))
	for _, root := range roots {
		e.query(root)
	}
	f := Form{Key: Key{Shape: unique.Make(string(e.shape))}, Kind: kind, Gather: gather, roots: roots, secret: secretsOf(c.rules, e.tables)}
	f.roots = f.Generic()
	c.size += bytesForShapeByte * len(e.shape)
	return openForm{f, c.trace.Keep(traced.Cells(e.args...))}
}

// bytesForShapeByte is about how much larger a generic tree is than its shape.
const bytesForShapeByte = 32

func closeForms(open []openForm, values *traced.Frame) (forms []Form) {
	forms = slices.Grow(forms, len(open))
	for i, f := range open {
		forms = append(forms, f.Form)
		forms[i].Key.Args = string(values.At(f.args))
	}
	return forms
}

// Generic returns a copy of the form's trees without their values, which are then read from the Args of any Key with the same
// Shape. Only a personal part can have more than one tree.
func (f Form) Generic() (roots []*Query) {
	n := numberer{slots: int32(bit(f.Kind == CommonRows))}
	for _, root := range f.roots {
		roots = append(roots, n.query(root))
	}
	return roots
}

// Secrets returns a function that reports whether an index has a secret column, so that no plan may read it.
func (f Form) Secrets() func(*row.Index) bool { return f.secret.reveals }

// NamesUser reports whether the form's rows depend on the token's sub, so that no other user can share its view.
func (f Form) NamesUser() bool {
	return slices.ContainsFunc(f.roots, func(q *Query) bool { return q.Where.allClaims()&fromSubject != 0 })
}

// Reads reports whether the form tests, joins or orders by a column for which the function reports true.
func (f Form) Reads(column func(*row.Table, int) bool) bool {
	return f.Kind == ValueSet && column(f.roots[0].Table, f.Gather) ||
		slices.ContainsFunc(f.roots, func(q *Query) bool { return q.reads(nil, column) })
}

func (q *Query) reads(parent *row.Table, column func(*row.Table, int) bool) bool {
	own := func(c int) bool { return column(q.Table, c) }
	return q.Where.reads(q.Table, column) || slices.ContainsFunc(q.Aggregate.Columns(), own) ||
		slices.ContainsFunc(q.Order, func(s row.Sort) bool { return own(s.Column) }) ||
		slices.ContainsFunc(q.On, func(j Join) bool { return own(j.Child) || parent != nil && column(parent, j.Parent) }) ||
		slices.ContainsFunc(q.Exports, func(columns []int) bool { return slices.ContainsFunc(columns, own) }) ||
		slices.ContainsFunc(q.Related, func(r Related) bool { return r.Query.reads(q.Table, column) })
}

func (c *Cond) reads(t *row.Table, column func(*row.Table, int) bool) bool {
	switch c.Op {
	case True, False:
		return false
	case And, Or:
		return slices.ContainsFunc(c.Parts, func(part *Cond) bool { return part.reads(t, column) })
	case Exists, NotExists:
		return c.Query.reads(t, column)
	case After, Search, NotSearch:
		return slices.ContainsFunc(c.Order, func(s row.Sort) bool { return column(t, s.Column) })
	}
	return column(t, c.Column)
}

// Subquery returns the number of an Exists or NotExists in a generic form. They count from 0, parents first.
func (c *Cond) Subquery() int { return int(c.slot) }

// essential leaves out what cannot change which rows a query needs.
func essential(q *Query) *Query {
	if q.isEssential() {
		return q
	}
	out := Query{Table: q.Table, On: q.On, Where: q.Where, Order: q.Order, Limit: q.Limit, Aggregate: q.Aggregate, Families: q.Families}
	if q.Limit == NoLimit {
		out.Order = q.Table.Indexes[0].Order
	}
	for _, r := range q.Related {
		if q.Where.Op != False && r.Query.Where.Op != False {
			out.Related = append(out.Related, Related{Query: essential(r.Query)})
		}
	}
	return &out
}

// isEssential spares most queries a copy. Names may stay, since no form has them.
func (q *Query) isEssential() bool {
	if q.Limit == NoLimit && !slices.Equal(q.Order, q.Table.Indexes[0].Order) {
		return false
	}
	return !slices.ContainsFunc(q.Related, func(r Related) bool {
		return q.Where.Op == False || r.Query.Where.Op == False || !r.Query.isEssential()
	})
}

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
	for _, j := range q.On {
		e.ints(j.Child, j.Parent)
	}
	for _, columns := range q.Exports {
		e.ints(len(columns))
		e.ints(columns...)
	}
	e.order(q.Order)
	e.aggregate(q.Aggregate)
	e.cond(q.Where)
	for _, r := range q.Related {
		e.query(r.Query)
	}
}

func (e *encoder) cond(c *Cond) {
	e.ints(int(c.Op), int(bit(c.Rule)|bit(c.NamesUser())<<1|bit(c.FromAccess())<<2|bit(c.Inclusive)<<3|bit(c.costly)<<4), c.Column, len(c.Parts))
	if c.Op.IsMention() {
		e.ints(int(c.token.number), int(bit(c.token.ofElements)))
	}
	if c.Op == Nested {
		e.ints(int(c.Nested.Op), len(c.Nested.Path))
		for _, key := range c.Nested.Path {
			e.ints(len(key))
			e.shape = append(e.shape, key...)
		}
	}
	if len(c.Order) > 0 {
		e.order(c.Order)
	}
	if c.hasValues() {
		e.args = append(e.args, c.values)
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
	out.Where, out.Related = n.cond(q.Where), nil
	for _, r := range q.Related {
		out.Related = append(out.Related, Related{Query: n.query(r.Query)})
	}
	return &out
}

func (n *numberer) cond(c *Cond) *Cond {
	out := *c
	out.values, out.Parts = traced.Value{}, nil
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
