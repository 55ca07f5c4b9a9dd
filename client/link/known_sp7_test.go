//go:build knownbugs

package link

import (
	"testing"
	"time"
)

// Promise 34 allows a longer wait only if the node is healthy. Here a third node is, and so could be dialed.
func TestAnIdleClientLeavesANodeThatFallsSilentTogetherWithItsSpares(t *testing.T) {
	r := restingRig(t, "a", "b", "c")
	if wait := r.until(func(e Effects) bool { return e.Hangup != nil }); wait > 4800*time.Millisecond {
		t.Errorf("it left two silent nodes after %v", wait)
	}
}
