package write

import (
	"strconv"
	"strings"

	"github.com/levada-sync/levada/internal/query"
	"github.com/levada-sync/levada/internal/row"
	"github.com/levada-sync/levada/protocol"
)

// deleteBounds is what a delete may destroy when only the table's "write" rule grants it: nothing that the client could
// not write. A node's schema has neither the unsynced columns nor the unsynced tables, so Postgres's catalog is asked.
type deleteBounds struct {
	columns   int    // the most that the table may have, not counting generated ones; 0 if it may have any
	deletable []byte // an array of the tables into which the delete may cascade
}

// boundDelete gives a delete its bounds, or rejects it if the node can already tell that it would pass them.
func (p *policy) boundDelete(o *operation) *protocol.Error {
	if p.rules.Writes.HasOwnRule(o.table, query.Delete) {
		return nil
	}
	if names := p.rules.Writes.Resets(o.table); names != nil {
		return o.overreaches("deleting the row and inserting it again would reset its " + strings.Join(names, ", "))
	}
	o.bounds = &deleteBounds{deletable: p.deletable}
	if p.rules.Writes.HoldsUsers(o.table) && p.rules.Writes.Allows(o.table, query.Insert) {
		for _, c := range o.table.Columns {
			if c.Name != "" && !c.Generated {
				o.bounds.columns++
			}
		}
	}
	return nil
}

// deletableTables returns the tables from which some client may delete, as the text of an array.
func deletableTables(schema *row.Schema, rules *query.Rules) []byte {
	var names []string
	for _, t := range schema.Tables[row.LedgerTable+1:] {
		if !t.Hidden && rules.Writes.Allows(t, query.Delete) {
			names = append(names, `"`+arrayEscapes.Replace(tableName(t))+`"`)
		}
	}
	return []byte("{" + strings.Join(names, ",") + "}")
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
	verdict := "CASE WHEN EXISTS (WITH RECURSIVE reached (id) AS (SELECT " + table +
		" UNION SELECT tgconstrrelid FROM pg_catalog.pg_trigger JOIN reached ON tgrelid" + eq + "id" +
		" WHERE tgfoid" + eq + `'pg_catalog."RI_FKey_cascade_del"'::regproc)` +
		" SELECT FROM reached WHERE NOT EXISTS (SELECT FROM pg_catalog.unnest(" + b.arg(b.bounds.deletable) +
		"::text[]) t WHERE pg_catalog.to_regclass(t)::oid" + eq + "id)) THEN " +
		b.refusal(b.overreaches("the delete cascades into a table from which clients may not delete"))
	if b.bounds.columns > 0 {
		verdict += " WHEN (SELECT pg_catalog.count(attnum) FROM pg_catalog.pg_attribute WHERE attrelid" + eq + table +
			" AND attnum" + builtin(">") + "0 AND NOT attisdropped AND attgenerated" + eq + "'')" +
			builtin(">") + strconv.Itoa(b.bounds.columns) + " THEN " +
			b.refusal(b.overreaches("deleting the row and inserting it again would reset its unsynced columns"))
	}
	return verdict + " ELSE " + sqlOK + " END"
}
