package record

import (
	"testing"

	"github.com/jackc/pgx/v5"

	"github.com/levada-sync/levada/internal/dev/localpg/pgtest"
)

// A pooler refuses a login that has settings which it does not know.
func TestKeepalivesAreSetAfterTheLogin(t *testing.T) {
	t.Parallel()
	settings, err := parseURL(pgtest.Database(t))
	if err != nil {
		t.Fatal(err)
	}
	conn, err := pgx.ConnectConfig(t.Context(), settings)
	if err != nil {
		t.Fatal(err)
	}
	defer conn.Close(t.Context())
	var sources string
	err = conn.QueryRow(t.Context(), "select string_agg(source, ' ') from pg_settings where name like 'tcp%'").Scan(&sources)
	if err != nil || sources != "session session session session" {
		t.Errorf("the settings come from %q: %v", sources, err)
	}
}
