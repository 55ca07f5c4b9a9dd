package e2e

import (
	"testing"

	"github.com/levada-sync/levada/client"
	"github.com/levada-sync/levada/internal/dev/devcluster"
	"github.com/levada-sync/levada/internal/dev/localpg"
	"github.com/levada-sync/levada/internal/pg"
)

func TestAMoveThatLosesNoRowHoldsNoWriteOfAnAppThatOpenedDuringIt(t *testing.T) {
	t.Parallel()
	bin := postgresWithPgDump(t)
	w := start(t, restoredLines, devcluster.Options{Postgres: localpg.Options{Bin: bin}})
	run := w.mustRunPrograms(bin)
	w.exec(addLine)
	w.pause()
	w.settled()
	run(dumpWith)
	for range 3 { // versions go on, though no row changes
		w.exec("SELECT " + pg.HeartbeatSQL)
		w.settled()
	}
	opened := w.queueOffline(1, client.Update("line", client.Values{"id": 1, "n": 1}))
	run(elsewhere)
	w.resume("--whole")
	opened.wantOutcome("saved")
}
