//go:build knownbugs

package core

import (
	"encoding/json"
	"testing"

	"github.com/levada-sync/levada/protocol"
)

// The last release stored a guess without noting which of its numbers it had drawn, as this run does for any that it has not.
func TestATemporaryIDInTheLastReleasesStoredGuessIsNeverSent(t *testing.T) {
	h := liveHarness(t)
	guess := protocol.Op{Insert: "note", Row: map[string]json.RawMessage{"id": []byte(temporary)}}
	if _, err := h.Mutate("create", []byte(`{}`), guess); err != nil {
		t.Fatal(err)
	}
	h.take()
	h.crash()
	if h.write(editNote); !h.writes.pending[1].Doomed {
		t.Error("the temporary id is sent as a number")
	}
}
