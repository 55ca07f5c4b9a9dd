package cases

import (
	"slices"
	"strings"
)

// RelatedSort splits a name in a query's order. The relation is nil for one of the query's own columns.
func RelatedSort(q object, name any) (relation object, column string) {
	field, column, found := strings.Cut(name.(string), ".")
	if relation = Fields(Fields(q["related"])[field]); !found || relation == nil {
		return nil, name.(string)
	}
	return relation, column
}

// Order is Table.Order for a query that may be ordered by its relations. Each of their columns has its name in the order.
func (c *Case) Order(q object) []Sorting {
	wide := *c.TableOf(q)
	for _, words := range Items(q["order"]) {
		if relation, name := RelatedSort(q, Items(words)[0]); relation["aggregate"] != nil {
			wide.Columns = append(slices.Clip(wide.Columns), c.ValueOf(relation, Items(words)[0].(string)))
		} else if relation != nil {
			column := *c.Table(relation["from"]).Column(name)
			column.Name = Items(words)[0].(string)
			wide.Columns = append(slices.Clip(wide.Columns), column)
		}
	}
	return wide.Order(q)
}

// Lookups returns, by the name of each relation in a query's order, the subquery through which the order reads it. That uses the
// columns which it reads.
func Lookups(q object) map[string]object {
	all := map[string]object{}
	for _, words := range Items(q["order"]) {
		if relation, column := RelatedSort(q, Items(words)[0]); relation != nil && relation["aggregate"] == nil {
			field, _, _ := strings.Cut(Items(words)[0].(string), ".")
			all[field] = object{"from": relation["from"], "on": relation["on"], "order": append(Items(all[field]["order"]), []any{column, "asc"})}
		}
	}
	return all
}
