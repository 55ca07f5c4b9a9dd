package e2e

import (
	"errors"
	"testing"

	"github.com/levada-sync/levada/client"
	"github.com/levada-sync/levada/internal/dev/devcluster"
	"github.com/levada-sync/levada/internal/dev/localpg"
)

// stopAsTheLastRelease has the node's next start upgrade the installation.
func (w *world) stopAsTheLastRelease() {
	w.untilMarked()
	w.must(w.Nodes[0].Stop())
	w.exec("UPDATE levada.meta SET version = version - 1")
}

func TestAnUpgradeDuringARestartOfPostgresKeepsTheEpoch(t *testing.T) {
	t.Parallel()
	w := start(t, serialLines, devcluster.Options{})
	epoch := w.value(theEpoch)
	w.stopAsTheLastRelease()
	w.Postgres.Shutdown()
	w.startPostgres()
	if w.restart(w.Nodes[0]); w.value(theEpoch) != epoch {
		t.Error("the upgrade has started a new epoch")
	}
}

func TestAnUpgradeTogetherWithPgUpgradeHoldsNoWrite(t *testing.T) {
	t.Parallel()
	postgres := localpg.Options{Bin: postgresOfVersion(t, "17")}
	w := start(t, openTables("CREATE TABLE line (id int PRIMARY KEY)", "line"), devcluster.Options{Postgres: postgres})
	u := w.connect(1, client.Options{})
	u.save(client.Insert("line", client.Values{"id": 1}))
	w.stopAsTheLastRelease()
	queued := u.write(client.Insert("line", client.Values{"id": 2}))
	w.upgradePostgres(postgres)
	if err := queued.Wait(w.ctx()); errors.Is(err, client.ErrHeld) {
		t.Error("a write from the downtime is held")
	} else {
		w.must(err)
	}
}
