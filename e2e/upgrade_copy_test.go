package e2e

import (
	"testing"

	"github.com/levada-sync/levada/internal/dev/devcluster"
)

// No update reaches a client from the end of an epoch until a node has copied every table.
func TestAnUpgradeNeedsNoNewCopy(t *testing.T) {
	w := start(t, openTables("CREATE TABLE item (id int PRIMARY KEY)", "item"), devcluster.Options{})
	w.exec("INSERT INTO item VALUES (1), (2)")
	w.settled()
	w.Nodes[0].Interrupt()
	epoch := w.value("SELECT id FROM levada.epoch")
	w.exec("UPDATE levada.meta SET version = 31; DELETE FROM item WHERE id = 1; INSERT INTO item VALUES (3)")
	w.must(w.Nodes[0].Start())
	w.must(w.Nodes[0].WaitReady(w.ctx()))
	w.settled()
	if w.value("SELECT id FROM levada.epoch") != epoch {
		t.Error("the upgrade has ended the epoch")
	}
	if copies, repairs := w.stat("postgres_copies"), w.stat("copy_repairs"); copies != 0 || repairs != 1 {
		t.Errorf("%v copies and %v repairs", copies, repairs)
	}
}
