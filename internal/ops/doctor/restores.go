package doctor

import (
	"context"
	"slices"
	"strings"

	"github.com/jackc/pgx/v5"

	"github.com/levada-sync/levada/internal/ops/admin"
	"github.com/levada-sync/levada/internal/pg"
	"github.com/levada-sync/levada/internal/query/permit"
	"github.com/levada-sync/levada/internal/row"
)

// listFilter leaves out of a dump's list what calls a function in the schema levada.
const listFilter = `pg_restore --list app.dump | grep -Ev ' (EVENT TRIGGER - levada_|TRIGGER .* levada_generated )' > app.list`

// uuidTablesSQL describes those of some tables whose primary key and foreign keys have only uuids. A name without a dot is in public.
const uuidTablesSQL = `select format('%s: other columns: %s; triggers: %s', name,
		coalesce(string_agg(attname || ' ' || format_type(atttypid, atttypmod), ', ' order by attnum) filter (where not keyed), 'none'),
		coalesce((select string_agg(distinct tgname::text, ', ') from pg_trigger where not tgisinternal and tgname <> 'levada_generated'
			and (tgrelid = c.oid or tgrelid in (select relid from pg_partition_tree(c.oid)))), 'none'))
	from unnest($1::text[]) name join (pg_class c join pg_namespace n on n.oid = relnamespace)
		on nspname || '.' || relname in (name, 'public.' || name)
	join pg_attribute on attrelid = c.oid and attnum > 0 and not attisdropped join pg_type t on t.oid = atttypid,
	lateral (select exists (select from pg_constraint where (conrelid, contype) = (c.oid, 'f') and attnum = any (conkey))
		or exists (select from pg_index where indrelid = c.oid and (indisprimary or indisreplident) and attnum = any (indkey))) k (keyed)
	group by name, c.oid having bool_and(typoutput = 'uuid_out'::regproc) filter (where keyed) order by name`

// adviseOnRestores finds nothing wrong. Whether a column holds an id is for a person to say, so it only shows the candidates.
func (d *doctor) adviseOnRestores(ctx context.Context, db *pg.DB, schema *row.Schema) {
	d.note("a dump without the schema levada has triggers that cannot be restored. To leave them out, give pg_restore "+
		"--use-list app.list after this:\n%s", listFilter)
	rules, err := permit.ParseRules(schema, d.config.Rules)
	if err != nil {
		return
	}
	var written, candidates []string
	safe := d.config.SafeWrites()
	for _, t := range schema.Tables[row.LedgerTable+1:] {
		allows := func(v permit.Verb) bool { return rules.Writes.Allows(t, v) }
		if !safe.All && !slices.Contains(safe.Names, t.Name) && slices.ContainsFunc([]permit.Verb{permit.Insert, permit.Update, permit.Delete}, allows) {
			written = append(written, t.Name)
		}
	}
	err = pg.WithConn(ctx, db, func(conn *pgx.Conn) error {
		return conn.QueryRow(ctx, "select array("+uuidTablesSQL+")", written).Scan(&candidates)
	})
	if err != nil {
		d.warn("could not list the tables for apply_after_restore: %s", admin.OneLine(err))
	} else if len(candidates) > 0 {
		d.note(`the keys and references of these tables are all uuids. If none of a table's other columns or triggers uses an id `+
			`that Postgres can give again, name it in "apply_after_restore", and its queued writes will outlast a restore:`+"\n%s",
			strings.Join(candidates, "\n"))
	}
}
