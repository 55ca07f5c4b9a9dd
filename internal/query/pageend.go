package query

import (
	"fmt"
	"slices"

	"github.com/levada-sync/levada/internal/row"
)

// pageEnds are the parts of a query's condition that say "up to and including this row". Only clients that lack the field
// "through" write them, so they are not sought in a query whose root has that field. For the order (a, id) such a client
// writes: a <= x AND (a IS NOT x OR id <= y). There, as in a cursor, a key breaks ties in Levada's order, which may not be
// Postgres's. Anything less than that whole shape is the app's own filter, and a range of such a key in it is refused.
// If such a key comes first in the order, a client names it twice, as for the order (id, id), so that there is a shape to know.
type pageEnds struct {
	keyTests map[*any]bool // the tests of such keys, each by the address of its first element
	ties     []tie
}

// tie has the two places of x. They may be different params, so only the binder can tell that they are one value.
type tie struct {
	of           *row.Type
	bound, other operand
	refusal      error
}

func findPageEnds(where any, q *Query) pageEnds {
	ends := pageEnds{keyTests: map[*any]bool{}}
	parts := conjuncts(nil, where)
	twice := slices.Concat(q.Order[:min(1, len(q.Order))], q.Order)
	for i := 1; i < len(parts); i++ {
		ends.read(parts[i-1:i+1], q.Table, q.Order, 0)
		ends.read(parts[i-1:i+1], q.Table, twice, 0)
	}
	return ends
}

// read reports whether the parts end a page from this place in the order on. If they do, it notes them, and refusal is
// why a range of one of their keys would be refused elsewhere.
func (e *pageEnds) read(parts []any, t *row.Table, order []row.Sort, place int) (ok bool, refusal error) {
	if place == len(order) || len(parts) == 0 || len(parts) > 2 {
		return false, nil
	}
	by := order[place]
	name, of := t.Columns[by.Column].Name, t.Type(by.Column)
	bound, ok := boundOn(parts[0], name, by.Desc)
	if !ok {
		return false, nil
	}
	if len(parts) == 2 {
		or := listOf(parts[1], "or")
		if len(or) != 2 || !isTest(or[0], name, "is not") {
			return false, nil
		}
		if ok, refusal = e.read(conjuncts(nil, or[1]), t, order, place+1); !ok {
			return false, nil
		}
		if refusal != nil {
			var scratch parser // the query's own parser counts these operands, and reports their mistakes
			x, _ := scratch.operand(bound, of)
			y, _ := scratch.operand(or[0].([]any)[2], of)
			e.ties = append(e.ties, tie{of, x, y, refusal})
		}
	}
	if (place > 0 || refusal != nil && order[1] == by) && isTest(parts[0], name, "<=") && (of.Kind == row.Text || of.Kind == row.Other) {
		if err := of.CheckRange(); err != nil {
			e.keyTests[&parts[0].([]any)[0]] = true
			refusal = fmt.Errorf("%s.%s %w", t.Name, name, err)
		}
	}
	return true, refusal
}

// boundOn returns the value, if the condition says "this column is up to that value" in one of a client's ways.
func boundOn(tree any, column string, desc bool) (value any, ok bool) {
	isNull := func(tree any) bool { return isTest(tree, column, "is") && tree.([]any)[2] == nil }
	if tree == true || isNull(tree) {
		return nil, true
	}
	if or := listOf(tree, "or"); len(or) == 2 && isNull(or[1]) {
		tree = or[0]
	}
	if desc && isTest(tree, column, ">=") || !desc && isTest(tree, column, "<=") {
		return tree.([]any)[2], true
	}
	return nil, false
}

func isTest(tree any, column, test string) bool {
	triple, _ := tree.([]any)
	return len(triple) == 3 && triple[0] == column && triple[1] == test
}

func listOf(tree any, word string) []any {
	fields, _ := tree.(map[string]any)
	list, _ := fields[word].([]any)
	return list
}

// conjuncts appends the parts of a condition, however its ands are nested.
func conjuncts(parts []any, tree any) []any {
	list := listOf(tree, "and")
	if list == nil {
		return append(parts, tree)
	}
	for _, part := range list {
		parts = conjuncts(parts, part)
	}
	return parts
}

func (b *binder) checkTies(ties []tie) {
	for _, t := range ties {
		x, y := b.value(t.bound, t.of), b.value(t.other, t.of)
		if !b.examples && compareValues(x, y) != 0 {
			b.fail("%w", t.refusal)
		}
	}
}

// SpelledEnd returns why the query would be refused if no part of its condition were taken for the end of a page.
func (t *Template) SpelledEnd() error { return t.spelledEnd }
