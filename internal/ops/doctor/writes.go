package doctor

import (
	"slices"
	"strings"

	"github.com/levada-sync/levada/internal/pg/inspect"
	"github.com/levada-sync/levada/internal/query/permit"
	"github.com/levada-sync/levada/internal/row"
)

// checkWrites warns of write rules that probably allow more than their author meant. The rules must fit the schema.
func (d *doctor) checkWrites(e *inspect.Examination) {
	all, err := permit.ParseRules(e.Schema, d.config.Rules)
	if err != nil {
		return
	}
	rules := all.Writes
	for _, t := range e.Schema.Tables[row.LedgerTable+1:] {
		for _, verb := range []permit.Verb{permit.Insert, permit.Update} {
			if rules.Allows(t, verb) {
				d.checkColumns(rules, t, verb)
			}
		}
		if rules.Allows(t, permit.Delete) {
			d.checkDeletes(e, rules, t)
		}
	}
}

// columnsWhere joins the names of a table's columns that are outside its primary key and pass a test.
func columnsWhere(t *row.Table, test func(column int) bool) string {
	var names []string
	for i, column := range t.Columns {
		if !slices.Contains(t.Key, i) && test(i) {
			names = append(names, column.Name)
		}
	}
	return strings.Join(names, ", ")
}

func (d *doctor) checkColumns(rules *permit.WriteRules, t *row.Table, verb permit.Verb) {
	writable := func(column int) bool { return rules.Writable(t, verb, column) }
	if names := columnsWhere(t, writable); names != "" && rules.WritesAll(t, verb) {
		d.warn("a client that may %s a row of %s chooses its %s, and any column that you add later: "+
			"list those that it should in rules.%[2]s.%[1]s.columns", verb, t.Name, names)
	}
	for i, column := range t.Columns {
		namesRow := len(t.Key) == 1 && t.Key[0] == i
		if rule := rules.Dependent(t, i); rule != "" && writable(i) && !namesRow && !rules.Tests(t, verb, i) {
			d.warn(`%s depends on %s.%s, and a client that may %s the row can give it any value: `+
				`unless that is meant, test it in "after" of rules.%[2]s.%[4]s`, rule, t.Name, column.Name, verb)
		}
	}
}

// checkDeletes names what a delete destroys that its client could not write, whether or not the rules allow that.
func (d *doctor) checkDeletes(e *inspect.Examination, rules *permit.WriteRules, t *row.Table) {
	advice := map[bool]string{
		true:  ": unless that is meant, set rules.%[1]s.delete to false",
		false: ", so such deletes are rejected: set rules.%[1]s.delete to false, or to who may do that",
	}
	if reset := d.resets(rules, t); reset != "" {
		d.warn("deleting a row of %s and inserting it again resets its %s"+advice[rules.HasOwnRule(t, permit.Delete)], t.Name, reset)
	}
	for _, name := range e.Cascades[t.ID] {
		if child := e.Schema.Table(name); child == nil || !rules.Allows(child, permit.Delete) {
			d.warn("deleting a row of %s also deletes rows of %s, which clients may not delete themselves"+
				advice[rules.HasOwnRule(t, permit.Delete)], t.Name, name)
		} else if reset := d.resets(rules, child); reset != "" {
			d.warn("deleting a row of %s also deletes rows of %s, and inserting those again resets their %s"+
				advice[rules.HasOwnRule(t, permit.Delete)], t.Name, name, reset)
		}
	}
}

// resets names the columns that a client gains by resetting, if it can have a row deleted.
func (d *doctor) resets(rules *permit.WriteRules, t *row.Table) string {
	listed := d.config.Tables[t.Name]
	if rules.Resets(t) == nil && rules.IsOfUsers(t) && rules.Allows(t, permit.Insert) && (listed.Columns != nil || listed.Exclude != nil) {
		return "unsynced columns"
	}
	return strings.Join(rules.Resets(t), ", ")
}
