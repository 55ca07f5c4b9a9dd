//go:build knownbugs

package e2e

import (
	"testing"

	"github.com/levada-sync/levada/internal/dev/devcluster"
)

func TestAQueuedWriteReachesNoNewRowByATextKeyThatHasJustGotItsSequence(t *testing.T) {
	w := start(t, openTables("CREATE TABLE task (id text PRIMARY KEY); INSERT INTO task VALUES ('INV-1')", "task"), devcluster.Options{})
	w.exec("CREATE SEQUENCE s START 2; ALTER TABLE task ALTER id SET DEFAULT 'INV-' || nextval('s')")
	deleteALostTask(t, w)
}
