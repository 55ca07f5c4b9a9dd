package permit

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"slices"

	"github.com/levada-sync/levada/internal/query"
	"github.com/levada-sync/levada/internal/row"
)

// WriteRules says who may insert, update and delete in each table, and which columns they may set. What has no rule is
// denied. It also knows which columns any rule reads, since a delete must not reset those. Once its Rules have been
// parsed it never changes, so any goroutine may use it.
type WriteRules struct {
	short      map[uint32]*query.Rule // each table's single "write" rule
	verbs      map[ruleName]verbRule
	dependents map[columnName]string // for each column that a rule reads, the path of one such rule
	userTables map[uint32]bool       // see IsOfUsers

	broken       brokenRules
	readByBroken map[string]bool // the tables that a broken rule may have been meant to read
}

func newWriteRules(broken brokenRules) *WriteRules {
	return &WriteRules{
		short: map[uint32]*query.Rule{}, verbs: map[ruleName]verbRule{}, dependents: map[columnName]string{},
		userTables: map[uint32]bool{}, broken: broken, readByBroken: map[string]bool{},
	}
}

// Verb is a way to change a row, named as in the configuration. An upsert is an Update or an Insert.
type Verb string

// The verbs.
const (
	Insert Verb = "insert"
	Update Verb = "update"
	Delete Verb = "delete"
)

var verbs = []Verb{Insert, Update, Delete}

// verbFields lists what the long form of each verb's rule may have.
var verbFields = map[Verb][]string{
	Insert: {"after", "columns"}, Update: {"before", "after", "columns"}, Delete: {"before"},
}

// verbRule is what the configuration says of one verb on one table.
type verbRule struct {
	before, after *query.Rule  // nil where the table's "write" rule stands in
	columns       map[int]bool // those that are listed; nil if there is no list
	all           bool         // "columns": "all" stands in place of a list
}

// Permission is what one user may do to a table with one verb. An insert has no row before, and a delete none after.
type Permission struct{ Before, After *query.Cond }

// Permission returns the conditions that a row must meet for a user to change it.
func (w *WriteRules) Permission(t *row.Table, verb Verb, claims query.Values) Permission {
	before, after := w.conditions(t, verb)
	b := query.ForClaims(claims)
	p := Permission{Before: b.Rule(before)}
	if p.After = p.Before; after != before {
		p.After = b.Rule(after)
	}
	return p
}

// conditions returns a verb's conditions, or nil if the verb is denied. A verb with one condition has it as both.
func (w *WriteRules) conditions(t *row.Table, verb Verb) (before, after *query.Rule) {
	if w.broken[ruleName{t.ID, string(verb)}] {
		return nil, nil
	}
	own := w.verbs[ruleName{t.ID, string(verb)}]
	before = cmp.Or(own.before, w.short[t.ID])
	after = cmp.Or(own.after, before)
	if verb == Insert {
		before = after
	}
	return before, after
}

// Allows reports whether the rules let any user at all use the verb on the table.
func (w *WriteRules) Allows(t *row.Table, verb Verb) bool {
	before, after := w.conditions(t, verb)
	return !before.IsFalse() && !after.IsFalse()
}

// WritesAll reports whether the configuration lets the verb write every column, also one that is added later.
func (w *WriteRules) WritesAll(t *row.Table, verb Verb) bool {
	return w.verbs[ruleName{t.ID, string(verb)}].all
}

// Lists reports whether the configuration names a column among those that the verb may write.
func (w *WriteRules) Lists(t *row.Table, verb Verb, column int) bool {
	return w.verbs[ruleName{t.ID, string(verb)}].columns[column]
}

// Writable reports whether a client may set a column in an insert, or change it in an update.
func (w *WriteRules) Writable(t *row.Table, verb Verb, column int) bool {
	switch {
	case t.Columns[column].ReadOnly():
		return false
	case slices.Contains(t.Key, column):
		return verb == Insert
	}
	return w.WritesAll(t, verb) || w.Lists(t, verb, column)
}

// columnName names a column of any table of the schema.
type columnName struct {
	table  uint32
	column int
}

// Dependent returns the path of a rule that reads the column, such as "rules.salary.read", or "" if none does.
func (w *WriteRules) Dependent(t *row.Table, column int) string {
	return w.dependents[columnName{t.ID, column}]
}

// Tests reports whether a verb's condition on the new row reads that row's column, and so has a say in its value.
func (w *WriteRules) Tests(t *row.Table, verb Verb, column int) bool {
	_, after := w.conditions(t, verb)
	return after != nil && slices.Contains(after.Own, column)
}

// noteDependencies records every column that a rule reads, of its own table and in its subqueries.
func (w *WriteRules) noteDependencies(path string, t *row.Table, rule *query.Rule) {
	for _, column := range rule.Own {
		w.noteDependency(path, t, column)
	}
	for _, column := range rule.Lookups {
		w.noteDependency(path, column.Table, column.Number)
	}
	for _, users := range rule.UserTables {
		w.userTables[users.ID] = true
	}
}

func (w *WriteRules) noteDependency(path string, t *row.Table, column int) {
	for i, c := range t.Columns { // whoever writes what a generated column is computed from writes that too
		if name := (columnName{t.ID, i}); i == column || slices.Contains(t.Columns[column].Sources, c.Name) {
			w.dependents[name] = cmp.Or(w.dependents[name], path)
		}
	}
}

// addVerb reads COND, or {"before": COND, "after": COND, "columns": [COLUMN] or "all"} with the fields that suit the
// verb.
func (r *Rules) addVerb(schema *row.Schema, t *row.Table, verb Verb, tree any) (err error) {
	path := fmt.Sprintf("rules.%s.%s", t.Name, verb)
	fields, _ := tree.(map[string]any)
	if !slices.ContainsFunc(verbFields[Update], func(name string) bool { return fields[name] != nil }) {
		fields = map[string]any{verbFields[verb][0]: tree}
	} else if _, err := query.Object(tree, path+": it", verbFields[verb]...); err != nil {
		return err
	}
	var rule verbRule
	for _, name := range slices.Sorted(maps.Keys(fields)) {
		switch name {
		case "before":
			rule.before, err = r.parseRule(schema, t, path, fields[name])
		case "after":
			rule.after, err = r.parseRule(schema, t, path, fields[name])
		case "columns":
			if rule.all = fields[name] == "all"; !rule.all {
				rule.columns, err = r.parseColumns(t, path+".columns", fields[name])
			}
		}
		if err != nil {
			return err
		}
	}
	r.Writes.verbs[ruleName{t.ID, string(verb)}] = rule
	return nil
}

// parseColumns passes over a listed column that a migration has taken away, since the others are no less safe to write.
// One that has only been renamed stays listed, or its writes would be rejected until the next apply.
func (r *Rules) parseColumns(t *row.Table, path string, tree any) (map[int]bool, error) {
	names, ok := tree.([]any)
	if !ok {
		return nil, errors.New(path + `: give a list of columns, or "all"`)
	}
	columns := map[int]bool{}
	for _, name := range names {
		column, err := query.FindColumn(t, name, nil)
		if err != nil && !r.stored {
			return nil, fmt.Errorf("%s: %w", path, err)
		} else if former, _ := name.(string); err != nil {
			column = t.ColumnCalled(former)
		}
		if column >= 0 && r.stored && t.Columns[column].Borrowed {
			return nil, fmt.Errorf("%s: %w", path, errReplaced(t, column)) // under its former name, it may have been protected
		} else if column >= 0 {
			columns[column] = true
		}
	}
	return columns, nil
}

// checkVerb refuses a verb that has columns or an "after" but could never be used, which must be a mistake. It also
// refuses one that says who may write but not what, since nobody but the app knows which of its columns are harmless.
func (w *WriteRules) checkVerb(t *row.Table, verb Verb) error {
	own, given := w.verbs[ruleName{t.ID, string(verb)}]
	if before, _ := w.conditions(t, verb); given && before == nil {
		return fmt.Errorf(`rules.%s.%s: say who may do it, in %q or in the table's "write" rule`,
			t.Name, verb, verbFields[verb][0])
	}
	if verb != Delete && w.Allows(t, verb) && own.columns == nil && !own.all {
		return fmt.Errorf(`rules.%s.%s: say which columns a client may set besides the primary key, as in `+
			`%[2]q: {"columns": [...]}; give "all" in place of the list to allow every column, or say %[2]q: false`,
			t.Name, verb)
	}
	return nil
}

// Migrating returns an error that wraps row.ErrMigrating if a migration has broken a rule that writes to the table
// depend on. That is one of its own write rules, its read rule, which says what a write may find and compare, or any rule
// that reads the table while a delete must reset nothing that a rule reads.
func (w *WriteRules) Migrating(t *row.Table) error {
	err := cmp.Or(w.broken.check(t, "write"), w.broken.check(t, "read"))
	for _, verb := range verbs {
		err = cmp.Or(err, w.broken.check(t, string(verb)))
	}
	if w.ResetsUnknown(t) && !w.HasOwnRule(t, Delete) {
		err = cmp.Or(err, fmt.Errorf("%s is closed %w: a rule that reads it does not fit the schema since a migration",
			t.Name, row.ErrMigrating))
	}
	return err
}

// noteBroken records the tables that the subqueries of a broken rule name, going by its JSON alone.
func (w *WriteRules) noteBroken(tree any) {
	switch tree := tree.(type) {
	case []any:
		for _, item := range tree {
			w.noteBroken(item)
		}
	case map[string]any:
		if name, ok := tree["from"].(string); ok {
			w.readByBroken[name] = true
		}
		for _, field := range tree {
			w.noteBroken(field)
		}
	}
}
