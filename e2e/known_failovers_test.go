//go:build knownbugs

package e2e

import (
	"context"
	"testing"
	"time"

	"github.com/levada-sync/levada/client"
	"github.com/levada-sync/levada/internal/dev/devcluster"
	"github.com/levada-sync/levada/internal/dev/localpg"
	"github.com/levada-sync/levada/internal/dev/localpg/pgtest"
)

const knownStandbys = "SELECT count(*) FROM levada.replica WHERE servers > 0"

// savesANote reports whether a new note is saved soon. To leave it pending would be safe.
func (w *world) savesANote() bool {
	ctx, cancel := context.WithTimeout(w.ctx(), 15*time.Second)
	defer cancel()
	return w.connect(1, client.Options{}).write(client.Insert("note", note(1001, 1, "saved"))).Wait(ctx) == nil
}

func (w *world) hasTheNote(server *localpg.Server, database string) (has bool) {
	conn := pgtest.Connect(w.T, server.URL(database))
	w.must(conn.QueryRow(w.ctx(), "SELECT EXISTS (SELECT FROM note WHERE id = 1001)").Scan(&has))
	return has
}

// The standby runs on while the primary's files are put back, and so reports a position beyond the primary's.
func TestAStandbyOfAnUndoneHistoryVouchesForNoWrite(t *testing.T) {
	w := start(t, bank, devcluster.Options{})
	eager := localpg.Options{Settings: map[string]string{"wal_retrieve_retry_interval": "200ms"}}
	standby := pgtest.Standby(t, w.Postgres, "next", eager)
	w.until("the standby is known", func() bool { return w.value(knownStandbys) == "1" })
	w.must(w.Standbys(w.ctx(), "--may-promote", "next"))
	w.exec("SELECT pg_switch_wal()") // all that follows fits in one segment
	restore := w.snapshotDisks()
	w.exec("CREATE TABLE undone AS SELECT generate_series(1, 60000)")
	w.untilReplicated()

	restore()
	w.levada("resume", "--upstream", w.Upstream, "--wait=15s") // which may refuse such a standby
	saved := w.savesANote()
	w.Postgres.Kill()
	w.must(standby.Promote(w.ctx()))
	if saved && !w.hasTheNote(standby, "app") {
		t.Error("the awaited standby lacks a saved write")
	}
}

func TestAFormerPrimaryThatRunsOnWithItsQuorumSavesNoWrite(t *testing.T) {
	old, next := startQuorum(t)
	w := startAt(t, addressOf(old))
	w.until("both standbys are known", func() bool { return w.value(knownStandbys) == "2" })
	w.must(next.Promote(w.ctx()))
	if w.savesANote() && !w.hasTheNote(next, "postgres") {
		t.Error("the new primary lacks a saved write")
	}
}
