package translate

import (
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/levada-sync/levada/lab/check/pgdata"
)

// Total is one group of an aggregate, with its values as Postgres prints them.
type Total struct {
	Join, Group  []*string
	Rows, Values string
	Value        *string
	Result       *string // that the app is to be shown
}

// JoinColumns returns the names of a subquery's own columns in its join, in their table's order.
func JoinColumns(q *Query, t *pgdata.Table) []string {
	return slices.SortedFunc(maps.Keys(q.On), func(a, b string) int { return t.Called(a) - t.Called(b) })
}

// aggregate returns an expression whose JSON is an answer with the totals of an aggregate. A replica has no rows for one.
func (x *Translation) aggregate(q *Query, parent Source) string {
	if x.OnReplica {
		return "'{}'::json"
	}
	s, limit := x.rows(q, false), ""
	if q.Limit != nil {
		limit = fmt.Sprintf(" LIMIT %d", *q.Limit)
	}
	printed := func(value string) string {
		return fmt.Sprintf("CASE WHEN num_nulls(%s) = 0 THEN format('%%s', %[1]s) END", value)
	}
	by := []string{"()"}
	list := func(names []string) string {
		var values []string
		for _, name := range names {
			o := x.Operand(s, name)
			by, values = append(by, o.plain), append(values, printed(o.plain))
		}
		return "ARRAY[" + strings.Join(values, ", ") + "]::text[]"
	}
	join, group, values, value := list(JoinColumns(q, s.Table)), list(q.Group), "0", "NULL"
	result, order := x.result(q, s, "").plain, ""
	if len(q.Aggregate) > 1 {
		o := x.Operand(s, q.Aggregate[1])
		if values, value = "count("+o.plain+")", result; q.Aggregate[0] == "avg" {
			value = "sum(" + o.plain + ")::numeric"
		}
	}
	if len(q.Group) > 0 {
		order = x.top(q, s)
	}
	return fmt.Sprintf("json_build_object('totals', ARRAY(SELECT json_build_object('join', %s, 'group', %s, "+
		"'rows', count(*)::text, 'values', %s::text, 'value', %s, 'result', %s) "+
		"FROM (SELECT * FROM %s WHERE %s%s) %s GROUP BY %s HAVING count(*) > 0 %s))",
		join, group, values, printed(value), printed(result),
		x.From(s), x.matching(q, s, parent), limit, s.Alias, strings.Join(by, ", "), order)
}

// ResultType returns the type in which the app is shown an aggregate's value.
func ResultType(q *Query, t *pgdata.Table) *pgdata.Type {
	if len(q.Aggregate) == 1 || q.TypeOf(t, q.Aggregate[1]) == nil {
		return &pgdata.Type{Kind: "int", Name: "int8"}
	}
	switch of := q.TypeOf(t, q.Aggregate[1]); {
	case q.Aggregate[0] == "min" || q.Aggregate[0] == "max":
		return of
	case q.Aggregate[0] == "avg" && of.Kind == "int" && of.Name != "int8":
		return &pgdata.Type{Kind: "float", Name: "float8"}
	}
	return &pgdata.Type{Kind: "numeric", Name: "numeric"}
}

func (q *Query) HasAggregate() bool {
	return q.Aggregate != nil || slices.ContainsFunc(slices.Collect(maps.Values(q.Related)), (*Query).HasAggregate)
}
