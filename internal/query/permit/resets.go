package permit

import (
	"github.com/levada-sync/levada/internal/row"
)

// A client that may delete a row and insert it again can put any column back to its default, whatever the lists of
// columns say. This file says where that would gain it something, so that a table's "write" rule does not grant it.

// HasOwnRule reports whether a verb has a condition of its own, and does not go by the table's "write" rule.
func (w *WriteRules) HasOwnRule(t *row.Table, verb Verb) bool {
	own := w.verbs[ruleName{t.ID, string(verb)}]
	return own.before != nil || verb == Insert && own.after != nil
}

// Resets returns the columns that a client may not insert, and could put back to their defaults to its gain: those that
// a rule reads, such as "suspended", and any in a table of users.
func (w *WriteRules) Resets(t *row.Table) (names []string) {
	for i, c := range t.Columns {
		guarded := c.Name != "" && !c.Generated && (w.Dependent(t, i) != "" || w.IsOfUsers(t))
		if guarded && w.Allows(t, Insert) && !w.Writable(t, Insert, i) {
			names = append(names, c.Name)
		}
	}
	return names
}

// ResetsUnknown reports whether clients may delete and insert the rows of a table that a broken rule reads, so that Resets
// may miss a column: after "suspended" is renamed, nobody can tell which column the rule was meant to read.
func (w *WriteRules) ResetsUnknown(t *row.Table) bool {
	return w.readByBroken[t.Name] && w.Allows(t, Insert) && w.Allows(t, Delete)
}

// TakesCascades reports whether a delete that only a "write" rule grants may cascade into a table. The table's own
// condition for deletes does not judge a cascade, so it cannot allow a reset by one.
func (w *WriteRules) TakesCascades(t *row.Table) bool {
	return w.Allows(t, Delete) && w.Resets(t) == nil
}

// IsOfUsers reports whether some rule compares the table's whole primary key with a claim. Each row then stands for a
// user, who would keep the row's identity and shed its "credits" or "failed_logins".
func (w *WriteRules) IsOfUsers(t *row.Table) bool { return w.userTables[t.ID] }
