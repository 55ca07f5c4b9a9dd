package write

import (
	"encoding/json"
	"math"
	"strconv"
	"strings"

	"github.com/levada-sync/levada/internal/query"
	"github.com/levada-sync/levada/internal/row"
	"github.com/levada-sync/levada/protocol"
)

// deleteBounds is what a delete may destroy when only the table's "write" rule grants it: nothing that the client could
// not write. A node's schema has neither the unsynced columns nor the unsynced tables, so Postgres's catalog is asked.
type deleteBounds struct {
	columns   int    // the most that the table may have, not counting generated ones
	deletable []byte // see deletableTables
}

const anyColumns = math.MaxInt16

// boundDelete gives a delete its bounds, or rejects it if the node can already tell that it would pass them.
func (p *policy) boundDelete(o *operation) *protocol.Error {
	if p.rules.Writes.HasOwnRule(o.table, query.Delete) {
		return nil
	}
	if names := p.rules.Writes.Resets(o.table); names != nil {
		return o.overreaches("deleting the row and inserting it again would reset its " + strings.Join(names, ", "))
	}
	o.bounds = &deleteBounds{columns: mostColumns(p.rules.Writes, o.table), deletable: p.deletable}
	return nil
}

// mostColumns returns how many columns a table may have in Postgres, so that a delete resets no unsynced one that matters.
func mostColumns(rules *query.WriteRules, t *row.Table) (most int) {
	if !rules.HoldsUsers(t) || !rules.Allows(t, query.Insert) {
		return anyColumns
	}
	for _, c := range t.Columns {
		if c.Name != "" && !c.Generated {
			most++
		}
	}
	return most
}

// deletableTables returns a JSON object with the mostColumns of each table into which a delete may cascade.
func deletableTables(schema *row.Schema, rules *query.Rules) []byte {
	tables := map[string]int{}
	for _, t := range schema.Tables[row.LedgerTable+1:] {
		if !t.Hidden && rules.Writes.TakesCascades(t) {
			tables[tableName(t)] = mostColumns(rules.Writes, t)
		}
	}
	text, _ := json.Marshal(tables) // cannot fail
	return text
}

func (o *operation) overreaches(how string) *protocol.Error {
	return rejectOp(o.number, protocol.Forbidden,
		"%s, which the write rule does not allow: say who may do that in rules.%s.delete", how, o.table.Name)
}

// withinBounds returns the SQL of the verdict on a delete that its rule allows.
func (b *opBuilder) withinBounds() string {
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
	return verdict + " WHEN EXISTS (WITH RECURSIVE reached (id) AS (SELECT " + table +
		" UNION SELECT tgconstrrelid FROM pg_catalog.pg_trigger JOIN reached ON tgrelid" + eq + "id" +
		" WHERE tgfoid" + eq + `'pg_catalog."RI_FKey_cascade_del"'::regproc)` +
		" SELECT FROM reached WHERE NOT EXISTS (SELECT FROM pg_catalog.json_each_text(" + b.arg(b.bounds.deletable) +
		") WHERE pg_catalog.to_regclass(key)::oid" + eq + "id AND " + columnsOf("id") + builtin("<=") + "value::int)) THEN " +
		b.refusal(b.overreaches("the delete cascades into a table from which clients may not delete, or would reset its columns")) +
		" ELSE " + sqlOK + " END"
}
