package query

// Lookups is what the subqueries of the write rules read, by table id. A change of that may take away a right.
type Lookups struct {
	Columns map[uint32][]int
	Absent  map[uint32]bool // the table is read under a not exists, so a new row may do that too
}

// Lookups walks all write rules, so a caller should keep the result.
func (w *WriteRules) Lookups() Lookups {
	l := Lookups{Columns: map[uint32][]int{}, Absent: map[uint32]bool{}}
	for _, rule := range w.short {
		l.add(rule, false)
	}
	for _, rule := range w.verbs {
		l.add(rule.before, false)
		l.add(rule.after, false)
	}
	return l
}

func (l Lookups) add(c *condTemplate, negated bool) {
	if c == nil {
		return
	}
	for _, part := range c.parts {
		l.add(part, negated)
	}
	q := c.query
	if q == nil {
		return
	}
	if negated = negated || c.op == NotExists; negated {
		l.Absent[q.Table.ID] = true
	}
	note := func(column int) { l.Columns[q.Table.ID] = append(l.Columns[q.Table.ID], column) }
	for _, join := range q.On {
		note(join.Child)
	}
	q.where.ownColumns(note)
	l.add(q.where, negated)
}
