package upstream

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/jackc/pgx/v5"

	"github.com/levada-sync/levada/internal/pg/seal"
	"github.com/levada-sync/levada/internal/row"
)

// A backup need not have the schema levada. After its restore only Levada's processes know that the database is not a new
// one, what its name was, which columns were synced, and which roles ran mutators.

// Address says which database the URL names, without its credentials.
func (db *DB) Address() string {
	return fmt.Sprintf("%s:%d/%s", db.connector.config.Host, db.connector.config.Port, db.connector.config.Database)
}

// Remember gives the Identity.Database that this address has had.
func (in *Installation) Remember(database string) { in.remembered.Store(&database) }

// Renamed reports whether the database has taken the place of the one that this address had, by a restore that lost its name.
// It has not if that one was still followed afterwards, as the time of a copy's last commit shows.
func (in *Installation) Renamed(ctx context.Context, followed time.Time) bool {
	return in.remembered.Load() != nil && in.connector.says(ctx, "select (renamed_at > $1) is true from levada.applied", followed)
}

// checkMayInstall fails if only levada resume may install or upgrade: the schema levada is from a dump, or is missing
// from a database that has had it. No dump has a slot, so a slot shows the latter as well.
func (in *Installation) checkMayInstall(ctx context.Context, conn *pgx.Conn) error {
	var hasSlot bool // asked first, since another process may be installing
	err := conn.QueryRow(ctx, "select exists (select from pg_replication_slots where slot_name = "+slotNameSQL+")").Scan(&hasSlot)
	if err != nil {
		return err
	}
	s, err := seal.Read(ctx, conn)
	if err == nil && (s.Foreign() || !s.Installed && (hasSlot || in.remembered.Load() != nil)) {
		return s.Err()
	}
	return explainOwnership(err)
}

// identify is readIdentity for a process that goes on to use the database's name.
func (in *Installation) identify(ctx context.Context, conn *pgx.Conn) (Identity, error) {
	if err := checkInstalled(ctx, conn); err != nil {
		return Identity{}, err
	}
	if err := seal.Adopt(ctx, conn, *cmp.Or(in.remembered.Load(), new("")), in.Known); err != nil {
		return Identity{}, err
	}
	id, err := readIdentity(ctx, conn)
	if err == nil {
		err = conn.QueryRow(ctx, "select secret, "+LedgerSQL+" from levada.meta").Scan(&id.Secret, &id.Ledger)
	}
	return id, err
}

// doubtColumnsSQL follows an installation over a backup, which takes every table for new, and so admits all the columns of
// one that has no list. The backup may have a secret column that was since dropped. So levada.hold closes each such table,
// until it gets a list or RecallColumns has spoken for it.
const doubtColumnsSQL = `with told as (update levada.seal set blind = false where blind returning one)
	update levada.synced set note = note || '{"blind": true}' from told where note->'wanted' <> 'null' and not levada.lists_columns(note->'wanted');
	select levada.renote(name, '{}', false) from levada.synced where ` + blindSQL

// isBlind reports whether doubtColumnsSQL is going to close those tables. An earlier installation's seal lacks the column.
func isBlind(ctx context.Context, conn *pgx.Conn, found seal.State) (blind bool, err error) {
	if !found.Installed {
		return true, nil
	}
	version, err := installedVersion(ctx, conn)
	if version >= installVersion {
		err = conn.QueryRow(ctx, "select exists (select from levada.seal where blind)").Scan(&blind)
	}
	return blind, err
}

// RecallColumns takes the schema of a node's copy. If that has a closed table, it is of the former installation. Each
// column that the copy lacks then waits, and the table is opened. A table that the copy lacks stays closed.
func RecallColumns(ctx context.Context, conn *pgx.Conn, had *row.Schema) error {
	columns := map[string][]string{}
	for _, t := range had.Tables { // a table that is being backfilled is there twice
		for _, c := range t.Columns {
			columns[t.Name] = append(columns[t.Name], c.Name)
		}
	}
	return pgx.BeginFunc(ctx, conn, func(tx pgx.Tx) error {
		var opened []string
		err := tx.QueryRow(ctx, `with closed as (
				select name, array(select c from jsonb_object_keys(note->'admitted') c where not $1::jsonb->name ? c) unknown
				from levada.synced where `+blindSQL+`),
			opened as (
				update levada.synced s set note = note - 'blind' || case when unknown = '{}' then '{}'
					else jsonb_build_object('guarded', true, 'admitted', (note->'admitted') - unknown) end
				from closed c where c.name = s.name and `+blindSQL+` and $1 ? s.name returning s.name)
			select array(table opened)`, columns).Scan(&opened)
		if err == nil && len(opened) > 0 {
			_, err = tx.Exec(ctx, `with ended as (insert into levada.ended (reason) values ('a node has said which columns were synced'))
				select levada.renote(name, '{}', false) from unnest($1::text[]) name`, opened)
		}
		return err
	})
}

const blindSQL = "note->'blind' = 'true' and note->'wanted' <> 'null'"

func blindTablesNeed(ctx context.Context, conn *pgx.Conn) ([]Need, error) {
	var names string
	err := conn.QueryRow(ctx, "select coalesce(string_agg(name, ', ' order by name), '') from levada.synced where "+blindSQL).Scan(&names)
	if names == "" {
		return nil, err
	}
	return []Need{{Command: "levada apply", Why: "These restored tables are closed, since the backup may have columns that were never synced: " +
		names + `. Start a node that has its data folder, or give each table a list of "columns"`}}, nil
}

// backends is the roles that may claim a mutator's write in one ledger.
type backends struct {
	ledger uint32
	roles  []string
}

// keepBackends notes those roles. If another ledger has come without any, it first grants them what they had.
func (p *pastTails) keepBackends(ctx context.Context, conn *pgx.Conn) error {
	var now backends
	err := conn.QueryRow(ctx, `select 'levada.ledger'::regclass::oid, array(
			select rolname::text from aclexplode(proacl) join pg_roles r on r.oid = grantee where grantee <> proowner)
		from pg_proc where oid = to_regprocedure('levada.claim(text)')`).Scan(&now.ledger, &now.roles)
	if errors.Is(err, pgx.ErrNoRows) {
		return nil
	}
	if was := p.backends.Load(); err == nil && was != nil && was.ledger != now.ledger && len(now.roles) == 0 {
		var grants string
		err = conn.QueryRow(ctx, `select coalesce(string_agg(format('grant usage on schema levada to %I; '
			'grant execute on function levada.claim(text), levada.report(text, text) to %1$I', rolname), '; '), '')
			from pg_roles where rolname = any ($1::text[])`, was.roles).Scan(&grants)
		if now.roles = was.roles; err == nil {
			_, err = conn.Exec(ctx, grants)
		}
	}
	if err == nil {
		p.backends.Store(&now)
	}
	return err
}

// keepBackendsAside is keepBackends for a process that lacks the slot, and may be the one to get it after a restore.
func (db *DB) keepBackendsAside(ctx context.Context) {
	db.past.lookedAside.Do(func() {
		ctx, cancel := context.WithTimeout(ctx, time.Second)
		defer cancel()
		_ = WithConn(ctx, db, func(conn *pgx.Conn) error { // the next look will do
			if err := checkInstalled(ctx, conn); err != nil {
				return err
			}
			return db.past.keepBackends(ctx, conn)
		})
	})
}

// dropLeftPublication drops the publication of that OID if it has outlived the ledger. A restore in place drops the
// publication first, and a tailer may make another before anything shows the restore. The dump's would collide with that.
func dropLeftPublication(ctx context.Context, conn *pgx.Conn, oid uint32) error {
	var left bool
	err := conn.QueryRow(ctx, `select exists (select from pg_publication p, pg_replication_slots
		where (p.oid, pubname, slot_name) = ($1, 'levada', `+slotNameSQL+`) and not exists (
			select from pg_publication_rel where (prpubid, prrelid) = (p.oid, to_regclass('levada.ledger'))))`, oid).Scan(&left)
	if left {
		_, err = conn.Exec(ctx, "drop publication levada")
	}
	return err
}
