package schema

import (
	"context"

	"github.com/jackc/pgx/v5"

	"github.com/levada-sync/levada/internal/pg"
)

// CheckRelations reports the relations that this role could not safely publish, or not read whole.
func CheckRelations(ctx context.Context, conn *pgx.Conn, tables ...TableShape) error {
	var roots, leaves []uint32
	for _, t := range tables {
		roots = append(roots, t.OID)
		for _, leaf := range t.Leaves {
			leaves = append(leaves, leaf.OID)
		}
	}
	rows, _ := conn.Query(ctx, `
		with others as (
			select c.oid, relowner, relnamespace, rolsuper or rolcreaterole as administrator
			from pg_class c join pg_roles r on r.oid = relowner
			where not pg_has_role(relowner, 'usage') and (c.oid = any ($1) or c.oid = any ($2) and pg_partition_root(c.oid) in (
				select oid from pg_class where oid = any ($1) and not pg_has_role(relowner, 'usage'))))
		select format('only its owner may publish %s: run GRANT %s TO %I', oid::regclass, relowner::regrole, current_user)
		from others where oid = any ($1) and not administrator
		union -- nobody on a managed host can grant its administrator's role, which would also give far too much
		select format('only their owner may publish %s, so give them to a role that both can use: run %s'
				'GRANT table_owner TO %s, %I; GRANT USAGE, CREATE ON SCHEMA %s TO table_owner; %s',
			string_agg(oid::regclass::text, ', ' order by oid) filter (where oid = any ($1)),
			case when to_regrole('table_owner') is null then 'CREATE ROLE table_owner; ' end,
			string_agg(distinct relowner::regrole::text, ', '), current_user,
			string_agg(distinct relnamespace::regnamespace::text, ', '),
			string_agg(format('ALTER TABLE %s OWNER TO table_owner', oid::regclass), '; ' order by oid))
		from others where administrator having bool_or(oid = any ($1))
		union
		select format('this role may not use the schema %s: run GRANT USAGE ON SCHEMA %1$s TO %I',
			relnamespace::regnamespace, current_user)
		from pg_class where oid = any ($1 || $2) and not has_schema_privilege(relnamespace, 'usage')
		union
		select format('this role may not read %s: run GRANT SELECT ON %1$s TO %I', oid::regclass, current_user)
		from pg_class where oid = any ($2) and not has_table_privilege(oid, 'select') and oid not in (select oid from others)
		union
		select format('row-level security hides rows of %s, which read rules must do instead%s: run ALTER ROLE %I BYPASSRLS', oid::regclass,
			case when relforcerowsecurity then format('. Use ALTER TABLE %s NO FORCE ROW LEVEL SECURITY, or else', oid::regclass) end,
			current_user)
		from pg_class where oid = any ($2) and row_security_active(oid) and oid not in (select oid from others)
		order by 1`, roots, leaves)
	problems, err := pgx.CollectRows(rows, pgx.RowTo[string])
	if err != nil {
		return err
	}
	return pg.SetupError(problems...)
}
