package query

import (
	"fmt"
	"strings"

	"github.com/levada-sync/levada/internal/row"
)

// An older app's query has the names that its tables and columns had when the app was built. It gets today's before it is parsed,
// and so has the same views as a later app's. A rule does not: it must be applied again. What is malformed is left for the parser.

// renamer knows the names of one query or subquery.
type renamer struct {
	schema *row.Schema
	table  *row.Table // nil if there is none of that name
	fields map[string]any
}

// withPresentNames changes a decoded query in place, and returns its table.
func withPresentNames(schema *row.Schema, tree any, parent *row.Table) *row.Table {
	fields, _ := tree.(map[string]any)
	from, ok := fields["from"].(string)
	if !ok {
		return nil
	}
	fields["from"] = schema.PresentName(from)
	r := renamer{schema, schema.TableCalled(from), fields}
	if fields["via"] != nil {
		parent = withPresentNames(schema, fields["via"], parent)
	}
	stored := renamer{table: r.table}
	r.keys(fields, "on", stored.column)
	on, _ := fields["on"].(map[string]any)
	for child, name := range on {
		on[child] = renamer{table: parent}.word(name)
	}
	for _, name := range []string{"related", "computed"} {
		parts, _ := fields[name].(map[string]any)
		for _, part := range parts {
			computed, _ := part.(map[string]any)
			stored.expression(computed["expr"])
			withPresentNames(schema, part, r.table)
		}
	}
	r.condition(fields["where"])
	r.choice(fields, r.sorted)
	r.words(fields["select"], 0)
	r.words(fields["group"], 0)
	r.words(fields["aggregate"], 1)
	if top, ok := fields["top"].(map[string]any); ok {
		r.choice(top, func(name string) string {
			if function, _ := fields["aggregate"].([]any); len(function) > 0 && function[0] == name {
				return name
			}
			return r.column(name)
		})
	}
	return r.table
}

func (r renamer) column(name string) string {
	if computed, _ := r.fields["computed"].(map[string]any); r.table == nil || computed[name] != nil {
		return name
	} else if column := r.table.ColumnCalled(name); column >= 0 && computed[r.table.Columns[column].Name] == nil {
		return r.table.Columns[column].Name
	}
	return name
}

// shadowedAs returns the column that a former name stands for, if a computed column has its present name, or else -1.
func shadowedAs(t *row.Table, name string) int {
	if column := t.ColumnCalled(name); column >= 0 && row.IsComputed(t.Column(t.Columns[column].Name)) {
		return column
	}
	return -1
}

// sorted is column for the name in an order or a cursor, which may be a relation's. The relations have today's names by then.
func (r renamer) sorted(name string) string {
	relation, column, _ := strings.Cut(name, ".")
	related, _ := r.fields["related"].(map[string]any)
	child, _ := related[relation].(map[string]any)
	if from, ok := child["from"].(string); ok && column != "" && child["aggregate"] == nil {
		return relation + "." + renamer{table: r.schema.Table(from), fields: child}.column(column)
	}
	return r.column(name)
}

func (r renamer) word(tree any) any {
	if name, ok := tree.(string); ok {
		return r.column(name)
	}
	return tree
}

// words renames the items of a list, from one place on.
func (r renamer) words(tree any, first int) {
	words, _ := tree.([]any)
	for i := first; i < len(words); i++ {
		words[i] = r.word(words[i])
	}
}

func (r renamer) keys(fields map[string]any, name string, rename func(string) string) {
	if object, ok := fields[name].(map[string]any); ok {
		fields[name] = withKeys(object, rename)
	}
}

// withKeys leaves an object as it is if two of its keys would become one.
func withKeys(object map[string]any, rename func(string) string) map[string]any {
	renamed := make(map[string]any, len(object))
	for key, value := range object {
		renamed[rename(key)] = value
	}
	if len(renamed) < len(object) {
		return object
	}
	return renamed
}

// choice renames the order and the cursors of a query, or of its "top".
func (r renamer) choice(fields map[string]any, rename func(string) string) {
	order, _ := fields["order"].([]any)
	for _, sort := range order {
		if words, _ := sort.([]any); len(words) > 0 {
			if name, ok := words[0].(string); ok {
				words[0] = rename(name)
			}
		}
	}
	for _, name := range []string{"after", "start", "through"} {
		r.keys(fields, name, rename)
	}
	ends, _ := fields["through"].([]any)
	for i, end := range ends {
		if cursor, ok := end.(map[string]any); ok {
			ends[i] = withKeys(cursor, rename)
		}
	}
}

func (r renamer) expression(tree any) {
	words, _ := tree.([]any)
	if len(words) > 0 && words[0] == "col" {
		r.words(words, 1)
		return
	}
	for _, word := range words {
		r.expression(word)
	}
}

func (r renamer) condition(tree any) {
	if test, ok := tree.([]any); ok && len(test) == 3 {
		if path, _ := test[0].([]any); len(path) > 0 && test[1] != "search" {
			path[0] = r.word(path[0])
		} else {
			r.words(path, 0)
		}
		if test[0] = r.word(test[0]); IsExpression(test[2]) {
			r.expression(test[2].(map[string]any)["expr"])
		}
	}
	fields, _ := tree.(map[string]any)
	for name, inner := range fields {
		parts, _ := inner.([]any)
		switch name {
		case "exists":
			withPresentNames(r.schema, inner, r.table)
		case "not":
			r.condition(inner)
		case "and", "or":
			for _, part := range parts {
				r.condition(part)
			}
		}
	}
}

// checkWholeRows has a valid query wait if it shows all columns of a table, and so uses a name that has passed on.
func checkWholeRows(schema *row.Schema, tree any) error {
	fields, _ := tree.(map[string]any)
	from, _ := fields["from"].(string)
	if t := schema.Table(from); t != nil && t.Partial && fields["select"] == nil && fields["aggregate"] == nil {
		return fmt.Errorf("%s lacks a column %w: a migration has given its name to another, and it waits for levada apply --reassign",
			from, row.ErrMigrating)
	}
	related, _ := fields["related"].(map[string]any)
	for _, name := range sortedNames(related) {
		if err := checkWholeRows(schema, related[name]); err != nil {
			return err
		}
	}
	return nil
}
