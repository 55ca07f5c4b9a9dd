package e2e

import (
	"strings"
	"testing"
	"time"

	"github.com/coder/websocket"

	"github.com/levada-sync/levada/internal/dev/devcluster"
)

// Each of 64 accounts sends one message of just under 1 MiB. One account may have only 17 such messages
// in the node at once, which take over 400 MiB.
func TestWritesThatWaitAreNotKeptDecoded(t *testing.T) {
	const sockets, mostMiB = 64, 1024 // eight times what all large messages together are allowed
	w := start(t, privateEntries, devcluster.Options{})
	before := w.nodeStatusMiB("RssAnon")
	ops := strings.Repeat(`{},`, (1<<20-100)/3)
	text := []byte(`{"type":"write","id":1,"ops":[` + ops + `{}]}`)
	var all []*attackerSocket
	for i := range sockets {
		all = append(all, w.socketOf(t.Context(), attackerID+i))
	}
	for _, h := range all {
		_ = h.conn.Write(w.ctx(), websocket.MessageText, text) // the node may refuse it
	}
	peak := 0
	for range 150 {
		time.Sleep(100 * time.Millisecond)
		peak = max(peak, w.nodeStatusMiB("RssAnon"))
	}
	t.Logf("the node had %d MiB before, %d at most, and %d after 15 s", before, peak, w.nodeStatusMiB("RssAnon"))
	if peak-before > mostMiB {
		t.Errorf("%d messages of as many users, of 1 MiB each, took %d MiB of the node's memory", sockets, peak-before)
	}
}
