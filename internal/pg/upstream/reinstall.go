package upstream

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"

	"github.com/jackc/pgx/v5"

	"github.com/levada-sync/levada/internal/row"
)

// A backup need not have the schema levada. What is installed after such a restore must name the database as before, or
// every data folder and the log would be taken for another database's.

// Address says which database the URL names, without its credentials.
func (db *DB) Address() string {
	return fmt.Sprintf("%s:%d/%s", db.config.Host, db.config.Port, db.config.Database)
}

// Remember gives the Identity.Database that this address has had, for Install to use if it finds nothing installed.
func (db *DB) Remember(database string) { db.remembered.Store(&database) }

func (db *DB) databaseID() string {
	if id := db.remembered.Load(); id != nil {
		return *id
	}
	return newID()
}

// Reinstall follows a restore that has left the schema levada missing, or as an earlier release had it.
//
// A missing one is made only if this DB's last Tail is the latest of all, and gets the tables and rules which that knew. The
// process's own may be from before a levada apply. Those tables must be there with their keys, which a restore makes late.
func (db *DB) Reinstall(ctx context.Context, latest bool) (done bool, _ error) {
	conn, err := db.connect(ctx, "control", nil)
	if err != nil {
		return false, err
	}
	defer hangUp(conn)
	version, err := installedVersion(ctx, conn)
	last := db.lastState.Load()
	switch {
	case err != nil || version >= installVersion:
		return false, err
	case version > 0:
		err = db.install(ctx, conn, nil)
		return err == nil, err
	case last == nil || !latest:
		return false, nil
	}
	var names []string
	for _, t := range last.configuration().Tables {
		names = append(names, t.quoted())
	}
	var keyed bool
	err = conn.QueryRow(ctx, `select not exists (select from unnest($1::text[]) name
		where not exists (select from pg_index where indrelid = to_regclass(name) and indisunique))`, names).Scan(&keyed)
	if err != nil || !keyed {
		return false, err
	}
	if err = checkCatalogAtRest(ctx, conn); err == nil {
		err = db.install(ctx, conn, last)
	}
	return err == nil, err
}

// storeAgain needs levada.synced to be empty. The mark makes levada.want take each note for a change.
//
// A table is closed if it has come back with a column that the state does not know. Its rules were not made for that
// table: they may have been loosened when the column was dropped.
func (s *state) storeAgain(ctx context.Context, tx pgx.Tx) error {
	var notes []formerNote
	for _, name := range slices.Sorted(maps.Keys(s.Entries)) {
		n := s.Entries[name].Note
		if n.Wanted == nil {
			continue
		}
		var restored tableShape
		if err := tx.QueryRow(ctx, "select levada.table_shape($1)", n.Wanted).Scan(&restored); err != nil {
			return err
		}
		wanted := *n.Wanted
		unknown := func(c columnShape) bool { return n.Shape.named(c.Name).Number == 0 }
		wanted.Closed = wanted.Closed || wanted.Namespace != "levada" && slices.ContainsFunc(restored.Columns, unknown)
		n.Wanted = &wanted
		notes = append(notes, n.former())
	}
	_, err := tx.Exec(ctx, `insert into levada.synced select note->'wanted'->>'name', jsonb_set(note, '{wanted,former}', 'true')
		from jsonb_array_elements($1) note on conflict do nothing`, notes)
	if err == nil {
		_, err = tx.Exec(ctx, "select levada.want(jsonb_path_query_array($1, '$[*].wanted'), $2)", notes, s.configuration().AppliedAt)
	}
	return err
}

// closeUnfamiliar is for a node that has a copy and finds nothing installed, so that its own configuration is about to be
// put over a backup. It closes each table for which that is not the copy's configuration, or would sync a column that the
// copy lacks. If there is none it stores nothing, as at a first start.
func (db *DB) closeUnfamiliar(ctx context.Context, conn *pgx.Conn) error {
	described, err := db.describe(ctx, conn)
	if err != nil {
		return err
	}
	if err := rememberColumns(ctx, conn, db.Had); err != nil {
		return err
	}
	var differing []string // none if the copy is from before schemas had their configuration
	err = conn.QueryRow(ctx, `select array(select t->>'name' from jsonb_array_elements($1) t
		where t <> coalesce($2::jsonb->'tables'->(t->>'name'), 'null') and $2 is not null)`, db.sources, db.Had.Stored).Scan(&differing)
	if err != nil {
		return err
	}
	wanted := slices.Clone(db.sources)
	var closed []string
	for i, t := range wanted {
		had := db.Had.Table(t.Name)
		unknown := func(c row.Column) bool { return had == nil || had.Column(c.Name) < 0 }
		if t.Name != row.Ledger().Name &&
			(slices.Contains(differing, t.Name) || slices.ContainsFunc(described.schema.Table(t.Name).Columns, unknown)) {
			wanted[i].Closed, closed = true, append(closed, t.Name)
		}
	}
	if closed == nil {
		return nil
	}
	if err := db.CheckRules(described.schema); err != nil { // nobody checks rules that are stored
		return err
	}
	db.log.Warn("the schema levada was gone, as after a restore, so the tables that differ from this node's copy are closed; "+
		"run levada apply with the file that is right for the data as it now is", "closed", closed)
	_, err = conn.Exec(ctx, "select levada.want($1)", wanted)
	return err
}

// rememberBackends notes the roles that may claim a mutator's write, for GrantAgain.
func (db *DB) rememberBackends(ctx context.Context, conn *pgx.Conn) error {
	var roles []string
	err := conn.QueryRow(ctx, `select array(select rolname::text from aclexplode(proacl) join pg_roles r on r.oid = grantee
		where grantee <> proowner) from pg_proc where oid = to_regprocedure('levada.claim(text)')`).Scan(&roles)
	if err == nil {
		db.backends.Store(&roles)
	} else if errors.Is(err, pgx.ErrNoRows) {
		return nil
	}
	return err
}

// GrantAgain lets the roles that could run mutators before a restore do so after Reinstall, once those functions are back.
func (db *DB) GrantAgain(ctx context.Context) error {
	conn, err := db.connect(ctx, "control", nil)
	if err != nil {
		return err
	}
	defer hangUp(conn)
	var grants string
	err = conn.QueryRow(ctx, `select coalesce(string_agg(format('grant usage on schema levada to %I; '
		'grant execute on function levada.claim(text), levada.report(text, text) to %1$I', rolname), '; '), '')
		from pg_roles where rolname = any ($1::text[])`, db.backends.Load()).Scan(&grants)
	if err == nil {
		_, err = conn.Exec(ctx, grants)
	}
	return err
}
