package e2e

import (
	"strings"
	"testing"

	"github.com/jackc/pgx/v5"

	"github.com/levada-sync/levada/client"
	"github.com/levada-sync/levada/internal/dev/devcluster"
)

// The role "guest" may log in, and has been granted nothing. Each case is what it runs, in one session after another.
func TestAGuestRoleLeavesTheEpochAlone(t *testing.T) {
	t.Parallel()
	for _, c := range []struct {
		name     string
		sessions []string
	}{
		{"two temporary tables", []string{
			"BEGIN; SET quote_all_identifiers = on; CREATE TEMP TABLE note ()",
			"SET quote_all_identifiers = on; SET lock_timeout = '50ms'; CREATE TEMP TABLE note ()"}},
		{"two commands that may concern any table", []string{
			"BEGIN; SET quote_all_identifiers = on; ALTER DEFAULT PRIVILEGES GRANT SELECT ON TABLES TO PUBLIC",
			"SET quote_all_identifiers = on; SET lock_timeout = '50ms'; ALTER DEFAULT PRIVILEGES GRANT USAGE ON TYPES TO postgres"}},
		{"one long message", []string{"SELECT pg_logical_emit_message(false, repeat('x', 300000000), 'y')"}},
	} {
		t.Run(c.name, func(t *testing.T) {
			w := start(t, bank, devcluster.Options{})
			w.exec("CREATE ROLE guest LOGIN")
			u := w.connect(1, client.Options{})
			u.complete(teamNotes, u.team())
			const epoch = "SELECT (id, (SELECT count(*) FROM levada.revision)) FROM levada.epoch"
			before := w.value(epoch)
			var sessions []*pgx.Conn
			for _, sql := range c.sessions {
				conn, err := pgx.Connect(w.ctx(), strings.Replace(w.Upstream, "postgres@", "guest@", 1))
				w.must(err)
				if _, err := conn.Exec(w.ctx(), sql); err != nil { // which is a good answer too
					t.Logf("%s: %v", sql, err)
				}
				sessions = append(sessions, conn)
			}
			for _, conn := range sessions {
				w.must(conn.Close(w.ctx()))
			}
			err := u.CatchUp(w.ctx())
			if after := w.value(epoch); after != before || err != nil {
				t.Errorf("the epoch and the number of its schemas went from %s to %s (%v)", before, after, err)
			}
		})
	}
}
