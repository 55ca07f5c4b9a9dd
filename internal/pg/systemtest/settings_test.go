package systemtest

import (
	"strings"
	"testing"

	"github.com/jackc/pgx/v5"

	"github.com/levada-sync/levada/internal/dev/localpg"
	"github.com/levada-sync/levada/internal/dev/localpg/pgtest"
	"github.com/levada-sync/levada/internal/pg"
	"github.com/levada-sync/levada/internal/pg/harness"
)

func TestLevadasSettingsOverrideTheURLsHoweverThoseAreSpelled(t *testing.T) {
	t.Parallel()
	address, _, _ := strings.Cut(pgtest.Database(t), "?")
	f := harness.New(t, address+"?DateStyle=SQL,DMY&TimeZone=Asia/Tokyo&INTERVALSTYLE=iso_8601"+
		"&options=-c%20DateStyle%3DGerman%20--Bytea-Output%3Descape", nil)
	for range 20 { // the settings are sent in a random order
		f.Must(pg.WithConn(f.Ctx, f.DB, func(conn *pgx.Conn) error {
			var got string
			err := conn.QueryRow(f.Ctx, `select concat_ws(' ', '2024-03-04 00:00Z'::timestamptz, '1 day'::interval, 'a'::bytea)`).Scan(&got)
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
	pgtest.Exec(t, url, harness.SimpleTable, "alter database postgres set exit_on_error = on")
	f := harness.Follow(t, url, harness.Tables("t"))
	f.Exec("alter table t add n int default 3", "insert into t values (9)")
	f.Verify()
}
