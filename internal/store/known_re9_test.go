//go:build knownbugs

package store

import (
	"testing"
	"time"
)

// Each peer has made its own first copy, so they have no run in common.
func TestAFetchLeavesASlowSourceWhoseRunsNoOtherPeerHas(t *testing.T) {
	source, _ := openLoaded(t, newWorld(2), testTuning(), 1000)
	helper, _ := openLoaded(t, newWorld(2), testTuning(), 1000)
	slow, second := stuck{connectTo(t, source, nil), func() {}}, connectTo(t, helper, func([]byte) {})
	giveUp := time.AfterFunc(10*time.Second, func() { slow.Close() })
	_ = reopened(t, t.TempDir()).Fetch(slow, []func() (Peer, error){func() (Peer, error) { return second, nil }}, acceptAny)
	if !giveUp.Stop() {
		t.Error("the fetch waited for its slow source beside an idle helper")
	}
}
