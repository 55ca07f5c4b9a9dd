package explain

import (
	"fmt"
	"strings"

	"github.com/levada-sync/levada/internal/query"
	"github.com/levada-sync/levada/internal/row"
)

const listedValues = 5

// words writes the parts of a plan much as SQL would. Without args, each value is a question mark.
type words struct{ args row.Row }

// Shape names the queries of a plan in one line. It has none of their values, so it shows nobody's data.
func Shape(plan *query.Plan) string {
	root := plan.Roots[0]
	text := words{}.operator(root)
	if root.Hidden {
		return "gate: " + text
	}
	if root.Limit != query.NoLimit {
		text += fmt.Sprintf(" order by %s limit %d", sorts(root.Table, root.Sorting()), root.Limit)
	}
	return text + related(root)
}

func related(op *query.Operator) string {
	var names []string
	for _, child := range op.Children[op.FirstRelated:] {
		names = append(names, child.Table.Name+related(child))
	}
	if names == nil {
		return ""
	}
	return " with (" + strings.Join(names, ", ") + ")"
}

func (w words) operator(op *query.Operator) string {
	conds := op.Conjuncts()
	if len(conds) == 0 {
		return op.Table.Name
	}
	return op.Table.Name + " where " + w.join(op.Table, conds, " and ")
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
	query.Exists: "exists", query.NotExists: "not exists",
}

func (w words) cond(t *row.Table, c *query.Cond) string {
	switch c.Op {
	case query.True, query.False:
		return fmt.Sprint(c.Op == query.True)
	case query.And:
		return w.join(t, c.Parts, " and ")
	case query.Or:
		return w.join(t, c.Parts, " or ")
	case query.Exists, query.NotExists:
		text := c.Query.Table.Name
		if c.Query.Where.Op != query.True {
			text += " where " + w.cond(c.Query.Table, c.Query.Where)
		}
		return fmt.Sprintf("%s (%s)", operators[c.Op], text)
	case query.After:
		return "after the cursor"
	}
	test := t.Columns[c.Column].Name + " " + operators[c.Op]
	switch c.Op {
	case query.IsNull, query.NotNull:
		return test
	case query.In, query.NotIn:
		return test + " (" + w.values(t, c) + ")"
	}
	return test + " " + w.values(t, c)
}

func (w words) values(t *row.Table, c *query.Cond) string {
	if w.args == nil {
		return "?"
	}
	args := new(row.Split)
	args.Reset(w.args)
	var texts []string
	for rest := c.Args(args); len(rest) > 0; {
		var value row.Cell
		value, rest = rest.Next()
		texts = append(texts, string(t.Type(c.Column).AppendJSON(nil, value)))
	}
	if len(texts) > listedValues {
		texts = append(texts[:listedValues], fmt.Sprintf("and %d more", len(texts)-listedValues))
	}
	return strings.Join(texts, ", ")
}

func sorts(t *row.Table, order []row.Sort) string {
	var names []string
	for _, s := range query.Untied(t, order) {
		names = append(names, t.Columns[s.Column].Name)
		if s.Desc {
			names[len(names)-1] += " desc"
		}
	}
	return strings.Join(names, ", ")
}
