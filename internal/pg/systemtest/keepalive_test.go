package systemtest

import (
	"testing"

	"github.com/levada-sync/levada/internal/dev/localpg/pgtest"
	"github.com/levada-sync/levada/internal/pg"
	"github.com/levada-sync/levada/internal/pg/harness"
)

// The sessions of a machine that has vanished would keep its replacement from being alone.
func TestPostgresWatchesEverySessionForAVanishedMachine(t *testing.T) {
	t.Parallel()
	f := harness.New(t, pgtest.Database(t), nil)
	for purpose, want := range map[string]string{"control": "3 10 2 16000", "copy": "3 10 2", "tailer": "3 10 2"} {
		conn, err := f.DB.Connect(f.Ctx, purpose, nil)
		f.Must(err)
		defer pg.HangUp(conn)
		var got string
		f.Must(conn.QueryRow(f.Ctx, `select coalesce(string_agg(reset_val, ' ' order by name), '') from pg_settings
			where name like 'tcp%' and source = 'client'`).Scan(&got))
		if got != want {
			t.Errorf("a session for %s has %q, want %q", purpose, got, want)
		}
	}
}
