package pgsql

import (
	"fmt"
	"strings"

	"github.com/levada-sync/levada/lab/oracle/cases"
)

// mayRead returns the condition on which the user may read a family of the scope's row.
func (t *Translator) mayRead(s scope, family int) string {
	rule := t.FamilyRule(s.table.Name, family)
	if rule == nil || s.rule {
		return "true"
	}
	return t.cond(t.AsRule(rule), scope{s.table, s.alias, true})
}

// shownColumns returns an expression for what spellColumns writes.
func (t *Translator) shownColumns(q object, s scope) string {
	if q["select"] == nil && t.Families[s.table.Name] == nil {
		return "''"
	}
	stored := t.Table(s.table.Name).Columns
	all := make([]string, len(stored))
	for i, column := range stored {
		all[i] = column.Name
	}
	shown := cases.JoinMapped(t.ChosenColumns(q), func(column string) string {
		return fmt.Sprintf("CASE WHEN %s THEN %s END", t.mayRead(s, t.FamilyOf(s.table.Name, column)), quoteText(column))
	})
	return fmt.Sprintf("coalesce('{' || nullif(concat_ws(',', %s), %s) || '}', '')", shown, quoteText(strings.Join(all, ",")))
}
