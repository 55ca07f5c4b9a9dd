package translate

import (
	"fmt"
	"slices"
	"strings"

	"github.com/levada-sync/levada/lab/check/pgdata"
)

// This file is "Assertions" of protocol/README.md, as SQL.

// Asserted returns the lists of a query that are asserted.
func (q *Query) Asserted() (lists []*Query) {
	if q.Assert {
		lists = append(lists, q)
	}
	for _, name := range q.RelatedNames() {
		lists = append(lists, q.Related[name].Asserted()...)
	}
	return lists
}

// KeyColumns returns the names of a table's key.
func KeyColumns(t *pgdata.Table) (names []string) {
	for _, position := range t.Key {
		names = append(names, t.Columns[position].Name)
	}
	return names
}

// assertions returns an array with a Total for each row of a window, whose group is that row's key.
func (x *Translation) assertions(q *Query, window string) string {
	s := x.rows(q, false)
	var key []string
	for _, name := range KeyColumns(s.Table) {
		key = append(key, "format('%s', "+x.Operand(s, name).plain+")")
	}
	return fmt.Sprintf("ARRAY(SELECT json_build_object('group', ARRAY[%s], 'rows', '1', 'values', '0') FROM %s %s)",
		strings.Join(key, ", "), window, s.Alias)
}

// leads says that a junction's row is one of those that an asserted many-to-many relation with a limit needs.
func (x *Translation) leads(junction *Query, link, parent Source) string {
	target := junction.Related[""]
	first := func(of Source) (Source, string) {
		far, s := x.rows(target, false), x.rows(target, false)
		return s, fmt.Sprintf("(SELECT * FROM %s WHERE %s %s LIMIT 1) %s",
			x.From(far), x.matching(target, far, of), orderBy(x.order(target, far)), s.Alias)
	}
	other, listed := x.Source(junction.From, false), x.rows(target, false)
	own, ownFrom := first(link)
	others, othersFrom := first(other)
	return fmt.Sprintf("(SELECT %s FROM %s) IN (SELECT %s FROM (SELECT DISTINCT ON (%s) %s.* FROM %s, LATERAL %s WHERE %s) %s %s LIMIT %d)",
		own.Tag(), ownFrom, listed.Tag(), others.Tag(), others.Alias, x.From(other), othersFrom, x.joined(junction, other, parent),
		listed.Alias, orderBy(x.order(target, listed)), *target.Limit)
}

// Denials returns a statement for the tags of the replica's rows that pass a list's filter there, but that fail it in Postgres or
// have another place in its order. Only the assertion keeps them out of the answer.
func (x *Translation) Denials(q *Query) string {
	kept, real := x.rows(q, false), x.rows(q, false)
	x.OnReplica = true
	from, seems, place := x.From(kept), x.Condition(q.filter(), kept), x.order(q, kept)
	x.OnReplica = false
	var sameKey []string
	for i, term := range x.order(q, real) {
		if _, _, isRelated := q.relatedSort(term.Name); isRelated {
			sameKey = append(sameKey, "num_nulls("+term.plain+", "+place[i].plain+") <> 1") // a row that the replica has is right
		}
	}
	for _, name := range KeyColumns(real.Table) {
		sameKey = append(sameKey, x.Operand(real, name).plain+" = "+x.Operand(kept, name).plain)
	}
	return fmt.Sprintf("SELECT %s FROM %s WHERE %s AND NOT EXISTS (SELECT FROM %s WHERE %s AND %s)",
		kept.Tag(), from, seems, x.From(real), strings.Join(sameKey, " AND "), x.Condition(q.filter(), real))
}

// undenied says that a row is none of those that Denied has for its list.
func (x *Translation) undenied(q *Query, s Source) string {
	if len(x.Denied[q]) == 0 {
		return "true"
	}
	x.Arguments.Values = append(x.Arguments.Values, slices.Clone(x.Denied[q]))
	return fmt.Sprintf("%s <> ALL ($%d::text[])", s.Tag(), len(x.Arguments.Values))
}

// withoutAsserts takes the field out of a query's JSON and out of its relations.
func withoutAsserts(tree any) any {
	fields, _ := tree.(map[string]any)
	delete(fields, "assert")
	related, _ := fields["related"].(map[string]any)
	for _, child := range related {
		withoutAsserts(child)
	}
	return tree
}
