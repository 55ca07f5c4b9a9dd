package pgdata

import (
	"context"
	"slices"
	"strings"

	"github.com/jackc/pgx/v5"
)

// This file is "Values that Postgres has yet to make" of docs/types.md.

// omission is what queries take a pending row to have in a column that its insert has left out.
type omission struct {
	Value Cell // NULL if there is no default
	Sight Sight
}

// Sight is what a device knows of a pending row's column. The app is shown no value but a given one.
type Sight uint8

const (
	Given   Sight = iota // by a write, or by Postgres
	Known                // queries must use its constant default, or NULL if it has none
	Perhaps              // the default is a constant that a node may keep to itself, or cannot spell exactly
	Unknown              // only Postgres can tell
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
func (t *Table) loadOmissions(ctx context.Context, conn *pgx.Conn) error {
	rows, _ := conn.Query(ctx, defaultsSQL, t.SQL)
	defaults, err := pgx.CollectRows(rows, pgx.RowToStructByPos[struct {
		SQL      *string
		Computed bool
	}])
	for i, d := range defaults[:min(len(defaults), len(t.Columns))] {
		c := t.Columns[i]
		if c.Omitted.Sight = Known; d.Computed {
			c.Omitted.Sight = Unknown
		}
		if d.Computed || d.SQL == nil {
			continue
		}
		results, err := conn.PgConn().Exec(ctx, "SELECT ("+*d.SQL+")::"+c.Declared).ReadAll()
		if err == nil && results[0].Rows[0][0] != nil {
			c.Omitted.Value, err = c.Type.Parse(string(results[0].Rows[0][0]))
		}
		if err != nil {
			return err
		}
		if isLiteral := !strings.Contains(*d.SQL, "(") && !strings.HasPrefix(*d.SQL, "NULL"); !isLiteral || !slices.Contains(plainKinds, c.Type.Kind) {
			c.Omitted.Sight = Perhaps
		}
	}
	return err
}
