//go:build knownbugs

package e2e

import (
	"testing"

	"github.com/levada-sync/levada/internal/dev/devcluster"
)

// No update reaches a client from the end of an epoch until a node has copied every table.
func TestAnUpgradeNeedsNoNewCopy(t *testing.T) {
	w := start(t, openTables("CREATE TABLE item (id int PRIMARY KEY)", "item"), devcluster.Options{})
	w.Nodes[0].Interrupt()
	epoch := w.value("SELECT id FROM levada.epoch")
	w.exec("UPDATE levada.meta SET version = 28")
	w.must(w.Nodes[0].Start())
	w.must(w.Nodes[0].WaitReady(w.ctx()))
	w.settled()
	if w.value("SELECT id FROM levada.epoch") != epoch {
		t.Error("the upgrade has ended the epoch")
	}
}
