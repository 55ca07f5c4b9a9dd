//go:build knownbugs

package groups

import (
	"testing"
	"time"
)

// The user's 20 views need twelve cores, and the node has one simulated core. Repairing all of them once takes 1.2 s.
func TestViewsThatAreOverASecondBehindStillMeet(t *testing.T) {
	n := newNode(t, slowReads(15_000))
	if silence := n.longestSilence(20); silence > 5*time.Second {
		t.Errorf("the client had no patch for %v, and %d queries were refused", silence, n.Stats.Refusals)
	}
}
