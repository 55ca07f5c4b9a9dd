package declare

import (
	"fmt"
	"slices"

	"github.com/levada-sync/levada/internal/row"
)

// bound is one column of an order, with the test that keeps the rows up to a value of it.
type bound struct {
	column, upTo      string
	nullsFirst, inKey bool
}

// totalOrder returns a query's order, continued by the key.
func (r *reader) totalOrder(from any, sorts []any) (total []bound) {
	var key []string
	if t := r.table(from); t != nil {
		for _, column := range t.Key {
			key = append(key, t.Columns[column].Name)
		}
	}
	add := func(column string, descending, nullsFirst bool) {
		if !slices.ContainsFunc(total, func(b bound) bool { return b.column == column }) {
			upTo := map[bool]string{false: "<=", true: ">="}[descending]
			total = append(total, bound{column, upTo, nullsFirst, slices.Contains(key, column)})
		}
	}
	for _, item := range sorts {
		if words, _ := item.([]any); len(words) >= 2 {
			column, _ := words[0].(string)
			last := words[len(words)-1]
			add(column, words[1] == "desc", last == "desc" || last == "nulls first")
		}
	}
	for _, column := range key {
		add(column, false, false)
	}
	return total
}

func (r *reader) table(from any) *row.Table {
	name, _ := from.(string)
	return r.schema.Table(name)
}

// asFilter spells a cursor of "through" as a condition, just as clients and stored declarations that lack the field do.
// So a query with either form matches a declaration with either.
func (r *reader) asFilter(cursor any, fields map[string]any) any {
	values, _ := cursor.(map[string]any)
	sorts, _ := fields["order"].([]any)
	order := r.totalOrder(fields["from"], sorts)
	order = order[:min(len(order), len(values))]
	if t := r.table(fields["from"]); len(sorts) == 0 && len(order) > 0 && t.Type(t.Key[0]).Compares == row.ByEquality {
		order = slices.Insert(order, 0, order[0])
	}
	var rest any = true
	for _, b := range slices.Backward(order) {
		value := values[b.column]
		var upTo, isNull any = []any{b.column, b.upTo, value}, []any{b.column, "is", nil}
		switch {
		case value == nil && b.nullsFirst:
			upTo = isNull
		case value == nil:
			upTo = true
		case b.nullsFirst && !b.inKey:
			upTo = map[string]any{"or": []any{upTo, isNull}}
		}
		if rest != true {
			tie := map[string]any{"or": []any{[]any{b.column, "is not", value}, rest}}
			upTo = map[string]any{"and": []any{upTo, tie}}
		}
		rest = upTo
	}
	return rest
}

// pageEnd returns optional conditions that spell "up to and including this row", as asFilter writes it.
// For the order (a, id) that is: a <= x AND (a IS NOT x OR id <= y), with variants for NULL and for descending columns.
func (r *reader) pageEnd(from any, sorts []any) []*condNode {
	var rest []*condNode
	for i, s := range slices.Backward(r.totalOrder(from, sorts)) {
		r.pages++
		value := map[string]any{"param": fmt.Sprint("\x00page", r.pages)} // Postgres cannot store an app's param so named
		upTo, isNull := []any{s.column, s.upTo, value}, []any{s.column, "is", nil}
		parts := []*condNode{r.cond(upTo), r.cond(isNull), r.cond(map[string]any{"or": []any{upTo, isNull}})}
		tie := func(rest []*condNode) *condNode {
			differs := r.cond([]any{s.column, "is not", value})
			return &condNode{kind: "or", parts: []*condNode{differs, {kind: "and", parts: rest}}}
		}
		if rest != nil {
			parts = append(parts, tie(rest))
		}
		if i == 0 && len(sorts) == 0 { // a client names a key twice if Levada cannot order it as Postgres does
			parts = append(parts, tie(slices.Clone(parts)))
		}
		for _, part := range parts {
			part.optional = true
		}
		rest = parts
	}
	return rest
}
