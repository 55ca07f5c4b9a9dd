package permit

import (
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"slices"

	"github.com/levada-sync/levada/internal/query"
	"github.com/levada-sync/levada/internal/row"
)

type ruleName struct {
	table uint32
	kind  string
}

// RulesOf returns a schema's own rules, and what is wrong with those that a migration has left behind. Such a rule
// denies. Its table's queries are refused too, since under a negation no rows would be a wrong answer.
func RulesOf(schema *row.Schema) (*Rules, error) {
	r, problems := storedRules(schema)
	return r, errors.Join(problems...)
}

func storedRules(schema *row.Schema) (_ *Rules, problems []error) {
	r, texts := newStoredRules(schema), newRuleTexts(schema.Rules)
	for _, name := range slices.Sorted(maps.Keys(texts.byTable())) {
		if t := schema.Table(name); t != nil {
			problems = append(problems, r.addStored(schema, t, texts.of(name))...)
		}
	}
	if err := r.addStoredSession(schema, texts); err != nil {
		problems = append(problems, err)
	}
	return r, problems
}

func newStoredRules(schema *row.Schema) *Rules {
	r, _ := ParseRules(schema, nil)
	r.stored = true
	return r
}

// addStored adds a table's rules, by their kind.
func (r *Rules) addStored(schema *row.Schema, t *row.Table, kinds map[string]json.RawMessage) (problems []error) {
	delete(kinds, "session") // which is no rule of this table alone
	for _, kind := range slices.Sorted(maps.Keys(kinds)) {
		tree, err := query.Decode(kinds[kind])
		if err == nil {
			err = r.add(schema, t, kind, tree)
		}
		if err != nil && (kind == "secret" || kind == "families") { // the column may only have another name
			kind = "read"
		}
		if err != nil {
			r.broken[ruleName{t.ID, kind}], problems = true, append(problems, err)
			r.Writes.readByBroken[t.Name] = true
			r.Writes.noteBroken(tree)
		}
	}
	for _, verb := range verbs { // an older release stored rules with no list of columns
		if err := r.Writes.checkVerb(t, verb); err != nil && r.Writes.Allows(t, verb) {
			r.broken[ruleName{t.ID, string(verb)}], problems = true, append(problems, err)
		}
	}
	if r.broken.check(t, "read") != nil {
		delete(r.read, t.ID)
	}
	return problems
}

// checkUnreplaced fails if a stored rule reads a column that has only taken the name of the one that it was written for.
func checkUnreplaced(t *row.Table, rule *query.Rule) error {
	read := slices.Clone(rule.Lookups)
	for _, column := range rule.Own {
		read = append(read, query.Column{Table: t, Number: column})
	}
	for _, c := range read {
		for _, column := range c.Table.Stored(c.Number) {
			if c.Table.Columns[column].Replaced {
				return errReplaced(c.Table, column)
			}
		}
	}
	return nil
}

func errReplaced(t *row.Table, column int) error {
	return fmt.Errorf("a migration has replaced %s.%s since the last levada apply", t.Name, t.Columns[column].Name)
}

// brokenRules is the stored rules that do not fit the schema since a migration.
type brokenRules map[ruleName]bool

// check returns an error that wraps row.ErrMigrating if a table's rule, such as "read", does not fit the schema,
// or the table is closed. It is for clients, so it does not quote the rule.
func (b brokenRules) check(t *row.Table, kind string) error {
	if t.Closed {
		return fmt.Errorf("%s is closed %w: %s", t.Name, row.ErrMigrating, row.WhyClosed)
	}
	if !b[ruleName{t.ID, kind}] {
		return nil
	}
	return fmt.Errorf("%s is closed %w: its %s rule does not fit the schema since a migration",
		t.Name, row.ErrMigrating, kind)
}
