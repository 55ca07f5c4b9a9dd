package query

import "github.com/levada-sync/levada/internal/row"

// Examples returns forms like those of the views that a query will need, before anybody has opened it: its gates, and its
// parts for a signed-in user who passes them. Every param and claim has a made-up value of its type, so only the shapes and
// the query's own constants mean anything. It returns none for a query that no user may read.
func (c *Compiler) Examples(t *Template) []Form {
	u := c.For(Values{subjectClaim: []byte(`"1"`)})
	u.examples = true
	q, err := u.binder().bind(t)
	if err != nil {
		return nil
	}
	compiled := &Compiled{secured: u.secure(q), secret: c.rules.secret}
	var forms []Form
	var facts []Fact
	for _, gate := range compiled.secured.gates {
		form, fact := gateForm(gate, compiled.secret), Holds
		if value := exampleOf(gate.Table.Type(form.Gather)); form.Kind == ValueSet && value != nil {
			fact = Fact(row.Row{}.Append(value))
		}
		forms, facts = append(forms, form), append(facts, fact)
	}
	parts, common := compiled.Parts(facts)
	if parts == nil {
		return nil
	} else if common != nil {
		parts = append(parts, common.Parts...)
	}
	return append(parts, forms...)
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
