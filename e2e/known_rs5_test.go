//go:build knownbugs

package e2e

import (
	"fmt"
	"testing"
)

func TestAQueuedWriteReachesABackupsRowWhoseKeyWasNotYetListed(t *testing.T) {
	for _, synced := range []bool{true, false} {
		t.Run(fmt.Sprint("synced=", synced), func(t *testing.T) {
			t.Parallel()
			b := startBilling(t, scrambled, "", synced)
			b.untilKeyed(b.add("listed"))
			b.must(b.Nodes[0].Stop()) // so that the backup is sure to come before the listing
			kept := b.add("kept")
			putBack := b.snapshotDisks()
			b.restart(b.Nodes[0])
			b.loseABill()
			write := b.refer(1, kept)
			putBack()
			b.exec(touchBills)
			b.restart(b.Nodes[0])
			b.online.Store(true)
			if err := write.Wait(b.ctx()); err != nil {
				t.Errorf("a write by a key of the backup was rejected: %v", err)
			}
		})
	}
}
