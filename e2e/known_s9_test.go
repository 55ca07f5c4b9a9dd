//go:build knownbugs

package e2e

import (
	"context"
	"strings"
	"testing"
	"time"

	"github.com/jackc/pgx/v5"

	"github.com/levada-sync/levada/client"
	"github.com/levada-sync/levada/internal/devcluster"
)

// The role "guest" may log in, and has been granted nothing. Each case is what it runs, in one session after another.
func TestAGuestRoleLeavesTheEpochAlone(t *testing.T) {
	for _, c := range []struct {
		name     string
		sessions []string
	}{
		{"the control", []string{"BEGIN; CREATE TEMP TABLE note ()", "SET lock_timeout = '50ms'; CREATE TEMP TABLE note ()"}},
		{"two temporary tables", []string{
			"BEGIN; SET quote_all_identifiers = on; CREATE TEMP TABLE note ()",
			"SET quote_all_identifiers = on; SET lock_timeout = '50ms'; CREATE TEMP TABLE note ()"}},
		{"one long message", []string{"SELECT pg_logical_emit_message(false, repeat('x', 300000000), 'y')"}},
	} {
		t.Run(c.name, func(t *testing.T) {
			w := start(t, bank, devcluster.Options{})
			w.exec("CREATE ROLE guest LOGIN")
			u := w.connect(1, client.Options{})
			u.complete(teamNotes, u.team())
			const epoch = "SELECT id FROM levada.epoch"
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
			began := time.Now()
			ctx, cancel := context.WithTimeout(t.Context(), 70*time.Second)
			defer cancel()
			err := u.CatchUp(ctx)
			if after := w.value(epoch); after != before || err != nil {
				t.Errorf("the guest ended the epoch %s, and a client waited %v for a commit (%v)", before, time.Since(began).Round(time.Second/10), err)
			}
		})
	}
}
