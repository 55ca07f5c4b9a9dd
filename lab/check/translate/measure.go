package translate

import (
	"fmt"
	"maps"
	"slices"

	"github.com/levada-sync/levada/lab/check/pgdata"
)

// This file is an order or a filter by totals. The rows in which a replica has those are compared by themselves, so a list on a
// replica goes by Postgres's totals.

// measure returns the aggregate that a name in a query's order or its having stands for, or nil.
func (q *Query) measure(name string) *Query {
	if relation, _, ok := q.relatedSort(name); ok && q.Related[relation].Aggregate != nil {
		return q.Related[relation]
	}
	return nil
}

// HasMeasure reports whether a query or any of its relations is ordered or filtered by a total.
func (q *Query) HasMeasure() bool {
	return q.Having != nil || slices.ContainsFunc(q.Order, func(term []string) bool { return q.measure(term[0]) != nil }) ||
		slices.ContainsFunc(slices.Collect(maps.Values(q.Related)), (*Query).HasMeasure)
}

// result returns the value that an app is shown of an aggregate of some rows.
func (x *Translation) result(q *Query, s Source, name string) operand {
	o := operand{Column: &pgdata.Column{Name: name, Type: new(*ResultType(q, s.Table))}, plain: "count(*)"}
	if o.Type.SQL == "" {
		o.Type.SQL = o.Type.Name
	}
	if len(q.Aggregate) > 1 {
		of := x.Operand(s, q.Aggregate[1])
		o.plain = "sum(" + of.plain + ")::numeric"
		if q.Aggregate[0] == "avg" {
			o.plain = fmt.Sprintf("(%s::%s / count(%s))", o.plain, o.Type.Name, of.plain)
		} else if direction := map[string]string{"min": "ASC", "max": "DESC"}[q.Aggregate[0]]; direction != "" {
			o.plain = fmt.Sprintf(`(array_agg(%s ORDER BY %s %s NULLS LAST, %[1]s::text COLLATE "C"))[1]`, of.plain, of.ordered, direction)
		}
	}
	o.ordered = inOrder(o.Type, o.plain) + collationOf(o)
	return o
}

// measureOperand is Operand for one of a row's totals.
func (x *Translation) measureOperand(q *Query, parent Source, name string) operand {
	defer func(was bool) { x.OnReplica = was }(x.OnReplica)
	x.OnReplica = false
	s := x.rows(q, false)
	return x.result(q, s, name).from(fmt.Sprintf(" FROM %s WHERE %s", x.From(s), x.matching(q, s, parent)))
}

// having decides the tests of totals, given the way to find each by its name.
func (x *Translation) having(c *condition, total func(name string) operand) string {
	if c == nil {
		return "true"
	}
	return x.Condition(c, Source{total: total})
}

// top returns the end of a statement for an aggregate's groups: what it adds to the HAVING, and then an order and a limit.
func (x *Translation) top(q *Query, s Source) string {
	top := q.Top
	if top == nil {
		top = new(Query)
	}
	named := func(name string) operand {
		if name == q.Aggregate[0] {
			return x.result(q, s, name)
		}
		return x.Operand(s, name)
	}
	terms := totalOrder(top.Order, q.Group, named)
	sql := " AND " + x.having(top.Having, named)
	if len(top.After)+len(top.Start) > 0 {
		sql += " AND " + x.cursor(top, terms)
	}
	if sql += " " + orderBy(terms); top.Limit != nil {
		sql += fmt.Sprintf(" LIMIT %d", *top.Limit)
	}
	return sql
}
