//go:build knownbugs

package e2e

import (
	"context"
	"os/exec"
	"strings"
	"testing"
	"time"

	"github.com/jackc/pgx/v5"

	"github.com/levada-sync/levada/client"
)

// The primary loses its synchronous standby, goes on taking writes for 25 s, and then dies. The standby takes over.
func TestAWriteLostInAFailoverIsSentAgain(t *testing.T) {
	bin, err := exec.Command("../scripts/postgres.sh", "17").Output()
	if err != nil {
		t.Skip(err)
	}
	w, primary, standby := startWithStandby(t, strings.TrimSpace(string(bin)), true)
	u, other := w.connect(1, client.Options{}), w.connect(5, client.Options{})
	notes := u.complete(teamNotes, u.team())
	u.save(client.Insert("note", note(1001, 1, "before")))
	other.save(client.Insert("note", note(1002, 1, "before")))

	standby.Kill()
	write := u.write(client.Insert("note", note(1003, 1, "during")))
	time.Sleep(25 * time.Second)
	control := other.write(client.Insert("note", note(1004, 1, "just before the end")))
	time.Sleep(time.Second)
	if conn, err := pgx.Connect(w.ctx(), primary.URL("postgres")); err == nil {
		var visible bool
		w.must(conn.QueryRow(w.ctx(), "SELECT EXISTS (SELECT FROM note WHERE id = 1003)").Scan(&visible))
		t.Logf("the old primary shows the row, which no standby has: %v", visible)
	}
	primary.Kill()
	w.must(standby.Restart(w.ctx()))
	w.must(standby.Promote(w.ctx()))
	w.db.Reset()

	w.must(control.Wait(w.ctx()))
	ctx, cancel := context.WithTimeout(t.Context(), 40*time.Second)
	defer cancel()
	if err := write.Wait(ctx); err != nil {
		t.Fatalf("40 s after another client's write was saved, this one is not settled (%v): Postgres has %s such rows, "+
			"the client is live: %v, its sockets ended with %s, and the nodes hold %d writes",
			err, w.value("SELECT count(*) FROM note WHERE id = 1003"), u.Snapshot().Live, u.closed(), w.stat("writes_queued"))
	}
	u.untilVisible()
	u.agree(notes, notesOfTeam, 1)
}
