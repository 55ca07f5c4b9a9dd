package upstream

import (
	"context"
	"fmt"

	"github.com/jackc/pgx/v5"

	"github.com/levada-sync/levada/internal/pg/failover"
)

// checkServer reports everything about the server and the role that would stop a tailer or a copy.
func (c *connector) checkServer(ctx context.Context, conn *pgx.Conn) error {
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
	var problems problems
	if version < 150000 {
		problems.add("Postgres %d is too old: upgrade to 15 or later", version/10000)
	}
	if walLevel != "logical" {
		problems.add("wal_level is %s: run ALTER SYSTEM SET wal_level = logical, and restart Postgres; "+
			"on a managed host, turn on logical replication in its settings", walLevel)
	}
	if min(slots, senders) < 2 {
		problems.add("the tailer and a first copy need a slot each: " +
			"set max_replication_slots and max_wal_senders to 10 or more, and restart Postgres")
	}
	if !mayCreate {
		problems.add("this role may not create a publication: run GRANT CREATE ON DATABASE %s TO %s", database, role)
	}
	if othersPublication {
		problems.add("a new epoch replaces the publication, which is another role's: "+
			"run ALTER PUBLICATION levada OWNER TO %s", role)
	}
	if countsAsStandby(standbys) {
		problems.add("%s", standbyProblem(standbys))
	}
	// Hosted services grant replication in ways of their own, so only trying tells.
	if replication, err := c.connectReplication(ctx, "control", nil); err == nil {
		hangUp(replication)
	} else if sqlState(err) == insufficientPrivilege && onRDS {
		problems.add("this role may not replicate: run GRANT rds_replication TO %s", role)
	} else if sqlState(err) == insufficientPrivilege {
		problems.add("this role may not replicate: run ALTER ROLE %s REPLICATION", role)
	}
	if walKept == "-1" {
		c.log.Warn(UnboundedWAL)
	}
	if len(problems) == 0 {
		if problems, err = refusedFunctions(ctx, conn, true); err != nil {
			return err
		}
	}
	return setupError(problems...)
}

// UnboundedWAL is the warning for a server that sets no limit on what a slot keeps.
const UnboundedWAL = "if every tailer stops, the slot keeps WAL until the disk is full: run ALTER SYSTEM SET " +
	"max_slot_wal_keep_size = '20GB', or what the disk can spare, and reload; on a managed host, set that in its settings"

// checkSchemaIsFree comes before the first installation, which must neither take over the app's tables nor hide them.
// Postgres's default search path begins with the schema that has the role's name. So if the app's role is called
// levada, it would find Levada's tables before its own, and make its new ones among them.
func checkSchemaIsFree(ctx context.Context, conn *pgx.Conn) error {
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
	return setupError(problems...)
}

// countsAsStandby reports whether Postgres could take the tailer's confirmations for a standby's.
func countsAsStandby(names string) bool {
	return failover.Names(names, "*") || failover.Names(names, "levada-tailer")
}

func standbyProblem(names string) string {
	return fmt.Sprintf("synchronous_standby_names is %q, so a tailer could count as a standby, and commits would wait "+
		"for it and be lost in a failover: list the real standbys by name", names)
}

// checkRelations reports the relations that this role could not safely publish, or not read whole.
func checkRelations(ctx context.Context, conn *pgx.Conn, tables ...tableShape) error {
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
	return setupError(problems...)
}

type problems []string

func (p *problems) add(format string, args ...any) { *p = append(*p, fmt.Sprintf(format, args...)) }
