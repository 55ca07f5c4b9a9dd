package pgsql

import (
	"fmt"
	"strings"

	"github.com/levada-sync/levada/lab/oracle/cases"
)

// totals returns a statement for an aggregate's groups, whose last column is named after the function.
func (t *Translator) totals(q object, parent scope) string {
	rows, s := t.rows(q, parent)
	words, value := cases.Items(q["aggregate"]), "count(*)"
	if len(words) > 1 {
		average := "(sum(%[1]s)::float8 / count(%[1]s))::text::numeric"
		if name := s.table.Column(words[1]).Type; name == "int8" || name == "numeric" {
			average = "trim_scale(avg(%[1]s))"
		}
		value = fmt.Sprintf(map[any]string{
			"sum": "trim_scale(sum(%[1]s)::numeric)",
			"avg": average,
			"min": "min(%[1]s)", "max": "max(%[1]s)",
		}[words[0]], s.name(words[1]))
	}
	if value += " AS " + quoteName(words[0].(string)); q["group"] == nil {
		return fmt.Sprintf("SELECT %s FROM (%s) %s", value, rows, s.alias)
	}
	return fmt.Sprintf("SELECT %s, %s FROM (%s) %s GROUP BY %[1]s", cases.JoinMapped(cases.Items(q["group"]), s.name), value, rows, s.alias)
}

func (t *Translator) aggregate(q object, parent scope) string {
	text := func(of string) string { return "coalesce((" + of + ")::text, 'null')" }
	if q["group"] == nil {
		return text(t.totals(q, parent))
	}
	top := t.Top(q)
	s := t.newScope(t.Table(top["from"]))
	columns := cases.JoinMapped(cases.Items(q["group"]), func(name any) string { return text(s.name(name)) })
	return fmt.Sprintf("array_to_string(ARRAY(SELECT concat_ws(',', %s) || '=' || %s FROM (%s) %s WHERE %s AND %s ORDER BY %s LIMIT nullif(%d, -1)), ' ')",
		columns, text(s.name(cases.Items(q["aggregate"])[0])), t.totals(q, parent), s.alias,
		t.cond(cases.Where(top), s), t.cursor(top, s), t.orderBy(top, s), cases.Limit(top))
}

func (t *Translator) newScope(of *cases.Table) scope {
	t.aliases++
	return scope{table: of, alias: fmt.Sprint("r", t.aliases)}
}

// having returns the tests of the totals of a query's row.
func (t *Translator) having(q object, of scope) string {
	if q["having"] == nil {
		return "true"
	}
	s := t.newScope(t.MeasuresOf(q))
	var values []string
	for _, column := range s.table.Columns {
		values = append(values, t.sorted(q, of, column.Name)+" AS "+quoteName(column.Name))
	}
	return fmt.Sprintf("EXISTS (SELECT FROM (SELECT %s) %s WHERE %s)", strings.Join(values, ", "), s.alias, t.cond(q["having"], s))
}
