package query

import (
	"slices"

	"github.com/levada-sync/levada/internal/query/traced"
	"github.com/levada-sync/levada/internal/row"
)

// Examples returns forms like those of the views that a query will need, before anybody has opened it: its gates, and its
// parts for a signed-in user who passes them. Every param and claim has a made-up value of its type, so only the shapes and
// the query's own constants mean anything. It returns none for a query that no user may read.
func (c *Compiler) Examples(t *Template) []Form {
	in := inputs{params: make(row.Row, len(t.Params)), claims: new(claimReader)}
	example := compilation{binding: binding{in: in, trace: traced.New(), examples: true}, rules: c.rules}
	q, err := example.binder().bind(t)
	if err != nil {
		return nil
	}
	s := example.secure(q)
	gates := example.gates(s).gates
	facts := slices.Repeat([]traced.Value{traced.Constant([]byte(Holds))}, len(gates))
	for i, gate := range gates {
		if value := exampleOf(s.gates[i].Table.Type(gate.Gather)); gate.Kind == ValueSet && value != nil {
			facts[i] = single(value)
		}
	}
	o := example.given(s, facts)
	if o.own == nil {
		return nil
	} else if o.common != nil {
		o.own = append(o.own, o.common.parts...)
	}
	return closeForms(append(o.own, gates...), example.trace.Finish())
}

// exampleOf returns some value of a type, or nil if it knows none. A pattern is one that only a trigram index can serve.
func exampleOf(t *row.Type) row.Cell {
	switch {
	case t == patternType:
		return row.Cell("%example%")
	case t.Kind == row.Enum && len(t.Labels) > 0:
		return row.Cell(t.Labels[0])
	}
	for _, text := range []string{
		`1`, `false`, `"00"`, `"2000-01-01T00:00:00Z"`, `"2000-01-01T00:00:00"`, `"2000-01-01"`, `"00:00:00"`,
		`"00000000-0000-0000-0000-000000000001"`, `""`, `[]`,
	} {
		if value, err := t.ParseJSON([]byte(text)); err == nil && value != nil {
			return value
		}
	}
	return nil
}
