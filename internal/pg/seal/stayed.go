package seal

import (
	"context"

	"github.com/jackc/pgx/v5"
)

// Stayed names the tables that the restore of a ledger has left as they were: the app's, and the fence. It needs a State with
// NewLedger and without Emptied, of this release's installation.
//
// The seal speaks for the tables that it has. If the ledger is a backup's, then so is the seal, which lacks the later
// tables. A table that is older than the schema levada has not come from the dump. That schema may have stayed too, so the
// same goes for one that is older than levada.claim: a dump makes the functions before all tables but those that they need.
// So in a schema that has stayed, a table that is needed early counts unless it has indexes, and all were made after levada.claim.
func (s State) Stayed(ctx context.Context, conn *pgx.Conn) (stayed []string, _ error) {
	err := conn.QueryRow(ctx, `select array(select `+nameSQL+` from pg_class c
		where `+tableSQL+` and (relnamespace <> 'levada'::regnamespace or relname = 'fence')
			and ($1 or not exists (select from levada.sealed where to_regclass(qualified) = coalesce(pg_partition_root(c.oid), c.oid)
				and (replaced or relation <> to_regclass(qualified))))
			and case when oid < 'levada'::regnamespace::oid then true
				when oid > `+restoredFromSQL+` then false
				else not `+neededEarlySQL+` or (`+schemaStayedSQL+`)
					and (select coalesce(min(indexrelid), 0) from pg_index where indrelid = c.oid) < `+restoredFromSQL+` end
		order by 1)`, s.Moved).Scan(&stayed)
	return stayed, err
}

// Added names the app's tables that were made after the restore of a ledger, and so may be another backup's. It needs the same
// State as Stayed. A dump makes all its tables before any index. An empty table that the seal lacks, as from a migration, has
// nothing of any moment.
func (s State) Added(ctx context.Context, conn *pgx.Conn) (added []string, _ error) {
	err := conn.QueryRow(ctx, `select array(select `+nameSQL+` from pg_class c
		where `+tableSQL+` and relnamespace <> 'levada'::regnamespace
			and oid > (select min(indexrelid) from pg_index where indrelid = 'levada.ledger'::regclass)
			and (levada.may_have_rows(oid) or oid in (select to_regclass(qualified) from levada.sealed))
		order by 1)`).Scan(&added)
	return added, err
}

// FromDump reports whether a dump has brought the schema levada since the last Renew, which pg_upgrade and a copy of files do not.
func (s State) FromDump(ctx context.Context, conn *pgx.Conn) (arrived bool, _ error) {
	err := conn.QueryRow(ctx, "select levada.arrivals() > 0").Scan(&arrived)
	return arrived, err
}

// SecondHand reports whether the backup may itself have been made from a restored dump, before Renew. One that lacks the row which
// counts restores cannot show otherwise. See sql/23-arrivals.sql in upstream.
func (s State) SecondHand(ctx context.Context, conn *pgx.Conn) (secondHand bool, _ error) {
	err := conn.QueryRow(ctx, "select levada.arrivals() > 1 or not exists (table levada.arrival)").Scan(&secondHand)
	return secondHand, err
}

// tableSQL is true of a table c that a dump can have, and nameSQL names it.
const (
	tableSQL = `relkind in ('r', 'p') and relpersistence <> 't' and oid >= 16384
		and not exists (select from pg_depend where (classid, objid, deptype) = ('pg_class'::regclass, c.oid, 'e'))`
	nameSQL = "case when levada.legible(oid::regclass::text) then oid::regclass::text else oid::text end"
)

// schemaStayedSQL says whether the schema levada is older than the restore. It takes State.Moved.
const schemaStayedSQL = `exists (select from pg_class c
		where relnamespace = 'levada'::regnamespace and relkind = 'r' and oid < ` + restoredFromSQL + ` and not ` + neededEarlySQL + `)
	or not $1 and exists (select from levada.seal where ledger > 'levada'::regnamespace::oid)`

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
