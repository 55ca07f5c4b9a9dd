package cases

import (
	"maps"
	"slices"
)

// Measures returns the aggregates that a query is ordered or filtered by, under names such as "billed.sum".
func Measures(q object) map[string]object {
	all := map[string]object{}
	add := func(name any) {
		if relation, _ := RelatedSort(q, name); relation["aggregate"] != nil {
			all[name.(string)] = relation
		}
	}
	for _, words := range Items(q["order"]) {
		add(Items(words)[0])
	}
	var tests func(cond any)
	tests = func(cond any) {
		if test := Items(cond); test != nil {
			add(test[0])
		} else if o := Fields(cond); o != nil {
			for _, part := range slices.Concat(Items(o["and"]), Items(o["or"]), []any{o["not"]}) {
				tests(part)
			}
		}
	}
	tests(q["having"])
	return all
}

// ValueOf returns a column for the value of an aggregate.
func (c *Case) ValueOf(q object, name string) Column {
	column := Column{Type: "numeric", Computed: true}
	if words := Items(q["aggregate"]); words[0] == "min" || words[0] == "max" {
		column = *c.TableOf(q).Column(words[1])
	}
	column.Name, column.Nullable = name, true
	return column
}

// MeasuresOf returns a table that has a column for each of a query's Measures.
func (c *Case) MeasuresOf(q object) *Table {
	t, measures := new(Table), Measures(q)
	for _, name := range slices.Sorted(maps.Keys(measures)) {
		t.Columns = append(t.Columns, c.ValueOf(measures[name], name))
	}
	return t
}

// Top returns the field "top" of an aggregate with groups, which may be missing, as a query. In the place of a name it has the
// table of the groups, whose last column is the aggregate's value.
func (c *Case) Top(q object) object {
	t, top := new(Table), object{"where": Fields(q["top"])["having"]}
	for _, name := range Items(q["group"]) {
		t.Columns, t.Key = append(t.Columns, *c.TableOf(q).Column(name)), append(t.Key, name.(string))
	}
	t.Columns = append(t.Columns, c.ValueOf(q, Items(q["aggregate"])[0].(string)))
	maps.Copy(top, Fields(q["top"]))
	top["from"] = t
	delete(top, "having")
	return top
}
