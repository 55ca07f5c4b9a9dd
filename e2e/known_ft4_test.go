//go:build knownbugs

package e2e

import (
	"encoding/json"
	"fmt"
	"testing"

	"github.com/levada-sync/levada/protocol"
)

// A client of ba107268 gives its position in its hello, and no basis with a write.
func TestAnEarlierReleasesQueuedWriteReachesNoNewRow(t *testing.T) {
	w, run := startLibrary(t)
	run(`pg_dump -Fc -f dump "$APP"`)
	w.exec(addToLibrary("lost"))
	w.untilWitnessed("book", 1)
	w.markedVersion()
	s := w.dial()
	s.send(hello(1, ""))
	welcome := s.next().(*protocol.Welcome)
	position, err := json.Marshal(protocol.Position{Epoch: welcome.Epoch, History: welcome.History, Version: s.next().(*protocol.Patch).Version})
	w.must(err)

	w.Nodes[0].Kill()
	run(inPlace)
	w.exec(addToLibrary("new"))
	w.resume("--wait=0")
	w.restart(w.Nodes[0])
	s = w.dial()
	s.send(hello(1, fmt.Sprintf(`, "client": %q, "position": %s`, welcome.Client, position)))
	s.next()
	s.send(`{"type": "write", "id": 1, "settled": 0, "ops": [{"delete": "book", "row": {"id": 1}}]}`)
	for settled := false; !settled; {
		patch, _ := s.next().(*protocol.Patch)
		settled = patch != nil && patch.Ledger != nil && patch.Ledger.Last == 1
	}
	if w.value("SELECT count(*) FROM book") == "0" {
		t.Error("a queued write has deleted a new row")
	}
}
