package sqlgen

import (
	"encoding/json"
	"maps"
	"math"
	"strconv"
	"strings"

	"github.com/levada-sync/levada/internal/query/permit"
	"github.com/levada-sync/levada/internal/row"
	"github.com/levada-sync/levada/protocol"
)

// deleteBounds is what a delete may destroy when only the table's "write" rule grants it: nothing that the client could
// not write. A node's schema has neither the unsynced columns nor the unsynced tables, so Postgres's catalog is asked.
type deleteBounds struct {
	columns int // the most that the table may have, not counting generated ones
	cascades
}

// cascades is where a delete may cascade. Each field is a JSON object with the mostColumns of some tables.
type cascades struct {
	deletable []byte // a cascade into any other table is refused
	closed    []byte // those among them into which a cascade waits for a later schema; nil if there are none
}

// VerdictClosed makes a delete wait, since it cascades into one of cascades.closed.
const VerdictClosed = "closed"

const anyColumns = math.MaxInt16

// boundDelete gives a delete its bounds, or rejects it if the node can already tell that it would pass them.
func (p *Policy) boundDelete(o *operation) *protocol.Error {
	if p.rules.Writes.HasOwnRule(o.table, permit.Delete) {
		return nil
	}
	if names := p.rules.Writes.Resets(o.table); names != nil {
		return o.overreaches("deleting the row and inserting it again would reset its " + strings.Join(names, ", "))
	}
	o.bounds = &deleteBounds{columns: mostColumns(p.rules.Writes, o.table), cascades: p.cascades}
	return nil
}

// mostColumns returns how many columns a table may have in Postgres, so that a delete resets no unsynced one that matters.
func mostColumns(rules *permit.WriteRules, t *row.Table) (most int) {
	if !rules.IsOfUsers(t) || !rules.Allows(t, permit.Insert) {
		return anyColumns
	}
	for _, c := range t.Columns {
		if c.Name != "" && !c.Generated {
			most++
		}
	}
	return most
}

// cascadesOf goes by the table that each name stands for, which during a backfill is the hidden one.
func cascadesOf(schema *row.Schema, rules *permit.WriteRules) (c cascades) {
	deletable, closed := map[string]int{}, map[string]int{}
	for _, t := range schema.Tables[row.LedgerTable+1:] {
		switch {
		case schema.Table(t.Name) != t:
		case rules.Migrating(t) != nil, rules.ResetsUnknown(t): // the table's own delete rule does not judge a cascade
			closed[tableName(t)] = anyColumns
		case rules.TakesCascades(t):
			deletable[tableName(t)] = mostColumns(rules, t)
		}
	}
	for name, absence := range schema.Lacks {
		if absence.Passing && schema.Table(name) == nil {
			closed[tableName(&row.Table{Name: name})] = anyColumns
		}
	}
	maps.Copy(deletable, closed)
	c.deletable, _ = json.Marshal(deletable) // cannot fail
	if len(closed) > 0 {
		c.closed, _ = json.Marshal(closed)
	}
	return c
}

func (o *operation) overreaches(how string) *protocol.Error {
	return RejectOp(o.number, protocol.Forbidden,
		"%s, which the write rule does not allow: say who may do that in rules.%s.delete", how, o.table.Name)
}

// withinBounds returns the SQL of the verdict on a delete that its rule allows.
func (b *changeBuilder) withinBounds() string {
	if b.bounds == nil {
		return sqlOK
	}
	table := b.arg([]byte(b.name)) + "::text::regclass::oid"
	columnsOf := func(table string) string {
		return "(SELECT pg_catalog.count(attnum) FROM pg_catalog.pg_attribute WHERE attrelid" + eq + table +
			" AND attnum" + builtin(">") + "0 AND NOT attisdropped AND attgenerated" + eq + "'')"
	}
	verdict := "CASE"
	if b.bounds.columns != anyColumns {
		verdict += " WHEN " + columnsOf(table) + builtin(">") + strconv.Itoa(b.bounds.columns) + " THEN " +
			b.refusal(b.overreaches("deleting the row and inserting it again would reset its unsynced columns"))
	}
	whenReached := " WHEN EXISTS (WITH RECURSIVE reached (id) AS (SELECT " + table +
		" UNION SELECT tgconstrrelid FROM pg_catalog.pg_trigger JOIN reached ON tgrelid" + eq + "id" +
		" WHERE tgfoid" + eq + `'pg_catalog."RI_FKey_cascade_del"'::regproc) SELECT FROM reached WHERE `
	among := func(tables []byte) string {
		return "EXISTS (SELECT FROM pg_catalog.json_each_text(" + b.arg(tables) +
			") WHERE pg_catalog.to_regclass(key)::oid" + eq + "id AND " + columnsOf("id") + builtin("<=") + "value::int)"
	}
	verdict += whenReached + "NOT " + among(b.bounds.deletable) + ") THEN " +
		b.refusal(b.overreaches("the delete cascades into a table from which clients may not delete, or would reset its columns"))
	if b.bounds.closed != nil {
		verdict += whenReached + among(b.bounds.closed) + ") THEN '" + VerdictClosed + "'"
	}
	return verdict + " ELSE " + sqlOK + " END"
}
