package upstream

import (
	"context"
	"fmt"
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

// AwaitsInstall reports whether the schema levada is gone, and the tables are there with their keys. So it is false
// in the middle of a restore, which makes its schemas first and its keys last.
func (db *DB) AwaitsInstall(ctx context.Context) (bool, error) {
	conn, err := db.connect(ctx, "control", nil)
	if err != nil {
		return false, err
	}
	defer hangUp(conn)
	var tables []string
	for _, source := range db.sources {
		if source.Namespace != "levada" {
			tables = append(tables, source.quoted())
		}
	}
	var awaits bool
	err = conn.QueryRow(ctx, `select to_regnamespace('levada') is null and not exists (select from unnest($1::text[]) name
		where not exists (select from pg_index where indrelid = to_regclass(name) and indisunique))`, tables).Scan(&awaits)
	return awaits, err
}
