package install

import (
	"context"

	"github.com/jackc/pgx/v5"

	"github.com/levada-sync/levada/internal/pg"
)

// CheckServerOn reports everything about the server and the role that would stop a tailer or a copy.
func CheckServerOn(ctx context.Context, db *pg.DB, conn *pgx.Conn) error {
	var version, slots, senders int
	var role, database, walLevel, standbys, walKept string
	var mayCreate, onRDS, othersPublication bool
	err := conn.QueryRow(ctx, `select current_setting('server_version_num')::int,
		current_setting('max_replication_slots')::int, current_setting('max_wal_senders')::int,
		quote_ident(current_user), quote_ident(current_database()), current_setting('wal_level'),
		current_setting('synchronous_standby_names'), coalesce(current_setting('max_slot_wal_keep_size', true), ''),
		has_database_privilege(current_database(), 'create'), to_regrole('rds_replication') is not null,
		exists (select from pg_publication where pubname = 'levada' and not pg_has_role(pubowner, 'usage')) and not exists (
			select from pg_namespace where nspname = 'levada' and not pg_has_role(nspowner, 'usage')) -- see explainOwnership
		`).
		Scan(&version, &slots, &senders, &role, &database, &walLevel, &standbys, &walKept, &mayCreate, &onRDS, &othersPublication)
	if err != nil {
		return err
	}
	var problems pg.Problems
	if version < 150000 {
		problems.Add("Postgres %d is too old: upgrade to 15 or later", version/10000)
	}
	if walLevel != "logical" {
		problems.Add("wal_level is %s: run ALTER SYSTEM SET wal_level = logical, and restart Postgres; "+
			"on a managed host, turn on logical replication in its settings", walLevel)
	}
	if min(slots, senders) < 2 {
		problems.Add("the tailer and a first copy need a slot each: " +
			"set max_replication_slots and max_wal_senders to 10 or more, and restart Postgres")
	}
	if !mayCreate {
		problems.Add("this role may not create a publication: run GRANT CREATE ON DATABASE %s TO %s", database, role)
	}
	if othersPublication {
		problems.Add("a new epoch replaces the publication, which is another role's: "+
			"run ALTER PUBLICATION levada OWNER TO %s", role)
	}
	if pg.CountsAsStandby(standbys) {
		problems.Add("%s", pg.StandbyProblem(standbys))
	}
	// Hosted services grant replication in ways of their own, so only trying tells.
	if replication, err := db.ConnectReplication(ctx, "control", nil); err == nil {
		pg.HangUp(replication)
	} else if pg.SQLState(err) == pg.InsufficientPrivilege && onRDS {
		problems.Add("this role may not replicate: run GRANT rds_replication TO %s", role)
	} else if pg.SQLState(err) == pg.InsufficientPrivilege {
		problems.Add("this role may not replicate: run ALTER ROLE %s REPLICATION", role)
	}
	if walKept == "-1" {
		db.Log.Warn(UnboundedWAL)
	}
	if len(problems) == 0 {
		if problems, err = RefusedFunctions(ctx, conn, true); err != nil {
			return err
		}
	}
	return pg.SetupError(problems...)
}

// UnboundedWAL is the warning for a server that sets no limit on what a slot keeps.
const UnboundedWAL = "if every tailer stops, the slot keeps WAL until the disk is full: run ALTER SYSTEM SET " +
	"max_slot_wal_keep_size = '20GB', or what the disk can spare, and reload; on a managed host, set that in its settings"

// CheckSchemaIsFree comes before the first installation, which must neither take over the app's tables nor hide them.
// Postgres's default search path begins with the schema that has the role's name. So if the app's role is called
// levada, it would find Levada's tables before its own, and make its new ones among them.
func CheckSchemaIsFree(ctx context.Context, conn *pgx.Conn) error {
	rows, _ := conn.Query(ctx, `
		select format('the schema levada has the table %s, and Levada needs that schema for itself: '
			'run ALTER SCHEMA levada RENAME TO another name', min(relname))
		from pg_class c where relnamespace = to_regnamespace('levada') and relkind in ('r', 'p')
			and not exists ( -- records, a ledger and the words on replicas are Levada's own, and can be there without the rest
				select from pg_attribute
				where attrelid = c.oid and (relname, attname) in (('record', 'fence'), ('ledger', 'rejected'),
					('replica', 'idle_at'), ('replica_word', 'home')))
			and not exists ( -- the whole schema is Levada's, and has no rows, as after pg_dump --schema-only
				select from pg_class m join pg_attribute on attrelid = m.oid
				where (m.relnamespace, m.relname, attname) = (c.relnamespace, 'meta', 'secret')
					and exists (select from pg_proc where (pronamespace, proname) = (c.relnamespace, 'footing')))
		having count(*) > 0
		union all
		select format('the role levada owns %s, and would take the schema levada for its own: '
			'run ALTER ROLE levada SET search_path = public', min(oid::regclass::text))
		from pg_class
		where relowner = to_regrole('levada') and relkind in ('r', 'p') and relpersistence <> 't'
			and relnamespace::regnamespace::text not in ('levada', 'pg_catalog', 'information_schema')
			and not exists (
				select from pg_db_role_setting, unnest(setconfig) setting
				where setrole in (0, relowner) and setting ~ '^search_path=' and setting !~ '[$]user'
					and setdatabase in (0, (select oid from pg_database where datname = current_database())))
		having count(*) > 0`)
	problems, err := pgx.CollectRows(rows, pgx.RowTo[string])
	if err != nil {
		return err
	}
	return pg.SetupError(problems...)
}

// CheckServer reports all that the server or the role lacks for syncing, with the fixes. It changes nothing.
func CheckServer(ctx context.Context, db *pg.DB) error {
	conn, err := db.Connect(ctx, "control", nil)
	if err != nil {
		return pg.ExplainConnect(err)
	}
	defer pg.HangUp(conn)
	return CheckServerOn(ctx, db, conn)
}
