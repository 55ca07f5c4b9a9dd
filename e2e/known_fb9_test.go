//go:build knownbugs

package e2e

import "testing"

func TestAQueuedWriteReachesTheLatestRowThatAKilledNodeHadSent(t *testing.T) {
	for range 6 { // a mark that happens to follow the row hides the bug
		editTheLatestRowAcrossRestarts(t, func(w *world) {
			w.Nodes[0].Kill()
			w.must(w.Nodes[0].Wipe()) // so that it has certainly not stored that version
		})
	}
}
