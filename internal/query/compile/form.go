package compile

import (
	"encoding/binary"
	"slices"
	"unique"

	"github.com/levada-sync/levada/internal/query"
	"github.com/levada-sync/levada/internal/query/permit"
	"github.com/levada-sync/levada/internal/query/traced"
	"github.com/levada-sync/levada/internal/row"
	"github.com/levada-sync/levada/internal/row/zone"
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
	// Args has one cell for each test that has values, and that cell is the list of those values.
	Args string
}

// ArgsRow returns Args without copying it. Nothing may write to the result.
func (k Key) ArgsRow() row.Row { return raw.Bytes(k.Args) }

// Form is a query in canonical form, with its rules applied.
type Form struct {
	Key Key
	*pattern
}

// pattern is what the forms of all requests that compile alike have in common. It never changes.
type pattern struct {
	Kind   Kind
	Gather int           // the column whose values a ValueSet gathers
	Zones  []*zone.Rules // that its clients are sent with its rows
	// Of is the query that it was compiled from. Others may have the same Key.
	Of *query.Template

	roots  []*query.Query // generic, and shared by many forms
	secret permit.Secrets
}

// openForm is a Form for all requests that compile alike. It has no values, only the place of its Args.
type openForm struct {
	Form
	args traced.Place
}

// form takes, for a common view, its granted tokens.
func (c *compilation) form(kind Kind, roots []*query.Query, gather int, granted ...traced.Value) openForm {
	if c.NamedZones != nil {
		roots = slices.Clone(roots)
		for i, root := range roots {
			roots[i] = root.WithTwinTests()
		}
	}
	shape, args, tables := query.Dissect(binary.AppendVarint([]byte{byte(kind)}, int64(gather)), granted, roots)
	f := Form{pattern: &pattern{Kind: kind, Gather: gather, Of: c.of, roots: roots, secret: c.rules.Secrets(tables)}}
	if kind == SharedRows || kind == CommonRows {
		f.Zones = c.NamedZones
	}
	for _, z := range f.Zones {
		shape = append(shape, z.Hash...)
	}
	f.Key.Shape, f.roots = unique.Make(string(shape)), f.Generic()
	c.size += bytesForShapeByte * len(shape)
	return openForm{f, c.Trace.Keep(traced.Cells(args...))}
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
// Shape. Only the second part of a query can have more than one tree.
func (f Form) Generic() []*query.Query {
	return query.Generic(f.roots, int32(traced.Truth(f.Kind == CommonRows)))
}

// Secrets returns a function that reports whether an index has a secret column, so that no plan may read it.
func (f Form) Secrets() func(*row.Index) bool { return f.secret.Reveals }

// NamesUser reports whether the form's rows depend on the token's sub, so that no other user can share its view.
func (f Form) NamesUser() bool {
	return slices.ContainsFunc(f.roots, func(q *query.Query) bool { return q.Where.AllClaims()&query.FromSubject != 0 })
}

// HasMeasure reports whether a root of the form is ordered or filtered by a total.
func (f Form) HasMeasure() bool { return slices.ContainsFunc(f.roots, (*query.Query).HasMeasure) }

// Reads reports whether the form tests, joins or orders by a column for which the function reports true.
func (f Form) Reads(column func(*row.Table, int) bool) bool {
	return f.Kind == ValueSet && column(f.roots[0].Table, f.Gather) ||
		slices.ContainsFunc(f.roots, func(q *query.Query) bool { return q.Reads(column) })
}

// essential leaves out what cannot change which rows a query needs.
func essential(q *query.Query) *query.Query {
	if isEssential(q) {
		return q
	}
	out := query.Query{
		Table: q.Table, On: q.On, Where: q.Where, Order: q.Order, Limit: q.Limit, Families: q.Families,
		Aggregate: q.Aggregate, Assertion: q.Assertion,
	}
	if q.Ranking != nil && q.IsBounded() {
		out.Ranking = q.Ranking
	}
	if q.Limit == query.NoLimit {
		out.Order = q.Table.Indexes[0].Order
	}
	for _, r := range q.Related {
		if q.Where.Op != query.False && r.Query.Where.Op != query.False {
			out.Related = append(out.Related, query.Related{Query: essential(r.Query)})
		}
	}
	return &out
}

// isEssential spares most queries a copy. Names may stay, since no form has them.
func isEssential(q *query.Query) bool {
	if q.Limit == query.NoLimit && !slices.Equal(q.Order, q.Table.Indexes[0].Order) || q.Ranking != nil && !q.IsBounded() {
		return false
	}
	return !slices.ContainsFunc(q.Related, func(r query.Related) bool {
		return q.Where.Op == query.False || r.Query.Where.Op == query.False || !isEssential(r.Query)
	})
}
