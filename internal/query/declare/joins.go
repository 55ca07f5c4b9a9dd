package declare

import (
	"encoding/json"
	"maps"
	"slices"

	"github.com/levada-sync/levada/internal/row"
)

// Column is one of a synced table.
type Column struct{ Table, Name string }

// Join leads from a column to another.
type Join struct {
	Column
	kinds []kind // of the rows that it leads from, for each place in which it is declared
}

// Joins has, for a column, the others that it is joined to. So it shows the relations that have no foreign key.
type Joins map[Column][]Join

// JoinsOf returns the joins of a schema's declared queries and rules.
func JoinsOf(schema *row.Schema) Joins {
	var queries any
	var rules map[string]any
	_, _ = json.Unmarshal(schema.Queries, &queries), json.Unmarshal(schema.Rules, &rules) // either may be missing
	joins := Joins{}
	joins.collect("", nil, queries)
	for table, rule := range rules {
		joins.collect(table, nil, rule)
	}
	return joins
}

func (j Joins) collect(parent string, parentKind kind, tree any) {
	parts, _ := tree.([]any)
	fields, _ := tree.(map[string]any)
	if table, ok := fields["from"].(string); ok {
		if via, ok := fields["via"].(map[string]any); ok {
			j.collect(parent, parentKind, via)
			parent, _ = via["from"].(string)
			parentKind = kind{}.and(via["where"])
		}
		childKind := kind{}.and(fields["where"])
		on, _ := fields["on"].(map[string]any)
		for child, to := range on {
			name, _ := to.(string)
			j.add(Column{table, child}, Column{parent, name}, childKind)
			j.add(Column{parent, name}, Column{table, child}, parentKind)
		}
		parent, parentKind, parts, fields = table, childKind, []any{fields["where"], fields["related"]}, nil
	}
	for _, field := range fields {
		j.collect(parent, parentKind.and(tree), field)
	}
	for _, part := range parts {
		j.collect(parent, parentKind, part)
	}
}

func (j Joins) add(from, to Column, of kind) {
	if from == to {
		return
	}
	i := slices.IndexFunc(j[from], func(join Join) bool { return join.Column == to })
	if i < 0 {
		i, j[from] = len(j[from]), append(j[from], Join{Column: to})
	}
	if !slices.ContainsFunc(j[from][i].kinds, func(k kind) bool { return maps.Equal(k, of) }) {
		j[from][i].kinds = append(j[from][i].kinds, of)
	}
}

// OfOtherKinds returns those of a column's joins that a row does not mean. The row is of another join's kind, and each of
// their own kinds excludes that one.
func (j Joins) OfOtherKinds(from Column, values map[string]json.RawMessage) (others []Column) {
	own := kind{}
	for _, join := range j[from] {
		for _, k := range join.kinds {
			if k.holds(values) {
				maps.Copy(own, k)
			}
		}
	}
	for _, join := range j[from] {
		if !slices.ContainsFunc(join.kinds, own.allows) {
			others = append(others, join.Column)
		}
	}
	return others
}

// kind has the texts that a query asks of some columns, as in about_type = 'bill'.
type kind map[string]string

// and returns the kind of the rows that also pass a condition.
func (k kind) and(condition any) kind {
	if test, _ := condition.([]any); len(test) == 3 && (test[1] == "=" || test[1] == "is") {
		column, isColumn := test[0].(string)
		if text, isText := test[2].(string); isColumn && isText {
			both := kind{column: text}
			maps.Copy(both, k)
			return both
		}
	}
	fields, _ := condition.(map[string]any)
	parts, _ := fields["and"].([]any)
	for _, part := range parts {
		k = k.and(part)
	}
	return k
}

func (k kind) holds(values map[string]json.RawMessage) bool {
	for column, want := range k {
		var text *string
		if json.Unmarshal(values[column], &text) != nil || text == nil || *text != want {
			return false
		}
	}
	return true
}

func (k kind) allows(other kind) bool {
	for column, text := range other {
		if own, has := k[column]; has && own != text {
			return false
		}
	}
	return true
}
