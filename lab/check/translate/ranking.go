package translate

import (
	"fmt"
	"maps"
	"slices"
	"strings"
)

// relatedSort splits a name in a query's order, if that is RELATION.COLUMN.
func (q *Query) relatedSort(name string) (relation, column string, ok bool) {
	relation, column, ok = strings.Cut(name, ".")
	return relation, column, ok && q.Related[relation] != nil
}

// lookups returns, by the name of each relation in the order, the subquery through which the order reads it.
func (q *Query) lookups() map[string]*Query {
	all := map[string]*Query{}
	for _, term := range q.Order {
		if name, column, ok := q.relatedSort(term[0]); ok && q.measure(term[0]) == nil {
			if all[name] == nil {
				all[name] = &Query{From: q.Related[name].From, On: q.Related[name].On}
			}
			all[name].Order = append(all[name].Order, []string{column, "asc"})
		}
	}
	return all
}

// sortOperand is Operand for a name in a query's order.
func (x *Translation) sortOperand(q *Query, s Source, name string) operand {
	relation, column, ok := q.relatedSort(name)
	if !ok {
		return x.Operand(s, name)
	} else if total := q.measure(name); total != nil {
		return x.measureOperand(total, s, name)
	}
	lookup := q.lookups()[relation]
	far := x.Source(lookup.From, false)
	o := x.Operand(far, column).from(fmt.Sprintf(" FROM %s WHERE %s", x.From(far), x.matching(lookup, far, s)))
	o.Name = name
	return o
}

// from makes a subquery of an operand, with the rest of a statement.
func (o operand) from(rest string) operand {
	o.Column, o.plain, o.ordered = new(*o.Column), "(SELECT "+o.plain+rest+")", "((SELECT "+o.ordered+rest+")"+collationOf(o)+")"
	o.NotNull = false
	return o
}

// collationOf restates a collation, which is only implicit outside the subquery that has named it.
func collationOf(o operand) string {
	if o.Type.Kind == "text" {
		return o.Type.CollateClause()
	}
	return ""
}

// rankEvidence is what a result row needs for its place: the row of each relation in the order, if it has one.
func (x *Translation) rankEvidence(q *Query, s Source) string {
	evidence, lookups := noEvidence, q.lookups()
	for _, name := range slices.Sorted(maps.Keys(lookups)) {
		evidence += " || " + x.evidence(&condition{form: formExists, query: lookups[name]}, s, true)
	}
	return evidence
}
