package check

import (
	"context"
	"slices"
	"strings"

	"github.com/jackc/pgx/v5"

	"github.com/levada-sync/levada/lab/history"
)

// This file is "Values that Postgres has yet to make" of docs/types.md.

// omission is what queries take a pending row to have in a column that its insert has left out.
type omission struct {
	Value cell // NULL if there is no default
	Sight sight
}

// sight is what a device knows of a pending row's column. The app is shown no value but a given one.
type sight uint8

const (
	given   sight = iota // by a write, or by Postgres
	known                // queries must use its constant default, or NULL if it has none
	perhaps              // the default is a constant that a node may keep to itself, or cannot spell exactly
	unknown              // only Postgres can tell
)

// An expression is constant if it calls only immutable functions.
const defaultsSQL = `
SELECT pg_get_expr(tree, attrelid),
       attidentity <> '' OR attgenerated <> ''
       OR coalesce(tree::text ~ 'SQLVALUEFUNCTION|COERCEVIAIO', false)
       OR EXISTS (SELECT FROM regexp_matches(tree::text, 'funcid (\d+)', 'g') called, pg_proc p
         WHERE p.oid = called[1]::oid AND provolatile <> 'i')
       OR EXISTS (SELECT FROM pg_rewrite WHERE ev_class = attrelid AND ev_type = '3')
       OR EXISTS (SELECT FROM pg_trigger g JOIN pg_proc p ON p.oid = tgfoid
         WHERE (tgrelid = attrelid OR pg_partition_root(tgrelid) = attrelid)
           AND tgtype & 4 <> 0 AND NOT tgisinternal AND pronamespace::regnamespace::text <> 'levada')
FROM pg_attribute JOIN pg_type t ON t.oid = atttypid LEFT JOIN pg_attrdef ON (adrelid, adnum) = (attrelid, attnum),
     coalesce(adbin, typdefaultbin) tree
WHERE attrelid = $1::text::regclass AND attnum > 0 AND NOT attisdropped ORDER BY attnum`

var plainKinds = []string{"bool", "int", "float", "numeric", "text", "uuid", "enum"}

// loadOmissions has Postgres evaluate each constant default.
func (t *table) loadOmissions(ctx context.Context, conn *pgx.Conn) error {
	rows, _ := conn.Query(ctx, defaultsSQL, t.SQL)
	defaults, err := pgx.CollectRows(rows, pgx.RowToStructByPos[struct {
		SQL      *string
		Computed bool
	}])
	for i, d := range defaults[:min(len(defaults), len(t.Columns))] {
		c := t.Columns[i]
		if c.Omitted.Sight = known; d.Computed {
			c.Omitted.Sight = unknown
		}
		if d.Computed || d.SQL == nil {
			continue
		}
		results, err := conn.PgConn().Exec(ctx, "SELECT ("+*d.SQL+")::"+c.Declared).ReadAll()
		if err == nil && results[0].Rows[0][0] != nil {
			c.Omitted.Value, err = c.Type.parse(string(results[0].Rows[0][0]))
		}
		if err != nil {
			return err
		}
		if isLiteral := !strings.Contains(*d.SQL, "(") && !strings.HasPrefix(*d.SQL, "NULL"); !isLiteral || !slices.Contains(plainKinds, c.Type.Kind) {
			c.Omitted.Sight = perhaps
		}
	}
	return err
}

// fillIn completes the cells of a row that an insert or an upsert makes, and returns how each of its columns is seen.
// An upsert's row may be in Postgres already, with any values.
func (t *synced) fillIn(verb string, gives func(*column) bool, cells []cell) []sight {
	sights := make([]sight, len(t.columns))
	for i, c := range t.columns {
		switch {
		case gives(c):
		case verb == "upsert":
			sights[i] = unknown
		case slices.Contains(t.guarded, i):
			cells[i], sights[i] = c.Omitted.Value, max(c.Omitted.Sight, perhaps)
		default:
			cells[i], sights[i] = c.Omitted.Value, c.Omitted.Sight
		}
	}
	return sights
}

// afterUpdate returns how each column is seen once a write has given some.
func (r *heldRow) afterUpdate(gives func(*column) bool) []sight {
	sights := slices.Clone(r.sights)
	for i := range sights {
		if gives(r.table.columns[i]) {
			sights[i] = given
		}
	}
	return sights
}

func (r *heldRow) sightOf(column int) sight {
	if r.sights == nil {
		return given
	}
	return r.sights[column]
}

// lacksValue reports whether the app was shown no value at all in a column, which is not the same as NULL.
func lacksValue(q *query, row history.Row, c *column) bool {
	if row.Cells == nil {
		return row.Values[c.Name] == nil
	}
	return slices.Contains(row.Absent, c.Name) || !q.shows(c.Name, false)
}

// mayLack says that a pending update may have changed the source of a generated column.
func (sh *show) mayLack(c *column) bool { return len(sh.pending) > 0 && c.Generated }

// isSortedByUnknown reports whether only Postgres can tell a row's place in a query's order.
func (r *heldRow) isSortedByUnknown(q *query) bool {
	for i, c := range r.table.columns {
		if r.sightOf(i) == unknown && slices.ContainsFunc(q.Order, func(term []string) bool { return term[0] == c.Name }) {
			return true
		}
	}
	return false
}

// restsOnStandIn reports whether a query names a column in which a pending row may have a stand-in, by which the client
// has then sorted and filtered the row. Such an answer cannot be complete, unless that makes no difference.
func (sh *show) restsOnStandIn() bool {
	for _, w := range sh.pending {
		for _, op := range w.ops {
			_, name := opTarget(op)
			t, err := sh.schema.named(name)
			if err != nil || !strings.Contains(sh.text, `"`+name+`"`) {
				continue
			}
			cells, _ := t.literals(op.Row, nil)
			if cells == nil {
				continue
			}
			_, held := t.find(sh.rows, cells)
			for i, c := range t.columns {
				if held != nil && held.sightOf(i) > known && strings.Contains(sh.text, `"`+c.Name+`"`) {
					return true
				}
			}
		}
	}
	return false
}
