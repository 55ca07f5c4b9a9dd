//go:build knownbugs

package e2e

import (
	"testing"

	"github.com/levada-sync/levada/client"
	"github.com/levada-sync/levada/internal/dev/devcluster"
	"github.com/levada-sync/levada/internal/dev/localpg"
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
