package compile

import (
	"slices"

	"github.com/levada-sync/levada/internal/query"
	"github.com/levada-sync/levada/internal/query/traced"
	"github.com/levada-sync/levada/internal/row"
)

// Examples returns forms like those of the views that a query will need, before anybody has opened it: its gates, and its
// parts for a signed-in user who passes them. Every param and claim has a made-up value of its type, so only the shapes and
// the query's own constants mean anything. It returns none for a query that no user may read.
func (c *Compiler) Examples(t *query.Template) []Form {
	in := &query.Inputs{Params: make(row.Row, len(t.Params))}
	example := compilation{Binding: query.Binding{Source: in, Trace: traced.New(), Examples: true, Zones: c.Zones}, rules: c.rules}
	q, err := example.Query(t)
	if err != nil {
		return nil
	}
	s := example.secure(q)
	gates := example.gates(s).gates
	facts := slices.Repeat([]traced.Value{traced.Constant([]byte(Something))}, len(gates))
	for i, gate := range gates {
		if value := query.ExampleOf(s.gates[i].Table.Type(gate.Gather)); gate.Kind == ValueSet && value != nil {
			facts[i] = traced.Single(value)
		}
	}
	o := example.given(s, facts)
	if o.own == nil {
		return nil
	} else if o.common != nil {
		o.own = append(o.own, o.common.parts...)
	}
	return closeForms(append(o.own, gates...), example.Trace.Finish())
}
