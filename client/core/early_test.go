package core

import (
	"testing"

	"github.com/levada-sync/levada/protocol"
)

// foretell gives a new socket the ledger of its first patch.
func (h *harness) foretell(last uint64, runs string) {
	h.Receive(h.now, h.last.Socket, protocol.AppendLedger(nil, &protocol.Ledger{Last: last, Runs: protocol.Runs(runs)}), true)
	h.take()
}

func TestWritesGoAheadOfAFirstPatchOnlyFromALedgerThatIsTheirOwn(t *testing.T) {
	h := storedHarness(t)
	h.write(deleteNote)
	h.write(deleteNote)
	for _, c := range []struct {
		last       uint64
		runs, want string
	}{{3, h.writes.launch, ""}, {1, "another", ""}, {1, h.writes.launch, "write 2 settled 0"}} {
		h.reconnect()
		h.foretell(c.last, c.runs)
		h.sent(c.want)
	}
	h.write(deleteNote)
	h.sent("write 3 settled 0")
	h.patch(first(ledger(1)), nil)
	h.sent("")
}

func TestWritesThatANodeHasRefusedEarlyWaitForTheFirstPatch(t *testing.T) {
	h := storedHarness(t)
	h.write(deleteNote)
	h.reconnect()
	h.foretell(0, "")
	h.sent("write 1 settled 0")
	h.say(protocol.Errorf(protocol.WriteGap, "the ledger is full"))
	h.connect()
	h.foretell(0, "")
	h.sent("")
	h.patch(first(ledger(0)), nil)
	h.sent("write 1 settled 0")
}
