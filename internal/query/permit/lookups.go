package permit

import "github.com/levada-sync/levada/internal/query"

// Lookups is what the subqueries of the write rules read, by table id. A change of that may take away a right.
type Lookups struct {
	Columns map[uint32][]int
	Absent  map[uint32]bool // the table is read under a not exists, so a new row may do that too
}

// Lookups walks all write rules, so a caller should keep the result.
func (w *WriteRules) Lookups() Lookups {
	l := Lookups{Columns: map[uint32][]int{}, Absent: map[uint32]bool{}}
	for _, rule := range w.short {
		l.add(rule)
	}
	for _, rule := range w.verbs {
		l.add(rule.before)
		l.add(rule.after)
	}
	return l
}

func (l Lookups) add(rule *query.Rule) {
	if rule == nil {
		return
	}
	for _, column := range rule.Lookups {
		l.Columns[column.Table.ID] = append(l.Columns[column.Table.ID], column.Number)
	}
	for _, t := range rule.Absent {
		l.Absent[t.ID] = true
	}
}
