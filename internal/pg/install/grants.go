package install

import (
	"context"
	"fmt"

	"github.com/jackc/pgx/v5"

	"github.com/levada-sync/levada/internal/pg"
)

// mendGrantsSQL follows a restore. pg_restore sends all of an object's grants as one command, so one role that the server
// lacks, such as levada_relay, loses them all. With --no-acl it leaves every function open to every role.
// This changes nothing where they are whole.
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
		for what, who in
			select oid::regprocedure, proname from pg_proc
			where pronamespace = 'levada'::regnamespace and has_function_privilege('public', oid, 'execute')
				and proname in ('on_event', 'on_detach', 'after_detach', 'emit_generated', 'mark_emptied', 'check_mutator')
		loop
			if who in ('on_event', 'on_detach') and has_schema_privilege(to_regrole('levada_relay'), 'levada', 'usage') then
				execute format('grant execute on function %s to levada_relay', what);
			end if;
			execute format('revoke all on function %s from public', what);
		end loop;
	end $$`

func MendGrants(ctx context.Context, conn *pgx.Conn) error {
	_, err := conn.Exec(ctx, fmt.Sprintf("select pg_advisory_xact_lock(%d); %s", pg.InstallLock, mendGrantsSQL))
	return pg.ExplainOwnership(err)
}
