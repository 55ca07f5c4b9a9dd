package upstream

import (
	"testing"

	"github.com/levada-sync/levada/internal/dev/localpg/pgtest"
)

// The sessions of a machine that has vanished would keep its replacement from being alone.
func TestPostgresWatchesEverySessionForAVanishedMachine(t *testing.T) {
	t.Parallel()
	f := newFixture(t, pgtest.Database(t), nil)
	for purpose, want := range map[string]string{"control": "3 10 2 16000", "copy": "3 10 2", "tailer": "3 10 2"} {
		conn, err := f.db.connector.connect(f.ctx, purpose, nil)
		f.must(err)
		defer hangUp(conn)
		var got string
		f.must(conn.QueryRow(f.ctx, `select coalesce(string_agg(reset_val, ' ' order by name), '') from pg_settings
			where name like 'tcp%' and source = 'client'`).Scan(&got))
		if got != want {
			t.Errorf("a session for %s has %q, want %q", purpose, got, want)
		}
	}
}
