package core

import (
	"testing"

	"github.com/levada-sync/levada/protocol"
)

func TestTheEndOfASessionTakesTheRowsAndLeavesTheWrites(t *testing.T) {
	h := liveHarness(t)
	h.write(`{"insert": "note", "row": {"id": 3, "text": "c"}}`)
	h.say(&protocol.Error{Code: protocol.Unauthorized, Action: protocol.Stop, RetryMS: 1})
	h.shows(1, "complete 1:a 2:b 3:c")

	h.SetToken(h.now, jwt(`{"sub": 1}`))
	h.connect()
	h.say(&protocol.Stored{Step: h.position.Step})
	h.say(protocol.SessionEnded())
	h.shows(1, "complete 3:c")
	h.SetToken(h.now, jwt(`{"sub": 1}`))
	if hello := h.connect(); hello.Held != nil {
		t.Error("it resumes from a record of the rows that it has forgotten")
	}
	h.crash()
	h.take()
	h.shows(1, "partial 3:c")
}
