package upstream

import (
	"strings"
	"testing"

	"github.com/jackc/pgx/v5"

	"github.com/levada-sync/levada/internal/dev/localpg"
	"github.com/levada-sync/levada/internal/dev/localpg/pgtest"
)

func TestLevadasSettingsOverrideTheURLsHoweverThoseAreSpelled(t *testing.T) {
	t.Parallel()
	address, _, _ := strings.Cut(pgtest.Database(t), "?")
	f := newFixture(t, address+"?DateStyle=SQL,DMY&TimeZone=Asia/Tokyo&INTERVALSTYLE=iso_8601"+
		"&options=-c%20DateStyle%3DGerman%20--Bytea-Output%3Descape", nil)
	for range 20 { // the settings are sent in a random order
		f.must(WithConn(f.ctx, f.db, func(conn *pgx.Conn) error {
			var got string
			err := conn.QueryRow(f.ctx, `select concat_ws(' ', '2024-03-04 00:00Z'::timestamptz, '1 day'::interval, 'a'::bytea)`).Scan(&got)
			if err == nil && got != `2024-03-04 00:00:00+00 1 day \x61` {
				t.Fatalf("Postgres prints %s", got)
			}
			return err
		}))
	}
}

func TestADatabaseThatEndsSessionsOnAnyErrorIsSynced(t *testing.T) {
	t.Parallel()
	url := pgtest.Server(t, localpg.Options{}).URL("postgres")
	pgtest.Exec(t, url, simpleTable, "alter database postgres set exit_on_error = on")
	f := follow(t, url, tables("t"))
	f.exec("alter table t add n int default 3", "insert into t values (9)")
	f.verify()
}
