// Package seal owns the record of which database, ledger and tables the clients' writes have gone to.
//
// The restore of a dump makes new objects, which have other OIDs. Nothing in Postgres says when that restore has ended,
// or tells it from a migration that swaps a table. So the package promises that once one of those objects has been
// replaced, no write is saved or rejected, and that only Renew accepts the difference. A table that is merely gone holds up
// only the writes that need it. A restore that replaces nothing looks like the app's own work, so Pause comes first.
// One of Postgres's files does not show in the catalog at all, so whoever has what it lost says so: see NoteLoss.
// The seal's tables, and the checks that each write makes, are in upstream's sql/17-seal.sql.
//
// All its state is in Postgres. Any goroutine may call it, with a connection of its own.
package seal

import (
	"context"
	"errors"
	"fmt"
	"strings"

	"github.com/jackc/pgx/v5"
)

// ErrBroken marks the errors of work that waits for levada resume.
var ErrBroken = errors.New("once the restore or the migration has ended, run levada resume")

// State is how the catalog compares with the seal.
type State struct {
	Installed bool // levada.meta has its row
	Partial   bool // the schema levada lacks a key, as while it is being restored
	Unsealed  bool // it is installed, and has no seal
	Moved     bool // the seal was made in another database or on another server
	NewLedger bool // the ledger is another table, or the schema's rows were emptied and have come back
	Emptied   bool // the latter
	Unfenced  bool // this installation was made or upgraded over a backup, which had no fence
	Paused    bool // by levada pause
	Lost      bool // it lacks delivered commits or an earlier skip of ids, and no Accept has followed

	Gone, Replaced []string // of the tables that clients write
}

// Foreign reports whether the schema levada itself is not the one that was sealed. Levada must then add nothing to the
// database, since that could collide with what a restore has yet to make.
func (s State) Foreign() bool { return s.Partial || s.Unsealed || s.Moved || s.NewLedger }

// Kept reports whether the database and the ledger are those that were sealed.
func (s State) Kept() bool { return s.Installed && !s.Moved && !s.NewLedger }

// Stopped reports whether all writes wait.
func (s State) Stopped() bool {
	return !s.Installed || s.Foreign() || len(s.Replaced) > 0 || s.Paused || s.Lost
}

// Broken reports whether any write may have to wait.
func (s State) Broken() bool { return s.Stopped() || len(s.Gone) > 0 }

// Explain says what has broken the seal, when to end the wait, and with which command.
func (s State) Explain() (why, when, command string) {
	const afterRestore, resume = "Let the restore end first", "levada resume"
	switch {
	case s.Partial || s.Unsealed:
		return "the schema levada is incomplete, as during a restore", afterRestore, resume
	case !s.Installed:
		return "the schema levada is missing or empty, as after the restore of a backup that lacks it", afterRestore, resume
	case s.Foreign():
		return "the database was restored from a dump, copied, or upgraded by pg_upgrade", afterRestore, resume
	case len(s.Replaced) > 0:
		return "these synced tables were replaced: " + strings.Join(s.Replaced, ", "),
			afterRestore + ". If it was a migration that kept every row, add --migrated", resume
	case s.Lost:
		return "a restore or a failover may have lost commits, so new rows could get the ids of lost ones",
			"Keep your app from inserting until then", resume
	case s.Paused:
		return "levada pause was run", afterRestore + ". If you have restored nothing, add --whole", resume
	}
	return "these synced tables were dropped or renamed: " + strings.Join(s.Gone, ", "),
		"Unless a restore is about to bring them back, take them out of the configuration", "levada apply"
}

// Err is Explain as an error, for a State that is Broken.
func (s State) Err() error {
	why, _, _ := s.Explain()
	return fmt.Errorf("%s: %w", why, ErrBroken)
}

// Read works on the installation of any release, and on one that is half restored.
func Read(ctx context.Context, conn *pgx.Conn) (s State, _ error) {
	var hasMeta, hasSeal bool
	err := conn.QueryRow(ctx, `select coalesce(bool_or(relname = 'meta'), false), coalesce(bool_or(relname = 'seal'), false),
			coalesce(bool_or(not exists (select from pg_index where indrelid = c.oid and indisprimary)), false)
		from pg_class c join pg_attribute on attrelid = c.oid where relnamespace = to_regnamespace('levada')
			and (relname, attname) in (('meta', 'secret'), ('seal', 'turn'), ('synced', 'note'))`).Scan(&hasMeta, &hasSeal, &s.Partial)
	if err != nil || !hasMeta || s.Partial {
		return s, err
	}
	var version int
	if err := conn.QueryRow(ctx, "select coalesce(max(version), 0) from levada.meta").Scan(&version); err != nil {
		return s, err
	}
	switch s.Installed = version > 0; {
	case !s.Installed:
	case hasSeal:
		err = conn.QueryRow(ctx, `select one is null, (place <> levada.place()) is true,
				one is not null and not levada.is_ledger(ledger),
				(ledger = to_regclass('levada.ledger') and not levada.is_ledger(ledger)) is true, (ledger = 0) is true,
				(to_jsonb(seal)->'paused' = 'true') is true, (to_jsonb(seal)->'lost' = 'true') is true, gone, replaced
			from (select array_agg(name order by name) filter (where not replaced) gone,
					array_agg(name order by name) filter (where replaced) replaced from levada.unsealed()) tables
			left join levada.seal on true`).
			Scan(&s.Unsealed, &s.Moved, &s.NewLedger, &s.Emptied, &s.Unfenced, &s.Paused, &s.Lost, &s.Gone, &s.Replaced)
	case version >= firstVersion:
		s.Unsealed = true
	default:
		err = s.readEarlier(ctx, conn)
	}
	return s, err
}

// firstVersion is that of the first installation that had a seal.
const firstVersion = 27

// readEarlier goes by an earlier release's epoch and its note of the ledger, as far as it has those.
func (s *State) readEarlier(ctx context.Context, conn *pgx.Conn) error {
	var hasEpoch, hasNotes bool
	err := conn.QueryRow(ctx, "select to_regclass('levada.epoch') is not null, to_regclass('levada.synced') is not null").
		Scan(&hasEpoch, &hasNotes)
	if err == nil && hasEpoch {
		err = conn.QueryRow(ctx, `select exists (select from levada.epoch, pg_control_system(), pg_database d
			where datname = current_database() and (system_id, slot) <> (system_identifier::text, 'levada_' || d.oid))`).Scan(&s.Moved)
	}
	if err == nil && hasNotes {
		err = conn.QueryRow(ctx, `select exists (select from levada.synced
			where name = 'levada.ledger' and (note->'shape'->>'oid')::oid <> to_regclass('levada.ledger'))`).Scan(&s.NewLedger)
	}
	return err
}

// Begin seals a first installation. If that follows a restore, the seal fits no ledger, so that all waits for Renew.
func Begin(ctx context.Context, conn *pgx.Conn, restored bool) error {
	_, err := conn.Exec(ctx, `insert into levada.seal (place, ledger, named, blind)
		values (levada.place(), case when $1 then 0 else 'levada.ledger'::regclass::oid end, false, $1)
		on conflict (one) do update set place = excluded.place, ledger = excluded.ledger, named = false, blind = $1`, restored)
	if err == nil {
		_, err = conn.Exec(ctx, unmarkSQL)
	}
	return err
}

// unmarkSQL undoes levada.mark_emptied.
const unmarkSQL = "comment on table levada.seal is null"

// Pause makes all writes wait until Unpause or Renew. It returns once the writes under way have ended.
func Pause(ctx context.Context, conn *pgx.Conn) error {
	_, err := conn.Exec(ctx, "update levada.seal set paused = true")
	if err == nil { // after that commit, as levada.expect_seal needs
		_, err = conn.Exec(ctx, "do 'begin lock levada.ledger in share mode; end'")
	}
	return err
}

// Unpause ends a pause in which no row was lost or replaced.
func Unpause(ctx context.Context, conn *pgx.Conn) error {
	_, err := conn.Exec(ctx, "update levada.seal set paused = false where paused")
	return err
}

// Renew seals the database as it is now, and ends the epoch and any pause. It needs a transaction, and returns once the
// writes under way have ended. So must a tailer's look, which has judged the tables by the former seal.
func Renew(ctx context.Context, conn *pgx.Conn) error {
	_, err := conn.Exec(ctx, `lock levada.ledger in share mode;
		select levada.lock_vouched();
		insert into levada.seal (place, ledger) values (levada.place(), 'levada.ledger'::regclass)
		on conflict (one) do update set place = excluded.place, ledger = excluded.ledger, paused = false;
		`+EndEpochSQL+`;
		`+unmarkSQL+`;
		insert into levada.arrival select true where not exists (table levada.arrival);
		select levada.set_arrivals(0);
		update levada.synced set note = note - 'held'
		where note->'held' = 'true' and (note->'blind' = 'true') is not true;
		delete from levada.sealed; delete from levada.sealed_part;
		insert into levada.sealed select s.*
		from levada.synced, levada.seal_of(note->'wanted', (levada.table_shape(note->'wanted')->>'oid')::oid) s
		where s.name <> 'levada.ledger' and s.relation is not null;
		select levada.seal_parts(s) from levada.sealed s`)
	return err
}

// StartGeneration follows Renew in its transaction, if ledger and tables may be from different moments. Every write that was
// made before is then held, and every client id expires.
func StartGeneration(ctx context.Context, conn *pgx.Conn) error {
	_, err := conn.Exec(ctx, `select levada.start_generation();
		update levada.meta set secret = sha256(secret || uuid_send(gen_random_uuid()) || uuid_send(gen_random_uuid()))`)
	return err
}

// EndEpochSQL has every node start again before it runs another write.
const EndEpochSQL = "insert into levada.ended (reason) values ('levada resume was run'); " + TurnSQL

// TurnSQL tells the nodes that commits may have been lost. The turn is drawn and not counted, since a restore would
// take a count back to a number that nodes have seen.
const TurnSQL = "update levada.seal set turn = 1 + floor(random() * 2 ^ 31)"

// Adopt settles the name of a new installation, unless that has been done. A backup need not have the schema levada, and
// what is installed after its restore must have the name that the data folders and the log know. Here is the name that
// the database at this address had. Known is that of the caller's folder or log, which counts only after levada resume.
// Either may be empty, and known may be nil.
func Adopt(ctx context.Context, conn *pgx.Conn, here string, known func(context.Context) string) error {
	var named, restored bool
	if err := conn.QueryRow(ctx, "select named, copied from levada.seal, levada.meta").Scan(&named, &restored); err != nil || named {
		return err
	}
	if here == "" && restored && known != nil {
		here = known(ctx)
	}
	_, err := conn.Exec(ctx, `with unnamed as (update levada.seal set named = true where not named returning one),
		renamed as (update levada.applied set renamed_at = case when $1 = '' and $2 then now() end from unnamed)
		update levada.meta set database = $1 from unnamed where $1 <> ''`, here, restored)
	return err
}
