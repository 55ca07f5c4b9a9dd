//go:build knownbugs

package core

import (
	"encoding/json"
	"testing"

	"github.com/levada-sync/levada/protocol"
)

// The first user's app is offline, and never gets a token. The next process has another user's.
func TestWritesFromBeforeAnyTokenAreNotSentAsAnotherUser(t *testing.T) {
	h := newHarness(t)
	h.Core = New(testConfig(), h.now)
	h.TokenFailed(h.now)
	var ops []protocol.Op
	if err := json.Unmarshal([]byte(`[{"delete": "note", "row": {"id": 1}}]`), &ops); err != nil {
		t.Fatal(err)
	}
	if _, err := h.Write(ops); err != nil {
		return // to refuse a write that has no user is safe
	}
	h.take()

	c, err := Restore(testConfig(), h.now, h.disk)
	if err != nil {
		t.Fatal(err)
	}
	if c.SetToken(h.now, jwt(`{"sub": 2}`)); c.mayDial() && len(c.writes.pending) > 0 {
		t.Fatalf("the write now belongs to the user %s", c.token.user)
	}
}
