package declare

import (
	"cmp"
	"slices"

	"github.com/levada-sync/levada/internal/query"
	"github.com/levada-sync/levada/internal/row"
)

// Probe says that a declaration compares a column with a value that the client chooses. The answer has only rows that
// the client may read, but the time that it takes may depend on the column's values in hidden rows.
type Probe struct {
	Declaration string
	Table       *row.Table
	Column      int
	// Narrows is true of a range, a pattern or a cursor, with which a value can be found a part at a time. It is false
	// of an equality, which can only confirm a whole value.
	Narrows bool
}

// Probes returns each column that each declaration probes, once.
func (s *Set) Probes(schema *row.Schema) (all []Probe) {
	for _, d := range s.whole().declarations {
		f := probeFinder{schema: schema, name: d.name}
		f.query(d.tree)
		slices.SortFunc(f.found, func(a, b Probe) int {
			return cmp.Or(cmp.Compare(a.Table.Name, b.Table.Name), cmp.Compare(a.Column, b.Column))
		})
		all = append(all, f.found...)
	}
	return all
}

type probeFinder struct {
	schema   *row.Schema
	name     string
	found    []Probe
	computed any // the field of the query that it is in
}

func (f *probeFinder) add(t *row.Table, column any, narrows bool) {
	name, _ := column.(string)
	if tree := fieldOf(fieldOf(f.computed, name), "expr"); tree != nil && t.Column(name) < 0 {
		f.addColumnsOf(t, tree)
	}
	probe := Probe{f.name, t, t.Column(name), narrows}
	if i := slices.IndexFunc(f.found, func(p Probe) bool { return p.Table == t && p.Column == probe.Column }); i >= 0 {
		f.found[i].Narrows = f.found[i].Narrows || narrows
	} else if probe.Column >= 0 {
		f.found = append(f.found, probe)
	}
}

// addColumnsOf takes an expression. Even its equality can narrow a value, as that of a month does.
func (f *probeFinder) addColumnsOf(t *row.Table, tree any) {
	words, _ := tree.([]any)
	for _, word := range words {
		if name, _ := word.(string); words[0] == "col" && t.Column(name) >= 0 {
			f.add(t, name, true)
		}
		f.addColumnsOf(t, word)
	}
}

// addSort takes a name in a query's order, which may be that of a relation's column.
func (f *probeFinder) addSort(t *row.Table, fields map[string]any, name any) {
	if relation, column, ok := query.RelatedSort(fields, name); ok {
		far, _ := fields["related"].(map[string]any)[relation].(map[string]any)
		from, _ := far["from"].(string)
		t, name = cmp.Or(f.schema.Table(from), t), column
	}
	f.add(t, name, true)
}

func (f *probeFinder) query(tree any) {
	fields, _ := tree.(map[string]any)
	name, _ := fields["from"].(string)
	t := f.schema.Table(name)
	if t == nil {
		return
	}
	defer func(outer any) { f.computed = outer }(f.computed)
	f.computed = fields["computed"]
	f.cond(t, fields["where"])
	for _, cursor := range append([]any{fields["after"], fields["start"]}, query.ThroughCursors(fields["through"])...) {
		for column, value := range readFields(cursor, hasParam) {
			if value {
				f.addSort(t, fields, column)
			}
		}
	}
	if fields["paged"] == true { // a page may start at any values of the order, which ends with the key
		orders, _ := fields["orders"].([]any)
		for _, order := range append([]any{fields["order"]}, orders...) {
			sorts, _ := order.([]any)
			for _, sort := range sorts {
				if pair, _ := sort.([]any); len(pair) > 0 {
					f.addSort(t, fields, pair[0])
				}
			}
		}
		for _, column := range t.Key {
			f.add(t, t.Columns[column].Name, true)
		}
	}
	related, _ := fields["related"].(map[string]any)
	for _, child := range related {
		f.query(child)
	}
}

func (f *probeFinder) cond(t *row.Table, tree any) {
	if test, ok := tree.([]any); ok && len(test) == 3 && hasParam(test[2]) {
		columns, isList := test[0].([]any)
		if !isList {
			columns = test[:1]
		} else if test[1] != "search" { // it is a path, which starts with its column
			columns = columns[:min(len(columns), 1)]
		}
		for _, column := range columns {
			f.add(t, column, !slices.Contains([]any{"=", "!=", "in", "is", "is not"}, test[1]))
		}
	}
	switch name, inner := onlyField(tree); name {
	case "exists":
		f.query(inner)
	case "not", "optional":
		f.cond(t, inner)
	case "and", "or":
		parts, _ := inner.([]any)
		for _, part := range parts {
			f.cond(t, part)
		}
	}
}

func hasParam(value any) bool {
	items, _ := value.([]any)
	fields, _ := value.(map[string]any)
	return fields["param"] != nil || slices.ContainsFunc(items, hasParam)
}
