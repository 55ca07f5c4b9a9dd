package explain

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	"github.com/levada-sync/levada/internal/query"
	"github.com/levada-sync/levada/internal/query/compile"
	"github.com/levada-sync/levada/internal/row"
)

const listedValues = 5

// words writes the parts of a plan much as SQL would. Without args, each value is a question mark.
type words struct{ args row.Row }

// Shape names all queries with the shape of a form, in one line. It has none of their values, so it shows nobody's data.
func Shape(form compile.Form) string {
	var texts []string
	for _, root := range form.Generic() {
		if root.Is(query.Sums) {
			texts = append(texts, "sums of the subtotals of "+root.Table.Name)
			continue
		}
		text := words{}.query(root)
		if root.Limit != query.NoLimit && form.Kind != compile.AnyRow {
			by := cmp.Or(root.Ranking, &query.Ranking{Table: root.Table, Order: root.Order})
			text += fmt.Sprintf(" order by %s limit %d", sorts(by.Table, by.Order), root.Limit)
		}
		texts = append(texts, text+related(root))
	}
	kinds := map[compile.Kind]string{compile.PersonalRows: "personal part: ", compile.AnyRow: "read rule: ", compile.ValueSet: "read rule: "}
	return kinds[form.Kind] + strings.Join(texts, "; ")
}

func related(q *query.Query) string {
	var names []string
	for _, r := range q.Related {
		names = append(names, r.Query.Table.Name+related(r.Query))
	}
	if names == nil {
		return ""
	}
	return " with (" + strings.Join(names, ", ") + ")"
}

func (w words) query(q *query.Query) string {
	conds := q.Where.Conjuncts()
	if len(conds) == 0 {
		return q.Table.Name
	}
	return q.Table.Name + " where " + w.join(q.Table, conds, " and ")
}

func (w words) join(t *row.Table, conds []*query.Cond, by string) string {
	texts := make([]string, len(conds))
	for i, c := range conds {
		texts[i] = w.cond(t, c)
		if len(c.Parts) > 0 && len(conds) > 1 {
			texts[i] = "(" + texts[i] + ")"
		}
	}
	return strings.Join(texts, by)
}

var operators = map[query.Op]string{
	query.Equal: "=", query.NotEqual: "!=", query.Less: "<", query.LessEqual: "<=", query.Greater: ">",
	query.GreaterEqual: ">=", query.In: "in", query.NotIn: "not in", query.Like: "like", query.NotLike: "not like",
	query.ILike: "ilike", query.NotILike: "not ilike", query.IsNull: "is null", query.NotNull: "is not null",
	query.Contains: "contains", query.NotContains: "does not contain", query.Overlaps: "overlaps",
	query.NotOverlaps: "does not overlap", query.Exists: "exists", query.NotExists: "not exists", query.Lookup: "with or without",
	query.HasType: "has a type among", query.LacksType: "has no type among",
}

func (w words) cond(t *row.Table, c *query.Cond) string {
	switch c.Op {
	case query.True, query.False:
		return fmt.Sprint(c.Op == query.True)
	case query.And:
		return w.join(t, c.Parts, " and ")
	case query.Or:
		return w.join(t, c.Parts, " or ")
	case query.Exists, query.NotExists, query.Lookup:
		text := c.Query.Table.Name
		if c.Query.Where.Op != query.True {
			text += " where " + w.cond(c.Query.Table, c.Query.Where)
		}
		return fmt.Sprintf("%s (%s)", operators[c.Op], text)
	case query.Mention:
		return nameOf(t, c.Column) + " is one of the user's"
	case query.NotMention:
		return nameOf(t, c.Column) + " is none of the user's"
	case query.Deferred:
		return "the user's access by " + sorts(t, c.Order)
	case query.Search, query.NotSearch:
		return w.search(t, c)
	case query.Compare:
		return nameOf(t, c.Order[0].Column) + " " + operators[c.Compares] + " " + nameOf(t, c.Order[1].Column)
	case query.After:
		return map[bool]string{false: "after", true: "from"}[c.Inclusive] + " the cursor"
	}
	op, test := c.Op, nameOf(t, c.Column)
	if op == query.Nested {
		op, test = c.Nested.Op, strings.Join(append([]string{test}, c.Nested.Path...), ".")
	}
	switch test += " " + operators[op]; op {
	case query.IsNull, query.NotNull:
		return test
	case query.In, query.NotIn, query.Contains, query.NotContains, query.Overlaps, query.NotOverlaps,
		query.HasType, query.LacksType:
		return test + " (" + w.values(t, c) + ")"
	}
	return test + " " + w.values(t, c)
}

// search shows the words as they are compared, such as: (title, body) has the words " crash ", " sav".
func (w words) search(t *row.Table, c *query.Cond) string {
	var columns []string
	for _, s := range c.Order {
		columns = append(columns, nameOf(t, s.Column))
	}
	verb := map[query.Op]string{query.Search: " has the words ", query.NotSearch: " lacks one of the words "}[c.Op]
	return "(" + strings.Join(columns, ", ") + ")" + verb + w.values(t, c)
}

func (w words) values(t *row.Table, c *query.Cond) string {
	if w.args == nil {
		return "?"
	}
	args := new(row.Split)
	args.Reset(w.args)
	of := t.Type(c.Column)
	if c.Op == query.Nested {
		of = query.ElementType(of)
	}
	var texts []string
	for rest := c.Args(args); len(rest) > 0; {
		var value row.Cell
		value, rest = rest.Next()
		texts = append(texts, string(of.AppendJSON(nil, value)))
	}
	if len(texts) > listedValues {
		texts = append(texts[:listedValues], fmt.Sprintf("and %d more", len(texts)-listedValues))
	}
	return strings.Join(texts, ", ")
}

// sorts writes an order without the key columns that only break ties.
func sorts(t *row.Table, order []row.Sort) string {
	for len(order) > 1 && slices.Equal(t.TotalOrder(order[:len(order)-1]), t.TotalOrder(order)) {
		order = order[:len(order)-1]
	}
	var names []string
	for _, s := range order {
		names = append(names, nameOf(t, s.Column)+s.Path.String())
		if s.Desc {
			names[len(names)-1] += " desc"
		}
		if s.NullsLow {
			names[len(names)-1] += map[bool]string{false: " nulls first", true: " nulls last"}[s.Desc]
		}
	}
	return strings.Join(names, ", ")
}

// nameOf writes a computed column as its expression.
func nameOf(t *row.Table, column int) string {
	if c := t.Computed(column); c != nil {
		return c.Text
	}
	return t.Columns[column].Name
}
