package install

import (
	"cmp"
	"context"
	"time"

	"github.com/jackc/pgx/v5"

	"github.com/levada-sync/levada/internal/pg"
	"github.com/levada-sync/levada/internal/pg/schema"
	"github.com/levada-sync/levada/internal/pg/seal"
	"github.com/levada-sync/levada/internal/row"
)

// Remember gives the Identity.Database that this address has had.
func (in *Installation) Remember(database string) { in.remembered.Store(&database) }

// Renamed reports whether the database has taken the place of the one that this address had, by a restore that lost its name.
// It has not if that one was still followed afterwards, as the time of a copy's last commit shows.
func (in *Installation) Renamed(ctx context.Context, followed time.Time) bool {
	return in.remembered.Load() != nil && in.DB.Says(ctx, "select (renamed_at > $1) is true from levada.applied", followed)
}

// CheckMayInstall fails if only levada resume may install or upgrade: the schema levada is from a dump, or is missing
// from a database that has had it. No dump has a slot, so a slot shows the latter as well.
func (in *Installation) CheckMayInstall(ctx context.Context, conn *pgx.Conn) error {
	var hasSlot bool // asked first, since another process may be installing
	err := conn.QueryRow(ctx, "select exists (select from pg_replication_slots where slot_name = "+pg.SlotNameSQL+")").Scan(&hasSlot)
	if err != nil {
		return err
	}
	s, err := seal.Read(ctx, conn)
	if err == nil && (s.Foreign() || !s.Installed && (hasSlot || in.remembered.Load() != nil)) {
		return s.Err()
	}
	return pg.ExplainOwnership(err)
}

// identify is readIdentity for a process that goes on to use the database's name.
func (in *Installation) identify(ctx context.Context, conn *pgx.Conn) (Identity, error) {
	if err := seal.CheckInstalled(ctx, conn); err != nil {
		return Identity{}, err
	}
	if err := seal.Adopt(ctx, conn, *cmp.Or(in.remembered.Load(), new("")), in.Known); err != nil {
		return Identity{}, err
	}
	id, err := readIdentity(ctx, conn)
	if err == nil {
		err = conn.QueryRow(ctx, "select secret, "+seal.LedgerSQL+" from levada.meta").Scan(&id.Secret, &id.Ledger)
	}
	return id, err
}

// DoubtColumnsSQL follows an installation over a backup, which takes every table for new, and so admits all the columns of
// one that has no list. The backup may have a secret column that was since dropped. So levada.hold closes each such table,
// until it gets a list or RecallColumns has spoken for it.
const DoubtColumnsSQL = `with told as (update levada.seal set blind = false where blind returning one)
	update levada.synced set note = note || '{"blind": true}' from told where note->'wanted' <> 'null' and not levada.lists_columns(note->'wanted');
	select levada.renote(name, '{}', false) from levada.synced where ` + BlindSQL

// IsBlind reports whether DoubtColumnsSQL is going to close those tables. An earlier installation's seal lacks the column.
func IsBlind(ctx context.Context, conn *pgx.Conn, found seal.State) (blind bool, err error) {
	if !found.Installed {
		return true, nil
	}
	version, err := pg.InstalledVersion(ctx, conn)
	if version >= pg.InstallVersion {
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
				from levada.synced where `+BlindSQL+`),
			opened as (
				update levada.synced s set note = note - 'blind' || case when unknown = '{}' then '{}'
					else jsonb_build_object('guarded', true, 'admitted', (note->'admitted') - unknown) end
				from closed c where c.name = s.name and `+BlindSQL+` and $1 ? s.name returning s.name)
			select array(table opened)`, columns).Scan(&opened)
		if err == nil && len(opened) > 0 {
			_, err = tx.Exec(ctx, `with ended as (insert into levada.ended (reason) values ('a node has said which columns were synced'))
				select levada.renote(name, '{}', false) from unnest($1::text[]) name`, opened)
		}
		return err
	})
}

const BlindSQL = "note->'blind' = 'true' and note->'wanted' <> 'null'"

// rememberColumns tells an installation that may know nothing of some tables which of their columns a node's copy has.
// Otherwise it would take those tables for new, and admit every column of one that has no list.
func rememberColumns(ctx context.Context, conn *pgx.Conn, had *row.Schema) error {
	notes := map[string]schema.Admission{}
	for _, t := range had.Tables { // a table that is being backfilled is there twice
		if t.Name == "" {
			continue
		}
		if _, seen := notes[t.Name]; !seen {
			notes[t.Name] = schema.Admission{Admitted: map[string]string{}, Guarded: true}
		}
		for _, c := range t.Columns {
			notes[t.Name].Admitted[c.Name] = c.Name
		}
	}
	_, err := conn.Exec(ctx, "insert into levada.shelved select * from jsonb_each($1) on conflict do nothing", notes)
	return err
}
