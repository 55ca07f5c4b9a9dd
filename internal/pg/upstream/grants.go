package upstream

import (
	"context"
	"fmt"

	"github.com/jackc/pgx/v5"
)

// MissingGrants returns a warning for each role that could be a mutator backend's, since it may log in and write a synced
// table, but could run no mutator. Postgres cannot say which role the backend uses. Before the first start there are none.
func MissingGrants(ctx context.Context, db *DB) ([]Need, error) {
	conn, err := db.connector.connect(ctx, "control", nil)
	if err != nil {
		return nil, err
	}
	defer hangUp(conn)
	rows, _ := conn.Query(ctx, `select quote_ident(rolname) from pg_roles r
		where rolcanlogin and not (has_schema_privilege(r.oid, to_regnamespace('levada'), 'usage')
				and has_function_privilege(r.oid, to_regprocedure('levada.claim(text)'), 'execute')
				and has_function_privilege(r.oid, to_regprocedure('levada.report(text, text)'), 'execute'))
			and exists (
				select from pg_publication_rel join pg_publication p on p.oid = prpubid
				where pubname = 'levada' and (has_any_column_privilege(r.oid, prrelid, 'insert, update')
					or has_table_privilege(r.oid, prrelid, 'delete')))
		order by 1`)
	return pgx.CollectRows(rows, func(row pgx.CollectableRow) (Need, error) {
		var role string
		err := row.Scan(&role)
		return Need{
			Warning: true,
			Why:     fmt.Sprintf("if your backend connects as %s, every mutator waits, because that role lacks its grants", role),
			Command: fmt.Sprintf("GRANT USAGE ON SCHEMA levada TO %s; "+
				"GRANT EXECUTE ON FUNCTION levada.claim(text), levada.report(text, text) TO %[1]s", role),
		}, err
	})
}

// mendGrantsSQL follows a restore. pg_restore sends all of an object's grants as one command, so one role that the server
// lacks, such as levada_relay, loses them all. This changes nothing where they are whole.
const mendGrantsSQL = `do $$
	declare
		who name;
		what text;
	begin
		for who in
			select rolname from pg_roles r where not has_schema_privilege(r.oid, 'levada', 'usage') and (rolname = 'pg_database_owner'
				or r.oid in (select grantee from pg_proc p, aclexplode(proacl) where p.oid = to_regprocedure('levada.claim(text)')))
		loop
			execute format('grant usage on schema levada to %I', who);
		end loop;
		for what in
			select oid::regclass from pg_class where relnamespace = 'levada'::regnamespace and relkind in ('r', 'S')
				and not has_table_privilege('pg_database_owner', oid, 'select')
		loop
			execute format('grant select on %s to pg_database_owner', what);
		end loop;
		for what in
			select oid::regprocedure from pg_proc
			where pronamespace = 'levada'::regnamespace and proname in ('on_event', 'on_detach') and proacl is null
		loop
			if has_schema_privilege(to_regrole('levada_relay'), 'levada', 'usage') then
				execute format('grant execute on function %s to levada_relay', what);
			end if;
			execute format('revoke all on function %s from public', what);
		end loop;
	end $$`

func mendGrants(ctx context.Context, conn *pgx.Conn) error {
	_, err := conn.Exec(ctx, fmt.Sprintf("select pg_advisory_xact_lock(%d); %s", installLock, mendGrantsSQL))
	return explainOwnership(err)
}
