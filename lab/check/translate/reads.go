package translate

import (
	"cmp"
	"encoding/json"
	"maps"
	"slices"

	"github.com/levada-sync/levada/lab/check/pgdata"
)

// Readers lists the columns that are chosen, hidden, tested, joined or ordered by.
type Readers struct{ Queries, ReadRules, WriteRules []pgdata.ColumnName }

// ReadersOf takes the rules and the queries of a workload.
func ReadersOf(rules json.RawMessage, texts map[string]json.RawMessage) (r Readers, err error) {
	parsed, err := ParseRules(rules)
	for table, rule := range parsed {
		r.ReadRules, r.WriteRules = rule.Read.Columns(r.ReadRules, table), rule.Write.Columns(r.WriteRules, table)
		r.ReadRules = rule.FamilyColumns(r.ReadRules, table)
	}
	for text := range maps.Values(texts) {
		if a := new(Queries).Ask(text, nil); a.Err == nil {
			r.Queries = a.Query.Columns(r.Queries, "")
		}
	}
	for _, list := range []*[]pgdata.ColumnName{&r.Queries, &r.ReadRules, &r.WriteRules} {
		slices.SortFunc(*list, func(a, b pgdata.ColumnName) int {
			return cmp.Or(cmp.Compare(a.Table, b.Table), cmp.Compare(a.Name, b.Name))
		})
		*list = slices.Compact(*list)
	}
	return r, err
}

// FamilyColumns adds the columns of the guarded families, and those that their rules read.
func (r Rule) FamilyColumns(all []pgdata.ColumnName, table string) []pgdata.ColumnName {
	for _, f := range r.Families {
		for i := 0; f.Read != nil && i < len(f.Columns); i++ {
			all = append(all, pgdata.ColumnName{Table: table, Name: f.Columns[i]})
		}
		all = f.Read.Columns(all, table)
	}
	return all
}

func (q *Query) Columns(all []pgdata.ColumnName, parent string) []pgdata.ColumnName {
	if q.Via != nil {
		q, _ = q.ByJunction()
	}
	for own, parents := range q.On {
		all = append(all, pgdata.ColumnName{Table: q.From, Name: own}, pgdata.ColumnName{Table: parent, Name: parents})
	}
	for _, term := range q.Order {
		if relation, column, ok := q.relatedSort(term[0]); q.measure(term[0]) != nil {
			continue
		} else if ok {
			all = append(all, pgdata.ColumnName{Table: q.Related[relation].From, Name: column})
		} else {
			all = append(all, pgdata.ColumnName{Table: q.From, Name: term[0]})
		}
	}
	for _, name := range slices.Concat(q.Select, q.Group, q.Aggregate[min(len(q.Aggregate), 1):]) {
		all = append(all, pgdata.ColumnName{Table: q.From, Name: name})
	}
	for _, related := range q.Related {
		all = related.Columns(all, q.From)
	}
	for _, name := range q.computedFrom() {
		all = append(all, pgdata.ColumnName{Table: q.From, Name: name})
	}
	return slices.DeleteFunc(q.Where.Columns(all, q.From), func(c pgdata.ColumnName) bool {
		_, isComputed := q.Computed[c.Name]
		return isComputed && c.Table == q.From
	})
}

func (c *condition) Columns(all []pgdata.ColumnName, table string) []pgdata.ColumnName {
	switch {
	case c == nil:
		return all
	case c.operator == "search":
		for _, name := range c.searched() {
			all = append(all, pgdata.ColumnName{Table: table, Name: name})
		}
	case c.other != "":
		return append(all, pgdata.ColumnName{Table: table, Name: c.column}, pgdata.ColumnName{Table: table, Name: c.other})
	case c.form == formTest:
		return append(all, pgdata.ColumnName{Table: table, Name: c.column})
	case c.form == formExists:
		return c.query.Columns(all, table)
	}
	for _, branch := range c.branches {
		all = branch.Columns(all, table)
	}
	return all
}

func (q *Query) Tables(all []string) []string {
	if q.Via != nil {
		q, _ = q.ByJunction()
	}
	all = append(all, q.From)
	for _, related := range q.Related {
		all = related.Tables(all)
	}
	return q.Where.Tables(all)
}

func (c *condition) Tables(all []string) []string {
	if c == nil {
		return all
	} else if c.form == formExists {
		return c.query.Tables(all)
	}
	for _, branch := range c.branches {
		all = branch.Tables(all)
	}
	return all
}
