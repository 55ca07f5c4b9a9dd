//go:build knownbugs

package core

import (
	"encoding/json"
	"fmt"
	"strings"
	"testing"
)

func TestAQueueThatWaitsForIDsIsNotReplayedOnceForEach(t *testing.T) {
	const rows = 100
	h, replays := liveHarness(t), 0
	h.writes.mutators["count"] = func(*Guess, json.RawMessage) error { replays++; return nil }
	for i := range rows {
		h.write(strings.ReplaceAll(newNote, temporary, fmt.Sprint(leastTemporaryID+i)))
		h.write(strings.ReplaceAll(editNote, temporary, fmt.Sprint(leastTemporaryID+i)))
	}
	if _, err := h.Mutate("count", nil); err != nil {
		t.Fatal(err)
	}
	for i := range uint64(rows) {
		h.patch(savedWith(2*i+1, "note", fmt.Sprint(i+3)), map[int64]string{int64(i + 3): "new"})
	}
	if replays > rows/2 {
		t.Errorf("the queue was replayed %d times", replays)
	}
}
