package core

import (
	"testing"

	"github.com/levada-sync/levada/protocol"
)

func TestABriefContentTellsEveryRowApart(t *testing.T) {
	h := liveHarness(t)
	notes := map[int64]string{}
	for id := range int64(120) {
		notes[id+10] = "x"
	}
	h.patch(protocol.Patch{}, notes)
	for salt := range protocol.Salt(1000) { // about 15 of these give two rows the same check
		h.synced.salt, h.synced.replica.Salt = salt+1, salt+1
		index, _ := h.synced.content(true).Index()
		for id, text := range h.notes {
			if _, found := index.Find(h.noteFingerprint(id, text)); !found || index.Salt != h.synced.salt {
				t.Fatalf("beginning with the salt %d, note %d would be sent again", salt+1, id)
			}
		}
	}
}
