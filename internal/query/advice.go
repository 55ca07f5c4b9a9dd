package query

import (
	"fmt"
	"slices"
	"strings"

	"github.com/levada-sync/levada/internal/row"
)

// Equalities returns the columns that the operator's own filter fixes.
func (o *Operator) Equalities() (columns []row.Sort) {
	for _, c := range o.Conjuncts() {
		if c.Op == Equal || c.Op == IsNull {
			columns = append(columns, row.Sort{Column: c.Column})
		}
	}
	return columns
}

// Ideal returns the index that would let the operator read only the rows that it keeps: the columns by which it could
// seek, and then those of its order or of a range.
func (o *Operator) Ideal() (columns []row.Sort) {
	for _, j := range o.On {
		columns = append(columns, row.Sort{Column: j.Child})
	}
	first := func(ops ...Op) []row.Sort {
		for _, c := range o.Conjuncts() {
			if slices.Contains(ops, c.Op) {
				return []row.Sort{{Column: c.Column}}
			}
		}
		return nil
	}
	columns = slices.Concat(columns, o.Equalities(), first(In))
	if !o.anyOrder() && !o.Witness {
		return append(columns, o.Sorting()...)
	}
	return append(columns, first(Less, LessEqual, Greater, GreaterEqual)...)
}

// Missing returns the shortest index that begins with these columns, or nil if the table has one.
func Missing(t *row.Table, columns []row.Sort) []row.Sort {
	unasked := func(s row.Sort) bool { return !slices.Contains(columns, s) }
	wanted := slices.DeleteFunc(t.TotalOrder(columns), unasked)
	if slices.ContainsFunc(t.Indexes, func(x *row.Index) bool {
		return x.Only == nil && slices.Equal(x.Order[:min(len(wanted), len(x.Order))], wanted)
	}) {
		return nil
	}
	return Untied(t, wanted)
}

// Untied leaves out the key columns that are at the end of an order only to break ties.
func Untied(t *row.Table, order []row.Sort) []row.Sort {
	for len(order) > 1 && slices.Equal(t.TotalOrder(order[:len(order)-1]), t.TotalOrder(order)) {
		order = order[:len(order)-1]
	}
	return order
}

// Advice names the Ideal index. It is empty if that exists.
func (o *Operator) Advice() string {
	var names []string
	for i, s := range Missing(o.Table, o.Ideal()) {
		names = append(names, o.Table.Columns[s.Column].Name)
		if s.Desc {
			names[i] += " DESC"
		}
	}
	if names == nil {
		return ""
	}
	return fmt.Sprintf("an index on %s (%s) would help", o.Table.Name, strings.Join(names, ", "))
}
