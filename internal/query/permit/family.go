package permit

import (
	"errors"
	"fmt"
	"slices"

	"github.com/levada-sync/levada/internal/query"
	"github.com/levada-sync/levada/internal/row"
)

// A table that is divided into column families (row/family.go) is queried as if each family were a table of its own,
// with the same key and with its own read rule.
//
//   - A family that a query uses, because it tests, orders by, joins on or aggregates one of its columns, is joined as by
//     an inner join. The query has only the rows in which the user may read that family, so a hidden value can steer
//     no answer. The client is sent the family too, since it runs the query again.
//   - A family that a query only chooses is joined as by a left join. It becomes a relation from each row to itself,
//     under the family's rule. So gates, common views and personal parts serve it as they do any relation: a list of
//     people is kept once for all users, whoever may see whose salary.

// familyName names one family of one table.
type familyName struct {
	table  uint32
	family row.Families
}

// addFamilies reads [{"columns": [COLUMN], "read": COND}].
func (r *Rules) addFamilies(schema *row.Schema, t *row.Table, tree any) error {
	path := fmt.Sprintf("rules.%s.families", t.Name)
	list, ok := tree.([]any)
	if !ok || len(list) > row.MaxFamilies {
		return fmt.Errorf(`%s: give a list of at most %d, as in [{"columns": ["body"]}]`, path, row.MaxFamilies)
	}
	var taken []int
	for i, item := range list {
		fields, err := query.Object(item, path+": each", "columns", "read")
		if err != nil {
			return err
		}
		name := familyName{t.ID, row.BaseFamily << (i + 1)}
		columns, err := r.parseFamily(t, name.family, fields, &taken)
		if err != nil {
			return fmt.Errorf("%s: %w", path, err)
		}
		if _, guarded := fields["read"]; !guarded {
			continue
		}
		rule, err := r.parseRule(schema, t, path, fields["read"])
		if err != nil {
			return err
		}
		r.families[name], r.subqueries[t.ID] = rule, append(r.subqueries[t.ID], rule.Tables...)
		for _, column := range columns { // so that nobody overwrites what they cannot see, unless a list allows it
			r.Writes.noteDependency(path, t, column)
		}
	}
	for i, c := range t.Columns {
		if !c.Guarded && t.GuardedSources(i) != 0 && !slices.Contains(t.Key, i) {
			return fmt.Errorf(`%s: %s is computed from a column that a rule hides: put it in a family with a "read" rule, `+
				`which may be true`, path, c.Name)
		}
	}
	return nil
}

// parseFamily returns a family's columns, and adds them to those that are taken. It passes over a column that a migration
// has taken away, unless the family has a rule: the column may only have another name, under which all could read it.
func (r *Rules) parseFamily(t *row.Table, family row.Families, fields map[string]any, taken *[]int) (columns []int, _ error) {
	names, _ := fields["columns"].([]any)
	if len(names) == 0 {
		return nil, errors.New("each needs a list of columns")
	}
	guarded := fields["read"] != nil
	for _, name := range names {
		column, err := query.FindColumn(t, name, nil)
		switch {
		case err != nil && r.stored && !guarded:
			continue
		case err != nil:
			return nil, err
		case slices.Contains(t.Key, column):
			return nil, fmt.Errorf("%s is part of the key, which every family has", name)
		case slices.Contains(*taken, column):
			return nil, fmt.Errorf("%s is named twice", name)
		case r.stored && (t.FamilyOf(column) != family || t.Columns[column].Guarded != guarded):
			return nil, fmt.Errorf("the schema has %s in another family", name)
		}
		columns, *taken = append(columns, column), append(*taken, column)
	}
	return columns, nil
}

// ReadColumns returns the condition on which a user may read some columns of a row.
func (r *Rules) ReadColumns(t *row.Table, columns []int, claims query.Values) *query.Cond {
	var families row.Families
	for _, column := range columns {
		families |= t.FamilyOf(column)
	}
	return r.withFamilies(r.Read(t, claims), t, families, query.ForClaims(claims))
}

// ReadFamily returns the condition on which a user who may read a row may also read one of its columns.
func (r *Rules) ReadFamily(t *row.Table, column int, claims query.Values) *query.Cond {
	return r.withFamilies(query.Always, t, t.FamilyOf(column), query.ForClaims(claims))
}

// withFamilies adds to a condition that the user may read some families of the row.
func (r *Rules) withFamilies(c *query.Cond, t *row.Table, families row.Families, b *query.Binding) *query.Cond {
	for family := range (families & t.Guarded()).Each() {
		c = query.Combine(query.And, c, b.Rule(r.families[familyName{t.ID, family}]))
	}
	return c
}

// pieces returns the relations that send the pieces of a query's rows. A list that uses only the base family sends that
// piece itself. Here is what is known of those rows.
func (u *securer) pieces(q *query.Query, here *scope) (relations []query.Related) {
	wanted := q.Families | q.Chosen
	if q.Aggregate != nil || !wanted.Several() {
		return nil
	} else if !q.Families.Several() {
		wanted &^= row.BaseFamily
	}
	var on []query.Join
	for _, column := range slices.Sorted(slices.Values(q.Table.Key)) {
		on = append(on, query.Join{Child: column, Parent: column})
	}
	for family := range wanted.Each() {
		rule := u.rules.on(q.Table).withFamilies(query.Always, q.Table, family&^q.Families, u.claims)
		relations = append(relations, query.Related{Query: &query.Query{
			Table: q.Table, On: on, Where: here.simplify(rule), Order: q.Table.Indexes[0].Order, Limit: query.NoLimit, Families: family,
		}})
	}
	return relations
}
