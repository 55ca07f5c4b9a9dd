//go:build knownbugs

package e2e

import (
	"os"
	"testing"

	"github.com/levada-sync/levada/client"
	"github.com/levada-sync/levada/internal/dev/devcluster"
	"github.com/levada-sync/levada/internal/dev/localpg"
	"github.com/levada-sync/levada/internal/dev/localpg/pgtest"
)

// The backup is from before the absent node's epoch, and the second restore takes back what Postgres has learned of that.
func TestANodeThatWasAwayThroughTwoRestoresStopsNoWrite(t *testing.T) {
	bin := postgresWithPgDump(t)
	w := start(t, serialLines, devcluster.Options{LogServers: 1, Nodes: 2, Postgres: localpg.Options{Bin: bin}})
	run, present, away := w.mustRunPrograms(bin), w.Nodes[0], w.Nodes[1]
	insert := func() bool {
		u := w.connect(1, client.Options{Addrs: []string{present.Addr}})
		defer u.Close()
		u.complete(`{"from": "line"}`, nil)
		return w.savedUnlessWritesStop(u.insertLine())
	}
	mustInsert := func() {
		if w.settled(present); !insert() {
			t.Fatal("writes wait before the node is back")
		}
	}
	restore := func() { w.pause(); run(inPlace); w.resume("--whole", "--skip-ids=s=1000"); mustInsert() }
	w.untilMarked()
	run(dumpWith)
	restore()
	w.settled()
	w.must(away.Stop())
	restore()
	restore()
	w.Postgres.Shutdown()
	w.startPostgres()
	mustInsert()

	w.restart(away)
	if w.settled(); !insert() {
		t.Error("a node that came back has stopped all writes")
	}
}

func TestAnInsertTakesNoLostIDAfterOneSnapshotOfEveryDisk(t *testing.T) {
	w := start(t, serialLines, devcluster.Options{})
	restore := w.snapshotDisks(w.Nodes...)
	w.exec("INSERT INTO line DEFAULT VALUES")
	lost := w.value("SELECT id FROM line")
	w.settled()
	restore()
	w.startLevada()

	u := w.connect(1, client.Options{})
	u.complete(`{"from": "line"}`, nil)
	if w.savedUnlessWritesStop(u.insertLine()) && w.value("SELECT id FROM line") == lost {
		t.Errorf("an insert before levada resume has taken the lost id %s", lost)
	}
}

func TestARestartWithoutTheSlotAndTheLogStopsNoWrite(t *testing.T) {
	w := start(t, serialLines, devcluster.Options{})
	w.untilMarked()
	w.must(w.Nodes[0].Stop())
	w.must(os.RemoveAll(w.Nodes[0].Data + "/log"))
	w.Postgres.Shutdown()
	w.startPostgres()
	w.exec("SELECT pg_drop_replication_slot(slot_name) FROM pg_replication_slots")
	w.Postgres.Shutdown()
	w.startPostgres()
	w.startLevada()

	u := w.connect(1, client.Options{})
	if u.complete(`{"from": "line"}`, nil); !w.savedUnlessWritesStop(u.insertLine()) {
		t.Error("writes wait, though only the slot and the log were lost")
	}
}

func TestARestartedSequenceMovesOnlyByItsMarginAfterARestoreOfRows(t *testing.T) {
	w := start(t, numberedLines, devcluster.Options{})
	w.resume("--skip-ids=s=5000")
	w.exec("ALTER SEQUENCE s RESTART")
	w.pause()
	w.resume("--rows-only", "--skip-ids=s=500")
	w.exec("INSERT INTO line DEFAULT VALUES")
	if id := w.value("SELECT id FROM line"); id > "1000" {
		t.Errorf("a restarted sequence has jumped to %s", id)
	}
}

func TestADelayedStandbyThatIsMadeAnewAfterARestoreHoldsUpNoCommit(t *testing.T) {
	w := start(t, serialLines, devcluster.Options{})
	delayed := localpg.Options{Settings: map[string]string{"recovery_min_apply_delay": "1h"}}
	standby := pgtest.Standby(t, w.Postgres, "next", delayed)
	w.until("the standby is known", func() bool { return w.value(knownStandbys) == "1" })
	w.must(w.Standbys(w.ctx(), "--may-promote", "next"))
	restore := w.snapshotDisks()
	standby.Kill()
	w.killLevada() // or it may see the new standby replay up to its first commit
	restore()
	w.exec("SELECT pg_drop_replication_slot('next')")
	pgtest.Standby(t, w.Postgres, "next", delayed)
	w.exec("INSERT INTO line DEFAULT VALUES")
	w.untilReplicated()
	if resumed := w.levada("resume", "--upstream", w.Upstream, "--wait=10s", "--skip-ids=0"); resumed.status != 0 {
		t.Errorf("commits wait for a standby that was made anew: %s", resumed.text)
	}
}
