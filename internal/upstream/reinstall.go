package upstream

import (
	"context"
	"fmt"
	"maps"
	"slices"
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

// Reinstall makes the schema levada again if it is gone, with the tables and rules that this DB's last Tail knew. The
// process's own may be from before a levada apply.
//
// It does nothing until those tables are there with their keys, since a restore makes its schemas first and its keys last.
func (db *DB) Reinstall(ctx context.Context) (done bool, _ error) {
	last := db.lastState.Load()
	if last == nil {
		return false, nil
	}
	var tables []wantedTable
	var names []string
	for _, name := range slices.Sorted(maps.Keys(last.Entries)) {
		if wanted := last.Entries[name].Note.Wanted; wanted != nil {
			if tables = append(tables, *wanted); wanted.Namespace != "levada" {
				names = append(names, wanted.quoted())
			}
		}
	}
	conn, err := db.connect(ctx, "control", nil)
	if err != nil {
		return false, err
	}
	defer hangUp(conn)
	var awaits bool
	err = conn.QueryRow(ctx, `select to_regnamespace('levada') is null and not exists (select from unnest($1::text[]) name
		where not exists (select from pg_index where indrelid = to_regclass(name) and indisunique))`, names).Scan(&awaits)
	if err == nil && awaits {
		err = db.install(ctx, conn, tables)
	}
	return awaits && err == nil, err
}
