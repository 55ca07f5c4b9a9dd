package reference

import (
	"slices"

	"github.com/levada-sync/levada/lab/oracle/cases"
)

// valueOf returns an aggregate of some rows as a value that can be compared.
func valueOf(t *cases.Table, aggregate []any, rows []*cases.Record) any {
	text := fold(t, aggregate, rows)
	if aggregate[0] == "min" || aggregate[0] == "max" {
		for _, r := range rows {
			if value := r.Values[aggregate[1].(string)]; value != nil && spell(value) == text {
				return value
			}
		}
	}
	if text == "null" {
		return nil
	}
	return text
}

// measures returns the totals by which a query orders or filters one of its rows.
func (r *Evaluator) measures(q object, of *cases.Record) object {
	values := object{}
	for name, total := range cases.Measures(q) {
		values[name] = valueOf(r.TableOf(total), cases.Items(total["aggregate"]), r.aggregated(total, of))
	}
	return values
}

func (r *Evaluator) passesHaving(q object, of *cases.Record) bool {
	return q["having"] == nil || r.eval(q["having"], &cases.Record{Table: r.MeasuresOf(q), Values: r.measures(q, of)}) == yes
}

// top returns the groups that an aggregate's answer has.
func (r *Evaluator) top(q object, groups []*cases.Record) []*cases.Record {
	top := r.Top(q)
	groups = slices.DeleteFunc(groups, func(group *cases.Record) bool {
		group.Table = r.Table(top["from"])
		return !r.matches(top, group)
	})
	slices.SortFunc(groups, func(a, b *cases.Record) int { return compareBy(r.Order(top), a.Values, b.Values) })
	if limit := cases.Limit(top); limit >= 0 {
		return groups[:min(limit, len(groups))]
	}
	return groups
}

// IsMeasured reports whether a query or any of its relations is ordered or filtered by a total.
func IsMeasured(q object) bool {
	related := cases.Fields(q["related"])
	return len(cases.Measures(q)) > 0 || q["top"] != nil ||
		slices.ContainsFunc(cases.Names(related), func(name string) bool { return IsMeasured(cases.Fields(related[name])) })
}
