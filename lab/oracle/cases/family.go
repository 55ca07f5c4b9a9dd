package cases

import (
	"fmt"
	"slices"

	"github.com/levada-sync/levada/internal/row"
)

// Family is some columns of a table that are sent apart from the others, perhaps under a rule of their own.
type Family struct {
	Columns []string `json:"columns"`
	Read    any      `json:"read,omitempty"`
}

// FamilyOf returns the number of a column's family, or 0 for the base family.
func (c *Case) FamilyOf(table, column any) int {
	return 1 + slices.IndexFunc(c.Families[table.(string)], func(f Family) bool { return slices.Contains(f.Columns, column.(string)) })
}

// FamilyRule returns nil for a family that has no rule of its own.
func (c *Case) FamilyRule(table any, family int) any {
	if family == 0 {
		return nil
	}
	return c.Families[table.(string)][family-1].Read
}

// UsedFamilies returns the families of the columns that a query tests, orders by, joins on, aggregates or computes from.
func (c *Case) UsedFamilies(q object) map[int]bool {
	used := map[int]bool{0: true}
	use := func(column any) { used[c.FamilyOf(q["from"], column)] = true }
	joins := func(child object) {
		if child["via"] != nil {
			child = Fields(child["via"])
		}
		for _, column := range Fields(child["on"]) {
			use(column)
		}
	}
	var tests func(cond any)
	tests = func(cond any) {
		if test := Items(cond); test != nil && test[1] == "search" {
			for _, name := range SearchedColumns(test) {
				use(name)
			}
		} else if test != nil {
			name, _, _ := Subject(test)
			if use(name); OtherColumn(test) != "" {
				use(OtherColumn(test))
			}
		} else if o := Fields(cond); o != nil {
			joins(Fields(o["exists"]))
			for _, part := range slices.Concat(Items(o["and"]), Items(o["or"]), []any{o["not"]}) {
				tests(part)
			}
		}
	}
	tests(q["where"])
	for _, column := range ComputedFrom(q) {
		use(column)
	}
	for _, words := range Items(q["order"]) {
		if relation, column := RelatedSort(q, Items(words)[0]); relation == nil {
			use(column)
		}
	}
	for column := range Fields(q["on"]) {
		use(column)
	}
	for _, column := range slices.Concat(Items(q["group"]), Items(q["aggregate"])[min(len(Items(q["aggregate"])), 1):]) {
		use(column)
	}
	for _, child := range Fields(q["related"]) {
		joins(Fields(child))
	}
	return used
}

// ChosenColumns returns those that an answer shows unless they are hidden, in the table's order.
func (c *Case) ChosenColumns(q object) (chosen []string) {
	t := c.Table(q["from"])
	for _, column := range t.Columns {
		ordered := slices.ContainsFunc(c.Order(q), func(s Sorting) bool { return s.Column.Name == column.Name })
		if q["select"] == nil || ordered || slices.Contains(Items(q["select"]), any(column.Name)) {
			chosen = append(chosen, column.Name)
		}
	}
	return chosen
}

func (c *Case) Piece(of *Record, family int) *Record {
	piece := &Record{Table: of.Table, Whole: of}
	for i, column := range of.Table.Columns {
		cell := of.Cells.Cell(i)
		if c.FamilyOf(of.Table.Name, column.Name) != family && !slices.Contains(of.Table.Key, column.Name) {
			cell = nil
		}
		piece.Cells = piece.Cells.Append(cell)
	}
	piece.Label = fmt.Sprint(Label(of.Engine, piece.Cells), "#", 1<<family)
	piece.Cells = piece.Cells.Append(row.Cell{1 << family})
	return piece
}
