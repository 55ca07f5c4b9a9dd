package seal

import (
	"context"

	"github.com/jackc/pgx/v5"
)

// Stayed returns the OIDs of the app's tables that a restore has left as they were. It works on the installation of any
// release, and must come before that is upgraded.
//
// The seal speaks for the tables that it has. If the ledger is a backup's, then so is the seal, which lacks the later
// tables. A table that is older than the schema levada has not come from the dump. That schema may have stayed too, so the
// same goes for one that is older than levada.claim: a dump makes the functions before all tables but those that they need.
// So in a schema that has stayed, a table that is needed early counts unless it has indexes, and all were made after levada.claim.
// A restore of only rows gives new files to the tables that it empties.
func (s State) Stayed(ctx context.Context, conn *pgx.Conn) (stayed []uint32, _ error) {
	var hasSeal bool
	if err := conn.QueryRow(ctx, "select to_regclass('levada.sealed') is not null").Scan(&hasSeal); err != nil || !s.Installed {
		return []uint32{}, err
	}
	replaced, emptied := "false", "false"
	schemaStayed := `exists (select from pg_class c
		where relnamespace = 'levada'::regnamespace and relkind = 'r' and oid < ` + restoredFromSQL + ` and not ` + neededEarlySQL + `)`
	if hasSeal && !s.Moved {
		replaced = `exists (select from levada.sealed where to_regclass(qualified) = coalesce(pg_partition_root(c.oid), c.oid)
			and (replaced or relation <> to_regclass(qualified)))`
		emptied = "exists (select from levada.seal where ledger = 'levada.ledger'::regclass)"
		schemaStayed += " or exists (select from levada.seal where ledger > 'levada'::regnamespace::oid)"
	}
	err := conn.QueryRow(ctx, `select array(select oid from pg_class c
		where relkind in ('r', 'p') and relpersistence <> 't' and oid >= 16384 and relnamespace <> 'levada'::regnamespace
			and not exists (select from pg_depend where (classid, objid, deptype) = ('pg_class'::regclass, c.oid, 'e'))
			and not `+replaced+` and case when not $1 then true when `+emptied+` then relfilenode = oid
				when oid < 'levada'::regnamespace::oid then true
				when oid > `+restoredFromSQL+` then false
				else not `+neededEarlySQL+` or (`+schemaStayed+`)
					and (select coalesce(min(indexrelid), 0) from pg_index where indrelid = c.oid) < `+restoredFromSQL+` end)`,
		s.NewLedger).Scan(&stayed)
	return stayed, err
}

// restoredFromSQL is the OID of an object that a dump makes before most tables.
const restoredFromSQL = "least('levada.ledger'::regclass::oid, to_regprocedure('levada.claim(text)')::oid)"

// neededEarlySQL is true of a table c on which a function or a type depends.
const neededEarlySQL = `exists (
	with recursive needing(class, id) as (
		select 'pg_class'::regclass::oid, c.oid
		union select case classid when 'pg_rewrite'::regclass then 'pg_class'::regclass else classid end,
			coalesce((select ev_class from pg_rewrite r where (classid, r.oid) = ('pg_rewrite'::regclass, objid)), objid)
		from needing join pg_depend on (refclassid, refobjid) = (class, id))
	select from needing where class = 'pg_proc'::regclass
		or class = 'pg_type'::regclass and (select typtype in ('d', 'r') from pg_type t where t.oid = id)
		or class = 'pg_class'::regclass and (select relkind = 'c' from pg_class k where k.oid = id))`
