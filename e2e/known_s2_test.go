//go:build knownbugs

package e2e

import (
	"context"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/levada-sync/levada/client"
	"github.com/levada-sync/levada/internal/devcluster"
)

// One user stores 15 entries of 1 MB, and then changes their stars, in writes of 700 bytes.
func TestSmallUpdatesOfLongRowsDelayNoOtherUser(t *testing.T) {
	const rows, sockets, attack = 15, 8, 30 * time.Second
	w := start(t, privateEntries, devcluster.Options{})
	honest := w.connect(1, client.Options{})
	honest.complete(ownEntries, nil)
	honest.save(client.Insert("entry", client.Values{"id": 1, "owner": 1}))
	star := func(n int) client.Op { return client.Update("entry", client.Values{"id": 1, "stars": n}) }
	t.Logf("before the attack, an honest write is settled in %v", honest.timeSave(time.Minute, star(1)))

	attacker := w.connect(attackerID, client.Options{})
	for id := range rows {
		attacker.save(client.Insert("entry", client.Values{"id": 100 + id, "owner": attackerID, "body": strings.Repeat("x", 1_000_000)}))
	}
	attacker.Close()

	ctx, stop := context.WithTimeout(t.Context(), attack)
	defer stop()
	for range sockets {
		h := w.attackerSocket(t.Context())
		go func() {
			tick := time.Tick(10 * time.Millisecond) // a socket's default rate
			for id := uint64(1); ctx.Err() == nil; id++ {
				var ops []string
				for row := range rows {
					ops = append(ops, fmt.Sprintf(`{"update":"entry","row":{"id":%d,"stars":%d}}`, 100+row, id))
				}
				if <-tick; h.write(id, ops) != nil {
					return
				}
			}
			h.conn.CloseNow()
		}()
	}
	var waits []time.Duration
	worst, memory := time.Duration(0), 0
	for n := 2; ctx.Err() == nil; n++ {
		wait := honest.timeSave(time.Minute, star(n))
		waits, worst, memory = append(waits, wait), max(worst, wait), max(memory, w.nodeStatusMiB("RssAnon"))
		time.Sleep(200 * time.Millisecond)
	}
	t.Logf("during it: %v; %d writes saved in all; the node's memory reached %d MiB; its sockets ended with %s",
		waits, w.stat("writes_saved"), memory, honest.closed())
	if worst > 3*time.Second {
		t.Errorf("%v of one user's small writes kept another user's commit from its client for %v", attack, worst)
	}
}
