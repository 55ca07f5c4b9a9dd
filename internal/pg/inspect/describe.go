package inspect

import (
	"context"

	"github.com/jackc/pgx/v5"

	"github.com/levada-sync/levada/internal/pg"
	"github.com/levada-sync/levada/internal/pg/install"
	"github.com/levada-sync/levada/internal/pg/schema"
	"github.com/levada-sync/levada/internal/row"
)

// Catalog is what an app's code can know about the synced tables. Tables are named by their place in the schema.
type Catalog struct {
	Schema      *row.Schema
	Defaults    map[uint32]map[string]string // by column, the SQL of its default: "" for an identity
	Triggered   map[uint32]bool              // an insert fires a trigger or a rule, which may set any column of the new row
	ForeignKeys []ForeignKey                 // between synced tables, though perhaps on columns that are not synced
	Columns     []schema.TableColumns
}

// ForeignKey says that Columns of Table name the row of Target whose TargetColumns equal them.
type ForeignKey struct {
	Table, Target          uint32
	Columns, TargetColumns []string
	Unique                 bool // at most one row names each row of Target
}

// Describe reads the catalog. It changes nothing, and needs neither replication nor an installation.
func Describe(ctx context.Context, db *pg.DB) (*Catalog, error) {
	conn, err := db.Connect(ctx, "control", nil)
	if err != nil {
		return nil, pg.ExplainConnect(err)
	}
	defer pg.HangUp(conn)
	described, err := install.DescribeUninstalled(ctx, db.WithAllColumns(), conn)
	if err != nil {
		return nil, err
	}
	return readCatalog(ctx, conn, described)
}

func readCatalog(ctx context.Context, conn *pgx.Conn, described *schema.Description) (*Catalog, error) {
	var oids []uint32
	for _, t := range described.Tables {
		oids = append(oids, t.OID)
	}
	c := &Catalog{Schema: described.Schema, Columns: appColumns(described.Notes)}
	c.Defaults, c.Triggered = map[uint32]map[string]string{}, map[uint32]bool{}
	for id, n := range described.Notes {
		c.Defaults[uint32(id)], c.Triggered[uint32(id)] = n.Defaults(), n.Shape.Triggered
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

// ReadColumns says what would become of each column if db's tables were applied now. It changes nothing, and unlike
// Describe it accepts a configuration that does not fit the catalog.
func ReadColumns(ctx context.Context, db *pg.DB) (tables []schema.TableColumns, _ error) {
	conn, err := db.Connect(ctx, "control", nil)
	if err != nil {
		return nil, pg.ExplainConnect(err)
	}
	defer pg.HangUp(conn)
	if err := install.InstallForNow(ctx, conn); err != nil {
		return nil, err
	}
	notes, _, err := schema.ReadShapes(ctx, conn, db.Wanted)
	return appColumns(notes), err
}

func appColumns(notes []schema.Note) (tables []schema.TableColumns) {
	for _, n := range notes {
		if n.Wanted.Name != row.Ledger().Name && n.Shape.OID != 0 {
			tables = append(tables, n.Columns())
		}
	}
	return tables
}
