package check

import (
	"cmp"
	"encoding/json"
	"maps"
	"slices"
)

// Column names one.
type Column struct{ Table, Name string }

// Readers lists the columns that are chosen, hidden, tested, joined or ordered by.
type Readers struct{ Queries, ReadRules, WriteRules []Column }

// ReadersOf takes the rules and the queries of a workload.
func ReadersOf(rules json.RawMessage, texts map[string]json.RawMessage) (r Readers, err error) {
	parsed, err := parseRules(rules)
	for table, rule := range parsed {
		r.ReadRules, r.WriteRules = rule.Read.columns(r.ReadRules, table), rule.Write.columns(r.WriteRules, table)
		r.ReadRules = rule.familyColumns(r.ReadRules, table)
	}
	for text := range maps.Values(texts) {
		if a := new(queries).ask(text, nil); a.err == nil {
			r.Queries = a.query.columns(r.Queries, "")
		}
	}
	for _, list := range []*[]Column{&r.Queries, &r.ReadRules, &r.WriteRules} {
		slices.SortFunc(*list, func(a, b Column) int {
			return cmp.Or(cmp.Compare(a.Table, b.Table), cmp.Compare(a.Name, b.Name))
		})
		*list = slices.Compact(*list)
	}
	return r, err
}

// familyColumns adds the columns of the guarded families, and those that their rules read.
func (r rule) familyColumns(all []Column, table string) []Column {
	for _, f := range r.Families {
		for i := 0; f.Read != nil && i < len(f.Columns); i++ {
			all = append(all, Column{table, f.Columns[i]})
		}
		all = f.Read.columns(all, table)
	}
	return all
}

func (q *query) columns(all []Column, parent string) []Column {
	if q.Via != nil {
		q, _ = q.byJunction()
	}
	for own, parents := range q.On {
		all = append(all, Column{q.From, own}, Column{parent, parents})
	}
	for _, term := range q.Order {
		all = append(all, Column{q.From, term[0]})
	}
	for _, name := range slices.Concat(q.Select, q.Group, q.Aggregate[min(len(q.Aggregate), 1):]) {
		all = append(all, Column{q.From, name})
	}
	for _, related := range q.Related {
		all = related.columns(all, q.From)
	}
	return q.Where.columns(all, q.From)
}

func (c *condition) columns(all []Column, table string) []Column {
	switch {
	case c == nil:
		return all
	case c.operator == "search":
		for _, name := range c.searched() {
			all = append(all, Column{table, name})
		}
	case c.form == formTest:
		return append(all, Column{table, c.column})
	case c.form == formExists:
		return c.query.columns(all, table)
	}
	for _, branch := range c.branches {
		all = branch.columns(all, table)
	}
	return all
}

func (q *query) tables(all []string) []string {
	if q.Via != nil {
		q, _ = q.byJunction()
	}
	all = append(all, q.From)
	for _, related := range q.Related {
		all = related.tables(all)
	}
	return q.Where.tables(all)
}

func (c *condition) tables(all []string) []string {
	if c == nil {
		return all
	} else if c.form == formExists {
		return c.query.tables(all)
	}
	for _, branch := range c.branches {
		all = branch.tables(all)
	}
	return all
}
