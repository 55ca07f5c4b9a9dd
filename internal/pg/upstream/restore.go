package upstream

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/jackc/pgx/v5"
)

// A dump is restored over many transactions: tables, then rows, then keys, triggers and the publication. Whatever Levada
// made meanwhile would collide with the dump's own, and an epoch would let writes in ahead of the app's constraints.
// Postgres does not say when a restore has ended. pg_restore is known by its name, and any other program by its last
// statement or by its work.

var errRestoring = errors.New("a restore seems to be under way, and Levada waits for its end")

// restorerSQL names a session that is restoring a dump, or is empty. If $1 is true, psql counts while its last
// statement is like pg_dump's, which is in capitals and names a schema: it may be waiting for the dump's next one.
// To see the statements of another role takes pg_read_all_stats.
const restorerSQL = `(select coalesce(min(format('%s is connected, as process %s', application_name, pid)), '')
	from pg_stat_activity where datname = current_database() and (application_name = 'pg_restore'
		or $1 and application_name = 'psql' and query ~ '` + dumpStatement + `'))`

const dumpStatement = `^((CREATE|ALTER|DROP|COMMENT ON|COPY|REFRESH) [^.]*[[:alnum:]_"][.][[:alpha:]_"]` +
	`|SELECT pg_catalog[.]|SET default_table|(CREATE|ALTER) PUBLICATION )`

// lateStatement is how pg_dump spells an index, a constraint, a trigger or a policy, perhaps with its comment.
const lateStatement = `^(\s|--[^\n]*\n)*(CREATE (UNIQUE )?INDEX .* ON .*[.].* USING |CREATE (CONSTRAINT )?TRIGGER .* ON .*[.]` +
	`|ALTER TABLE [^\n]*[.][^\n]*\n    ADD CONSTRAINT |ALTER INDEX .*[.].* ATTACH PARTITION |CREATE POLICY .* ON .*[.])`

// provenance is where the schema levada has come from.
type provenance int

const (
	unminted provenance = iota // there is none, or it has no epoch
	minted                     // its epoch was minted in this database, with the present publication
	unkeyed                    // it is from a dump whose keys have yet to be restored
	dumped                     // it may be from a dump
)

func readProvenance(ctx context.Context, conn *pgx.Conn) (provenance, error) {
	var keyed, own bool
	err := conn.QueryRow(ctx, `select exists (select from pg_index where indrelid = c.oid)
		from pg_class c join pg_attribute on attrelid = c.oid
		where (relnamespace, relname, attname) = (to_regnamespace('levada'), 'meta', 'secret')`).Scan(&keyed)
	if err == nil && !keyed {
		return unkeyed, nil
	} else if err == nil {
		err = conn.QueryRow(ctx, `select not `+elsewhereSQL+` and exists (
			select from pg_publication p where p.oid::text = footing->'publication'->>0) from levada.epoch`).Scan(&own)
	}
	switch {
	case errors.Is(err, pgx.ErrNoRows):
		return unminted, nil
	case own:
		return minted, nil
	case err == nil || strings.HasPrefix(sqlState(err), "42"): // or the table is not there yet, or not ours yet
		return dumped, nil
	}
	return 0, err
}

// checkRestored fails while the schema levada may be in the middle of a restore.
func checkRestored(ctx context.Context, conn *pgx.Conn) error {
	switch from, err := readProvenance(ctx, conn); {
	case err != nil || from == minted:
		return err
	case from == unkeyed:
		return fmt.Errorf("%w: levada.meta has no key yet; if the restore has failed, run it again", errRestoring)
	case from == dumped:
		return checkCatalogAtRest(ctx, conn)
	}
	return checkNoRestorer(ctx, conn, false)
}

// checkRowsRestored fails if a database that this process has known has only its definitions, both Levada's and the
// app's. A backup's rows can follow in a file of their own, at any time, and would collide with an installation's.
func (db *DB) checkRowsRestored(ctx context.Context, conn *pgx.Conn) error {
	if db.remembered.Load() == nil {
		return nil
	}
	var present []string // levada.meta comes first, and in ordinary use has its row
	err := conn.QueryRow(ctx, `select array(select format('%I.%I', schemaname, tablename) from pg_tables
		where (schemaname, tablename) = ('levada', 'meta')
			or (schemaname, tablename) in (select t->>'namespace', t->>'relation' from jsonb_array_elements($1) t)
		order by (schemaname, tablename) <> ('levada', 'meta'))`, db.sources).Scan(&present)
	if err != nil || !slices.Contains(present, "levada.meta") {
		return explainOwnership(err)
	}
	for _, name := range present {
		var filled bool
		if err := conn.QueryRow(ctx, "select exists (select from "+name+")").Scan(&filled); err != nil || filled {
			return explainOwnership(err)
		}
	}
	return fmt.Errorf("%w: the database has its tables but no rows; if none are to come, run DROP SCHEMA levada CASCADE", errRestoring)
}

// checkNoRestorer heeds psql only if there is another sign of a restore, since an operator may type such statements too.
func checkNoRestorer(ctx context.Context, conn *pgx.Conn, suspected bool) error {
	var restorer string
	err := conn.QueryRow(ctx, "select "+restorerSQL, suspected).Scan(&restorer)
	if restorer != "" {
		return fmt.Errorf("%w: %s; if it has finished, close it", errRestoring, restorer)
	}
	return err
}

// checkNoPausedRestorer heeds any program's last statement, but only between a dump's tables and its publication, which
// follows the constraints. An app's pool may stay idle after a migration for ever, so a missing publication is not enough.
func checkNoPausedRestorer(ctx context.Context, conn *pgx.Conn) error {
	var restorer string
	err := conn.QueryRow(ctx, `with replaced as (
			select name from levada.synced where (note->'shape'->>'oid')::oid <> (
				select c.oid from pg_class c join pg_namespace n on n.oid = relnamespace
				where (nspname::text, relname::text) = (note->'wanted'->>'namespace', note->'wanted'->>'relation'))
			union select 'levada.ledger' from levada.epoch where `+elsewhereSQL+`)
		select coalesce(min(format('%s is connected, as process %s', coalesce(nullif(application_name, ''), 'a program'), pid)), '')
		from pg_stat_activity where datname = current_database() and not exists (select from pg_publication where pubname = 'levada')
			and query ~ $1 and exists (select from replaced union all select from levada.meta where restoring is not null)`,
		lateStatement).Scan(&restorer)
	if restorer != "" {
		return fmt.Errorf("%w: %s; if it has finished, close it", errRestoring, restorer)
	} else if strings.HasPrefix(sqlState(err), "42") { // the schema levada is missing, not ours yet, or an early release's
		return nil
	}
	return err
}

// noticeRestore does for a Tail what levada.notice_restore does where there is an event trigger. It ends the epoch if a
// table has been dropped or made while pg_restore is connected. A migration by psql looks like a restore from here.
func (t *Tail) noticeRestore(next *state) error {
	var replaced []uint32
	for name, e := range t.state.Load().Entries {
		if now := next.Entries[name].Note; e.Note.Wanted != nil && now.Wanted != nil && now.Shape.OID != e.Note.Shape.OID {
			replaced = append(replaced, cmp.Or(now.Shape.OID, e.Note.Shape.OID))
		}
	}
	if replaced == nil || t.epoch.triggered || t.second {
		return nil
	}
	marked, err := t.guard.barriers.conn.Exec(t.running,
		"update levada.meta set restoring = $2 where "+restorerSQL+" <> ''", false, replaced)
	if marked.RowsAffected() > 0 {
		return t.endEpoch(ended(reasonRestoring))
	}
	return err
}

// recordWritten adds to levada.written, before any client is told that its write to one of these tables is saved.
func (t *Tail) recordWritten(tables map[string]bool) error {
	if t.second || len(tables) == t.written {
		return nil
	}
	t.written = len(tables)
	_, err := t.guard.barriers.conn.Exec(t.running, `insert into levada.written select name
		from unnest($1::text[]) name, set_config('synchronous_commit', 'local', true) on conflict do nothing`,
		slices.Sorted(maps.Keys(tables)))
	return err
}

// checkCatalogAtRest watches for a second or two, and fails if anybody does what a restore does once its rows are in:
// gives a table that is already there an index, a constraint or a trigger, or keeps a table locked while it builds one.
// An app's routine work passes, since its locks end with nothing added, and its scratch tables come and go.
func checkCatalogAtRest(ctx context.Context, conn *pgx.Conn) error {
	if err := checkNoRestorer(ctx, conn, true); err != nil {
		return err
	}
	before, err := readTableParts(ctx, conn)
	if err != nil {
		return err
	}
	if err := checkLocksEnd(ctx, conn); err != nil {
		return err
	}
	if after, err := readTableParts(ctx, conn); err != nil {
		return err
	} else if before.differ(after) {
		return fmt.Errorf("%w: indexes, constraints or triggers are being made or dropped", errRestoring)
	}
	if err := checkNoPausedRestorer(ctx, conn); err != nil {
		return err
	}
	return checkNoRestorer(ctx, conn, true)
}

const lastingTablesSQL = `select oid from pg_class where relkind in ('r', 'p') and relpersistence <> 't'`

// checkLocksEnd waits a second. It fails if a transaction that then has a table locked still has after another.
func checkLocksEnd(ctx context.Context, conn *pgx.Conn) error {
	var transactions []string // nil stands for all
	var holder string
	for range 2 {
		if _, err := conn.Exec(ctx, "select pg_sleep(1)"); err != nil {
			return err
		}
		err := conn.QueryRow(ctx, `select array_agg(virtualtransaction),
				coalesce(min(format('process %s keeps %s locked', pid, relation::regclass)), '')
			from pg_locks where relation in (`+lastingTablesSQL+`)
				and database = (select oid from pg_database where datname = current_database())
				and mode in ('ShareLock', 'ShareRowExclusiveLock', 'AccessExclusiveLock')
				and ($1::text[] is null or virtualtransaction = any ($1))`, transactions).Scan(&transactions, &holder)
		if err != nil || holder == "" {
			return err
		}
	}
	return fmt.Errorf("%w: %s", errRestoring, holder)
}

// tableParts has, by a table's OID, the sum of the OIDs of its indexes, constraints, triggers and policies.
// Under 0 it has those of the publications, the event triggers and the ledger.
type tableParts map[uint32]int64

func readTableParts(ctx context.Context, conn *pgx.Conn) (parts tableParts, err error) {
	err = conn.QueryRow(ctx, `select jsonb_object_agg(owner, sum) from (
		select owner, sum(part::bigint) from (
			select oid, oid from pg_class
			union all select indrelid, indexrelid from pg_index
			union all select indrelid, inhparent from pg_index join pg_inherits on inhrelid = indexrelid
			union all select conrelid, oid from pg_constraint where conrelid <> 0
			union all select tgrelid, oid from pg_trigger where not tgisinternal
			union all select polrelid, oid from pg_policy
			union all select prrelid, oid from pg_publication_rel
			union all select 0, oid from pg_publication
			union all select 0, oid from pg_event_trigger
			union all select 0, `+LedgerSQL+`::oid) parts(owner, part)
		where owner = 0 or owner in (`+lastingTablesSQL+`) group by owner) sums`).Scan(&parts)
	return parts, err
}

// differ compares the tables that both have.
func (before tableParts) differ(after tableParts) bool {
	for table, was := range before {
		if now, lasted := after[table]; lasted && now != was {
			return true
		}
	}
	return false
}

// checkInstalled fails unless the schema levada is whole, and at least of this release.
func checkInstalled(ctx context.Context, conn *pgx.Conn) error {
	if err := checkRestored(ctx, conn); err != nil {
		return err
	}
	switch version, err := installedVersion(ctx, conn); {
	case err != nil || version >= installVersion:
		return err
	case version == 0:
		return errNotInstalled
	}
	return setupError("the schema levada is an earlier release's, as after a restore: a tailer upgrades it, and so does a node that starts")
}

// CheckInstalled fails while nothing may be added to the schema levada, because it is missing or is being restored.
func (db *DB) CheckInstalled(ctx context.Context) error {
	conn, err := db.connect(ctx, "control", nil)
	if err != nil {
		return err
	}
	defer hangUp(conn)
	return checkInstalled(ctx, conn)
}
