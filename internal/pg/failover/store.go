package failover

import (
	"context"
	"fmt"
	"maps"
	"reflect"
	"slices"

	"github.com/jackc/pgx/v5"
)

const (
	systemSQL = `(select system_identifier::text from pg_control_system())`
	// A sighting holds for one primary. So a server that is promoted waits neither for itself nor for the former primary.
	primarySQL = `(` + systemSQL + ` || '/' || ('x' || left(pg_walfile_name(pg_current_wal_insert_lsn()), 8))::bit(32)::int)`
	// A word holds through promotions. It does not hold where a dump has put it, which may be elsewhere or out of date.
	homeSQL = `(select concat_ws('/', ` + systemSQL + `, oid, 'levada.replica_word'::regclass::oid)
		from pg_database where datname = current_database())`

	// Where a role may not see what a sender reports, Postgres's own backup programs still announce themselves.
	sendersSQL = `
		select r.pid || '@' || extract(epoch from pg_postmaster_start_time()) as connection, r.application_name as name,
			case when not temporary then slot_name end as slot, coalesce(flush_lsn, restart_lsn) - '0/0' as flushed,
			replay_lsn - '0/0' as replayed,
			case when r.state = 'startup' then '' -- also after a stream has ended, and given up its slot
				when replay_lsn is not null then case when r.state = 'catchup' then 'catching up' else 'following' end
				when write_lsn is not null or r.pid in (select pid from pg_stat_progress_basebackup)
					or temporary and slot_name ~ '^pg_basebackup_[0-9]+$' then 'backup'
				when r.state is not null then ''
				when r.application_name in ('pg_basebackup', 'pg_receivewal') then 'backup'
				else 'hidden' end as kind
		from pg_stat_replication r join pg_stat_activity a using (pid) left join pg_replication_slots on active_pid = r.pid
		where a.datid is null and a.usesysid is not null` // Postgres 18 lists a session before it has either

	factsSQL = `select jsonb_build_object(
		'senders', (select jsonb_agg(s order by connection) from (` + sendersSQL + `) s),
		'slots', (select jsonb_agg(jsonb_build_object('name', slot_name, 'position', restart_lsn - '0/0', 'feedback', xmin is not null))
			from pg_replication_slots where slot_type = 'physical' and not temporary),
		'names', array(select application_name from pg_stat_replication),
		'synchronous', current_setting('synchronous_standby_names'),
		'synchronized', array(select (regexp_matches(lower(current_setting('synchronized_standby_slots', true)), '\w+', 'g'))[1]),
		'end', pg_current_wal_insert_lsn() - '0/0',
		'role', quote_ident(current_user),
		'blind', not pg_has_role('pg_read_all_stats', 'usage'),
		'watched', exists (select from pg_replication_slots
			where active and database = current_database() and slot_name = 'levada_' || datoid))`

	lookSQL = factsSQL + ` || jsonb_build_object(
		'seen', (select jsonb_agg(r) from levada.replica r where follows = ` + primarySQL + `),
		'restore', (select max(name) from levada.replica_word where home = '' and not slot),
		'wordsLost', exists (select from levada.replica_word where home <> ` + homeSQL + `),
		'words', (select jsonb_agg(w) from levada.replica_word w where home = ` + homeSQL + `))`
)

func takeLook(ctx context.Context, conn *pgx.Conn, sql string) (*look, error) {
	l := new(look)
	return l, conn.QueryRow(ctx, sql).Scan(l)
}

// Read says what commits wait for now, in one query that changes nothing. With mayLose, only Postgres's settings count.
func Read(ctx context.Context, conn *pgx.Conn, mayLose bool) (*Standbys, error) {
	l, err := takeLook(ctx, conn, lookSQL)
	return l.standbys(mayLose), err
}

// Survey is Read for a database that may lack this package's tables. If it has them, record says to call Record first.
func Survey(ctx context.Context, conn *pgx.Conn, mayLose, record bool) (*Standbys, error) {
	installed, err := Installed(ctx, conn)
	if installed && record {
		err = Record(ctx, conn, false)
	}
	if installed && record && err == nil { // the operator may now rely on whatever is listed
		err = change(ctx, conn, func() error {
			_, err := conn.Exec(ctx, `update levada.replica set presumed = false, called = case when connections = '{}' then name else '' end
				where (presumed or called <> '') and not slot`)
			return err
		})
	}
	if err != nil {
		return nil, err
	} else if installed {
		return Read(ctx, conn, mayLose)
	}
	l, err := takeLook(ctx, conn, factsSQL)
	return l.standbys(mayLose), err
}

// Installed reports whether the database has this package's tables.
func Installed(ctx context.Context, conn *pgx.Conn) (installed bool, err error) {
	err = conn.QueryRow(ctx, "select exists (select from pg_tables where (schemaname, tablename) = ('levada', 'replica'))").
		Scan(&installed)
	return installed, err
}

// Record remembers the replicas that are there now, so that they are awaited when they are away. It writes only what is new.
//
// Just after a promotion, an idle slot is one that a cluster manager has made for a server that has yet to come.
func Record(ctx context.Context, conn *pgx.Conn, justPromoted bool) error {
	news := func() (_ []sighting, changed bool, _ error) {
		l, err := takeLook(ctx, conn, lookSQL)
		l.Watched = l.Watched || justPromoted
		seen := l.sightings()
		return slices.AppendSeq([]sighting{}, maps.Values(seen)), err == nil && !reflect.DeepEqual(seen, l.recorded()), err
	}
	if _, changed, err := news(); !changed {
		return err
	}
	return change(ctx, conn, func() error {
		seen, changed, err := news() // again, since the operator may have spoken meanwhile
		if !changed {
			return err
		}
		var batch pgx.Batch
		batch.Queue("delete from levada.replica")
		batch.Queue(`insert into levada.replica select r.* from jsonb_array_elements($1) seen,
			jsonb_populate_record(null::levada.replica, seen || jsonb_build_object('follows', `+primarySQL+`)) r`, seen)
		return conn.SendBatch(ctx, &batch).Close()
	})
}

// AskAgain follows a restore, which may have lost the operator's words. From then on, every replica that Postgres's
// settings do not name needs a word, and every one must be seen to replay this primary's WAL.
func AskAgain(ctx context.Context, conn *pgx.Conn) error {
	_, err := conn.Exec(ctx, `delete from levada.replica_word where home = '';
		insert into levada.replica_word values (gen_random_uuid(), false, '', 0)`)
	return err
}

// change runs write in a transaction, alone. Its commit waits for no standby, since it may be what ends that wait.
func change(ctx context.Context, conn *pgx.Conn, write func() error) error {
	return pgx.BeginFunc(ctx, conn, func(tx pgx.Tx) error {
		if _, err := tx.Exec(ctx, "set local synchronous_commit = local; lock levada.replica in exclusive mode"); err != nil {
			return err
		}
		return write()
	})
}

// Say stores the operator's words on some replicas, all or none. Unsaid forgets a replica, with all that was seen of it.
//
// Postgres shows whether a slot has been used, but not whether a server without one exists. So if that may be promoted,
// it is awaited at once.
func Say(ctx context.Context, conn *pgx.Conn, words map[Word][]string) error {
	var batch pgx.Batch
	said := map[ID]Word{}
	for word, replicas := range words {
		for _, text := range replicas {
			id, servers, err := parse(text)
			if err != nil {
				return err
			}
			if other, twice := said[id]; twice && other != word {
				return fmt.Errorf("two things are said of %v: choose one", id)
			}
			said[id] = word
			queueWord(&batch, id, word, servers)
		}
	}
	return change(ctx, conn, func() error { return conn.SendBatch(ctx, &batch).Close() })
}

func queueWord(batch *pgx.Batch, id ID, word Word, servers int) {
	const itsRow = " where name = $1 and slot = $2"
	batch.Queue("delete from levada.replica_word"+itsRow, id.Name, id.Slot)
	if word == Unsaid || !id.Slot {
		batch.Queue("delete from levada.replica"+itsRow, id.Name, id.Slot)
	}
	switch {
	case word == Unsaid: // a slot that is left must not be taken for one that was used unseen
		batch.Queue(`insert into levada.replica (name, slot, follows, servers, idle_at)
			select slot_name, true, `+primarySQL+`, 0, coalesce(restart_lsn - '0/0', 0)
			from pg_replication_slots where slot_name = $1 and $2`, id.Name, id.Slot)
		return
	case word == Never:
		servers = 0
	case !id.Slot:
		batch.Queue("insert into levada.replica values ($1, false, "+primarySQL+", $2)", id.Name, servers)
	}
	batch.Queue("insert into levada.replica_word values ($1, $2, "+homeSQL+", $3)", id.Name, id.Slot, servers)
}
