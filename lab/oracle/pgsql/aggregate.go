package pgsql

import (
	"fmt"

	"github.com/levada-sync/levada/lab/oracle/cases"
)

func (t *Translator) aggregate(q object, parent scope) string {
	rows, s := t.rows(q, parent)
	value := "count(*)"
	if words := cases.Items(q["aggregate"]); len(words) > 1 {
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
	text := func(of string) string { return "coalesce((" + of + ")::text, 'null')" }
	if q["group"] == nil {
		return fmt.Sprintf("(SELECT %s FROM (%s) %s)", text(value), rows, s.alias)
	}
	by := cases.JoinMapped(cases.Items(q["group"]), s.name)
	columns := cases.JoinMapped(cases.Items(q["group"]), func(name any) string { return text(s.name(name)) })
	return fmt.Sprintf("array_to_string(ARRAY(SELECT concat_ws(',', %s) || '=' || %s FROM (%s) %s GROUP BY %s ORDER BY %[5]s), ' ')",
		columns, text(value), rows, s.alias, by)
}
