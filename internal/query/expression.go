package query

import (
	"errors"
	"fmt"

	"github.com/levada-sync/levada/internal/row"
)

// An expression stands where a test's value would, as {"expr": [NAME, ARGUMENT...]}. It is part of a query's text, and never the
// value of a param or a claim. There it is ["col", COLUMN], which is another column of the same row. That may be a computed one.

// IsExpression reports whether the JSON of a test's value is an expression.
func IsExpression(tree any) bool {
	fields, _ := tree.(map[string]any)
	return len(fields) == 1 && fields["expr"] != nil
}

// compareColumns completes a test whose value is an expression.
func (p *parser) compareColumns(c *condTemplate, triple []any) (*condTemplate, error) {
	words, _ := triple[2].(map[string]any)["expr"].([]any)
	if len(words) != 2 || words[0] != "col" {
		return nil, errors.New(`a test's expression is a column, as in {"expr": ["col", "total"]}; give any other a name under "computed"`)
	} else if _, isColumn := triple[0].(string); !isColumn || c.op < Equal || c.op > GreaterEqual {
		return nil, errors.New("a column can be compared only with a whole column, by =, !=, <, <=, >, >=, is or is not")
	}
	for _, name := range []any{triple[0], words[1]} {
		column, err := FindColumn(c.table, name, c.typeCheck(triple[2], p.rule))
		if err != nil {
			return nil, err
		}
		c.order = append(c.order, row.Sort{Column: column})
	}
	left, right := c.order[0].Column, c.order[1].Column
	if err := c.table.Type(left).CheckComparison(c.table.Type(right), c.op >= Less); err != nil {
		return nil, fmt.Errorf("%s.%s cannot be compared with %s: %w", c.table.Name, triple[0], words[1], err)
	}
	c.column, c.fixed = left, &Cond{Op: Compare, Compares: c.op, Column: left, Order: c.order}
	if c.is {
		nulls := func(a, b Op) *Cond { return Combine(And, &Cond{Op: a, Column: left}, &Cond{Op: b, Column: right}) }
		if c.op == Equal {
			c.fixed = Combine(Or, c.fixed, nulls(IsNull, IsNull))
		} else {
			c.fixed = Combine(Or, c.fixed, nulls(IsNull, NotNull), nulls(NotNull, IsNull))
		}
	}
	return c, nil
}

// testColumns decides a Compare.
func (c *Cond) testColumns(t *row.Table, r *row.Split, steps *Steps) bool {
	left, right := c.Order[0].Column, c.Order[1].Column
	of, a, b := t.Type(left), cellOf(t, r, left, steps), cellOf(t, r, right, steps)
	if a == nil || b == nil {
		return false
	}
	switch other := t.Type(right); {
	case of.Kind == other.Kind:
	case of.Kind == row.Int: // and the other is a numeric
		of, a = other, row.Cell(of.Text(a))
	default:
		b = row.Cell(other.Text(b))
	}
	return steps.take(of.CompareCost(a, b)) && c.Compares.compare(of, a, b)
}
