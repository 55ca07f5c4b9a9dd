package query

import (
	"fmt"
	"slices"

	"github.com/levada-sync/levada/internal/query/traced"
	"github.com/levada-sync/levada/internal/row"
)

// ThroughCursors returns the cursors of a query's "through", which is one cursor or a list of them.
func ThroughCursors(tree any) []any {
	if list, isList := tree.([]any); isList || tree == nil {
		return list
	}
	return []any{tree}
}

func (p *parser) through(tree any, q *Query) (*condTemplate, error) {
	c, err := p.cursor(tree, q)
	if err != nil {
		return nil, err
	}
	const testsForColumn, depthForColumn = 4, 2 // in upToAndIncluding
	if p.tests += max(testsForColumn*len(c.order), 1); p.tests > MaxTests || depthForColumn*len(c.order) > MaxDepth {
		return nil, fmt.Errorf("%w: too many cursors, or too many columns in one", ErrShape)
	}
	c.through = true
	return c, nil
}

// upToAndIncluding is true of the rows that are not after some values. For the order (a, id) it is
// a <= x AND (a IS NOT x OR id <= y): the bound on each column stands by itself, so that a scan of an index can end there.
func upToAndIncluding(t *row.Table, order []row.Sort, values []traced.Value) *Cond {
	rest := Always
	for i, by := range slices.Backward(order) {
		isNull, nullsFirst := &Cond{Op: IsNull, Column: by.Column}, by.Desc != by.NullsLow
		upTo, differs := Always, &Cond{Op: NotNull, Column: by.Column}
		if value := values[i]; !traced.Is(traced.HasNull{}, value) {
			upTo = &Cond{Op: Choose(by.Desc, LessEqual, GreaterEqual), Column: by.Column, Operands: value}
			differs = Combine(Or, &Cond{Op: NotEqual, Column: by.Column, Operands: value}, isNull)
			if nullsFirst && t.ColumnAt(by.Column).Nullable {
				upTo = Combine(Or, upTo, isNull)
			}
		} else if nullsFirst {
			upTo = isNull
		}
		rest = Combine(And, upTo, Combine(Or, differs, rest))
	}
	return rest
}
