package upstream

import (
	"context"
	"fmt"

	"github.com/jackc/pgx/v5"

	"github.com/levada-sync/levada/internal/row"
)

// Catalog is what an app's code can know about the synced tables. Tables are named by their place in the schema.
type Catalog struct {
	Schema      *row.Schema
	Defaults    map[uint32]map[string]string // by column, the SQL of its default: "" for an identity
	Triggered   map[uint32]bool              // an insert fires a trigger or a rule, which may set any column of the new row
	ForeignKeys []ForeignKey                 // between synced tables, though perhaps on columns that are not synced
	Columns     []TableColumns
}

// ForeignKey says that Columns of Table name the row of Target whose TargetColumns equal them.
type ForeignKey struct {
	Table, Target          uint32
	Columns, TargetColumns []string
	Unique                 bool // at most one row names each row of Target
}

// Describe reads the catalog. It changes nothing, and needs neither replication nor an installation.
func (w *Wanted) Describe(ctx context.Context) (*Catalog, error) {
	conn, err := w.connector.connect(ctx, "control", nil)
	if err != nil {
		return nil, explainConnect(err)
	}
	defer hangUp(conn)
	described, err := w.withAllColumns().describeUninstalled(ctx, conn)
	if err != nil {
		return nil, err
	}
	return readCatalog(ctx, conn, described)
}

// describeUninstalled is describe for a database in which nothing may be installed yet. See installForNow.
func (w *Wanted) describeUninstalled(ctx context.Context, conn *pgx.Conn) (*description, error) {
	if err := installForNow(ctx, conn); err != nil {
		return nil, err
	}
	return w.describe(ctx, conn)
}

// installForNow makes the functions that read a table's shape, if need be, in a transaction that it leaves open for the
// caller to abandon.
func installForNow(ctx context.Context, conn *pgx.Conn) error {
	if _, err := conn.Exec(ctx, fmt.Sprintf("begin; select pg_advisory_xact_lock(%d)", installLock)); err != nil {
		return err
	}
	version, err := installedVersion(ctx, conn)
	if err == nil && version < installVersion {
		err = runInstallSQL(ctx, conn)
	}
	return err
}

func readCatalog(ctx context.Context, conn *pgx.Conn, described *description) (*Catalog, error) {
	var oids []uint32
	for _, t := range described.tables {
		oids = append(oids, t.OID)
	}
	c := &Catalog{Schema: described.schema, Columns: appColumns(described.notes)}
	c.Defaults, c.Triggered = map[uint32]map[string]string{}, map[uint32]bool{}
	for id, n := range described.notes {
		c.Defaults[uint32(id)], c.Triggered[uint32(id)] = n.defaults(), n.Shape.Triggered
	}
	err := conn.QueryRow(ctx, catalogSQL, oids).Scan(&c.ForeignKeys)
	return c, err
}

const catalogSQL = `
	with synced as (select oid, place - 1 as id from unnest($1::oid[]) with ordinality t(oid, place))
	select (
		select jsonb_agg(jsonb_build_object(
			'table', child.id, 'target', parent.id, 'columns', names.own, 'targetColumns', names.target,
			'unique', exists (
				select from pg_index where indrelid = conrelid and indisunique and indisvalid and indpred is null
					and (indkey::int2[])[0:indnkeyatts - 1] <@ conkey)
		) order by child.id, conkey, conname)
		from pg_constraint
		join synced child on child.oid = conrelid
		join synced parent on parent.oid = confrelid
		cross join lateral (
			select jsonb_agg(a.attname order by place) as own, jsonb_agg(b.attname order by place) as target
			from unnest(conkey, confkey) with ordinality pair(own, target, place)
			join pg_attribute a on (a.attrelid, a.attnum) = (conrelid, pair.own)
			join pg_attribute b on (b.attrelid, b.attnum) = (confrelid, pair.target)) names
		where contype = 'f'
	)`
