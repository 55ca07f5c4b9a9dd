package query

import (
	"slices"

	"github.com/levada-sync/levada/internal/query/traced"
	"github.com/levada-sync/levada/internal/row"
)

// WithTwinTests returns a query with the same rows, in which each test of a column that has a twin (row.Computed) comes
// with what it implies of that twin. "The day in Paris is the 5th" thus also says "the day in UTC is the 4th or the
// 5th". Indexes and routes go by the latter, so all time zones share them. The result is not canonical, and is only for
// running.
func (q *Query) WithTwinTests() *Query {
	if q.Is(Sums) {
		return q // it reads no table
	}
	out := *q
	out.Where, out.Related = q.Where.withTwinTests(q.Table), nil
	for _, r := range q.Related {
		out.Related = append(out.Related, Related{r.Name, r.Query.WithTwinTests()})
	}
	return &out
}

func (c *Cond) withTwinTests(t *row.Table) *Cond {
	out := *c
	switch {
	case c.Query != nil:
		out.Query = c.Query.WithTwinTests()
	case c.Parts != nil:
		out.Parts = nil
		for _, part := range c.Parts {
			if part = part.withTwinTests(t); c.Op == And {
				out.Parts = append(out.Parts, part.Conjuncts()...)
			} else {
				out.Parts = append(out.Parts, part)
			}
		}
	case t.Twin(c.Column) != 0:
		if implied := c.ofTwin(t.Computed(c.Column)); implied != nil {
			return &Cond{Op: And, Parts: []*Cond{c, implied}}
		}
	}
	return &out
}

// ofTwin returns nil for a test that would narrow little.
func (c *Cond) ofTwin(column *row.Computed) *Cond {
	implied := &Cond{Op: c.Op, Column: column.Twin, CostlyTest: c.CostlyTest}
	switch c.Op {
	case IsNull, NotNull:
		return implied
	case Equal, In:
		implied.Op = In
	case Less, LessEqual:
		implied.Op = LessEqual
	case Greater, GreaterEqual:
		implied.Op = GreaterEqual
	default:
		return nil
	}
	implied.Operands = traced.Derived(twinValues{column, implied.Op}, c.Operands)
	return implied
}

// twinValues derives the values of a test of a twin.
type twinValues struct {
	of *row.Computed
	op Op
}

func (v twinValues) Append(dst []byte, values row.Row) ([]byte, error) {
	if v.op != In {
		return row.Row(dst).Append(v.of.Reach(values.Cell(0), v.op == LessEqual)), nil
	}
	var all []row.Cell
	for value := range values.All() {
		all = append(all, v.of.Formula.Near(value)...)
	}
	slices.SortFunc(all, v.of.Type.Compare)
	return appendCells(dst, slices.CompactFunc(all, row.Cell.Same)), nil
}
