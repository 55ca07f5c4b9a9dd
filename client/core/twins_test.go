package core

import (
	"testing"

	"github.com/levada-sync/levada/protocol"
)

func TestASecondOpeningOfACompleteQueryIsCompleteOffline(t *testing.T) {
	h := liveHarness(t)
	h.Disconnected(h.now, h.last.Socket, errBroken)
	second, other := h.open(allNotes), h.open(`{"from": "note", "limit": 5}`)
	h.take()
	h.shows(second, "complete 1:a 2:b")
	h.shows(other, "partial 1:a 2:b")
}

func TestASecondOpeningIsCompleteOnlyWhileTheFirstIs(t *testing.T) {
	h := liveHarness(t)
	second := h.open(allNotes)
	h.take()
	h.patch(protocol.Patch{}, map[int64]string{2: "c"})
	h.shows(second, "complete 1:a 2:c")
	h.Close(1)
	h.patch(protocol.Patch{}, map[int64]string{1: ""})
	h.shows(second, "partial 2:c")
	h.patch(protocol.Patch{Queries: complete(second)}, map[int64]string{1: "a"})
	h.shows(second, "complete 1:a 2:c")
}
