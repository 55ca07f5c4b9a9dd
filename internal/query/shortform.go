package query

import (
	"regexp"
	"slices"
	"strings"

	"github.com/levada-sync/levada/internal/row"
)

// This file says what a table's single "write" rule grants. That rule names who may write, and not what, so it grants
// only a row's plain content. A list of columns, or a verb's own rule, replaces these defaults.

// writableUnlisted is Writable for a verb that has no list of columns.
//
// An update may change no column that a rule or a key depends on. An insert may set no column that a rule depends on, or
// a user could delete a row and insert it again with "is_admin" set. It may set those that its own condition tests,
// such as the owner, and a primary key of one column, which only names the row.
func (w *WriteRules) writableUnlisted(t *row.Table, verb Verb, column int) bool {
	c, inKey := &t.Columns[column], slices.Contains(t.Key, column)
	guarded := w.Dependent(t, column) != "" || !inKey && w.confersStanding(t, c)
	if verb == Update {
		return !guarded && !c.Keyed && !c.Serial && !hasWord(c.Name, referenceWords)
	}
	return !guarded || inKey && len(t.Key) == 1 || w.Tests(t, verb, column)
}

// confersStanding reports whether a column probably says what its user may do, although only the app's backend reads it.
// Such are "role" in any table, and "credits" in a table in which a rule looks the user up.
func (w *WriteRules) confersStanding(t *row.Table, c *row.Column) bool {
	return w.userTables[t.ID] || hasWord(c.Name, privilegeWords)
}

// noteUserTable records a subquery's table if its condition compares a claim with a column of the primary key. Each row
// of such a table is a user, or a user's membership.
func (w *WriteRules) noteUserTable(t *row.Table, c *condTemplate) {
	for _, part := range c.parts {
		w.noteUserTable(t, part)
	}
	isClaim := func(v operand) bool { return v.source == fromClaim }
	if c.query == nil && c.table == t && slices.Contains(t.Key, c.column) && slices.ContainsFunc(c.operands, isClaim) {
		w.userTables[t.ID] = true
	}
}

// Many schemas have references with no foreign key, and privileges that no rule reads. Only their names give them away.
// A wrong guess costs the developer one entry in a list, which the rejection names.
var (
	referenceWords = []string{"id", "ids", "uuid", "by", "author", "owner", "creator", "created", "inserted"}
	privilegeWords = []string{"admin", "superadmin", "superuser", "staff", "role", "roles", "permission", "permissions"}

	wordOfName = regexp.MustCompile(`[A-Z]?[a-z]+|[A-Z]+`)
)

// hasWord reports whether a name such as "creator_id" or "creatorId" has one of some words.
func hasWord(name string, words []string) bool {
	return slices.ContainsFunc(wordOfName.FindAllString(name, -1), func(word string) bool {
		return slices.Contains(words, strings.ToLower(word))
	})
}

// HasOwnRule reports whether a verb has a condition of its own, and does not go by the table's "write" rule.
func (w *WriteRules) HasOwnRule(t *row.Table, verb Verb) bool {
	own := w.verbs[ruleName{t.ID, string(verb)}]
	return own.before != nil || verb == Insert && own.after != nil
}

// MayReset reports whether the configuration has allowed for a row that is deleted and inserted again with its defaults:
// it has a rule for deletes, or lists what an insert sets.
func (w *WriteRules) MayReset(t *row.Table) bool {
	return w.HasOwnRule(t, Delete) || w.HasList(t, Insert)
}

// Resets returns the guarded columns that a client could put back to their defaults, by deleting a row and inserting it
// again.
func (w *WriteRules) Resets(t *row.Table) (names []string) {
	for i := range t.Columns {
		c := &t.Columns[i]
		guarded := w.Dependent(t, i) != "" || w.confersStanding(t, c)
		if guarded && !c.Generated && !slices.Contains(t.Key, i) && w.Allows(t, Insert) && !w.Writable(t, Insert, i) {
			names = append(names, c.Name)
		}
	}
	return names
}
