package declare

import (
	"encoding/json"
	"slices"

	"github.com/levada-sync/levada/internal/row"
)

// Column is one of a synced table.
type Column struct{ Table, Name string }

// Joins has, for a column, the others that it is joined to. So it shows the relations that have no foreign key.
type Joins map[Column][]Column

// JoinsOf returns the joins of a schema's declared queries and rules.
func JoinsOf(schema *row.Schema) Joins {
	var queries any
	var rules map[string]any
	_, _ = json.Unmarshal(schema.Queries, &queries), json.Unmarshal(schema.Rules, &rules) // either may be missing
	joins := Joins{}
	joins.collect("", queries)
	for table, rule := range rules {
		joins.collect(table, rule)
	}
	return joins
}

func (j Joins) collect(parent string, tree any) {
	parts, _ := tree.([]any)
	fields, _ := tree.(map[string]any)
	if table, ok := fields["from"].(string); ok {
		if via, ok := fields["via"].(map[string]any); ok {
			j.collect(parent, via)
			parent, _ = via["from"].(string)
		}
		on, _ := fields["on"].(map[string]any)
		for child, to := range on {
			name, _ := to.(string)
			j.add(Column{table, child}, Column{parent, name})
			j.add(Column{parent, name}, Column{table, child})
		}
		parent, parts, fields = table, []any{fields["where"], fields["related"]}, nil
	}
	for _, field := range fields {
		j.collect(parent, field)
	}
	for _, part := range parts {
		j.collect(parent, part)
	}
}

func (j Joins) add(from, to Column) {
	if from != to && !slices.Contains(j[from], to) {
		j[from] = append(j[from], to)
	}
}
