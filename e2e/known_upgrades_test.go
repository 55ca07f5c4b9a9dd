//go:build knownbugs

package e2e

import (
	"errors"
	"testing"

	"github.com/levada-sync/levada/client"
	"github.com/levada-sync/levada/internal/dev/devcluster"
	"github.com/levada-sync/levada/internal/dev/localpg"
	"github.com/levada-sync/levada/protocol"
)

// stopAsTheLastRelease has the node's next start upgrade the installation.
func (w *world) stopAsTheLastRelease() {
	w.untilMarked()
	w.must(w.Nodes[0].Stop())
	w.exec("UPDATE levada.meta SET version = version - 1")
}

func TestAnUpgradeDuringARestartOfPostgresKeepsTheEpoch(t *testing.T) {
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

// A client of cfea3f0c cannot hold a write, and gives no basis before its first patch. To tell it to upgrade would do.
func TestAnOlderAppOnANewDeviceIsNotStoppedByAPastRestore(t *testing.T) {
	w := start(t, openTables("CREATE TABLE line (id int PRIMARY KEY)", "line"), devcluster.Options{})
	w.resume("--rows-only")
	w.settled()
	s := w.dial()
	s.send(hello(1, ""))
	if _, welcomed := s.next().(*protocol.Welcome); !welcomed {
		return
	}
	s.send(`{"type": "write", "id": 1, "settled": 0, "origin": "zz_run.1",
		"ops": [{"insert": "line", "row": {"id": 1}}]}`)
	waits := func() bool { return w.stat("older_clients_waiting") > 0 }
	w.until("it is saved or waits", func() bool { return waits() || w.value("SELECT min(id) FROM line") == "1" })
	if waits() {
		t.Error("a new device's first write waits for an upgrade of its app")
	}
}
