//go:build knownbugs

package core

import (
	"encoding/json"
	"testing"
)

func TestAStructGetsNoZeroForAValueThatTheRowLacks(t *testing.T) {
	h := liveHarness(t)
	h.write(`{"upsert": "note", "row": {"id": 3}}`)
	text, _ := json.Marshal(h.results[1].Rows[2])
	var note struct{ Text string }
	if json.Unmarshal(text, &note) == nil {
		t.Errorf("the struct has a zero for what Postgres has yet to tell: %s", text)
	}
}
