package e2e

import (
	"fmt"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/levada-sync/levada/client"
	"github.com/levada-sync/levada/internal/dev/devcluster"
)

// One user stores 15 entries of 1 MB, and then changes their stars, in writes of 700 bytes.
func TestSmallUpdatesOfLongRowsWaitForTheirUsersQuota(t *testing.T) {
	t.Parallel()
	const rows, sockets, attack = 15, 8, 30 * time.Second
	w := start(t, privateEntries, devcluster.Options{})
	honest := w.connect(1, client.Options{})
	honest.complete(ownEntries, nil)
	honest.save(client.Insert("entry", client.Values{"id": 1, "owner": 1}))
	star := func(n int) client.Op { return client.Update("entry", client.Values{"id": 1, "stars": n}) }
	honest.save(star(1))
	began := time.Now()

	attacker := w.connect(attackerID, client.Options{})
	for id := range rows {
		attacker.save(client.Insert("entry", client.Values{"id": 100 + id, "owner": attackerID, "body": strings.Repeat("x", 1_000_000)}))
	}
	attacker.Close()

	ctx := t.Context()
	for range sockets {
		h := w.attackerSocket(t.Context())
		go func() {
			tick := time.Tick(10 * time.Millisecond)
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
	honestWrites := 2
	for end := time.Now().Add(attack); time.Now().Before(end); time.Sleep(200 * time.Millisecond) {
		honestWrites++
		if took := honest.saveOnIdleMachine(star(honestWrites)); took > 3*time.Second {
			t.Fatalf("one user's small writes kept another user's commit from its client for %v", took)
		}
	}
	w.until("the attacker's writes have to wait", func() bool { return w.stat("writes_paced") > 0 })
	honest.untilVisible()
	// Its quota is 64 MiB and then 1 MiB a second, and the writes that were running when that was spent come on top.
	saved, _ := strconv.Atoi(w.value("SELECT sum(last) - $1 FROM levada.ledger", rows+honestWrites))
	if most := (64+int(time.Since(began).Seconds()))/(rows-1) + sockets + 1; saved > most {
		t.Errorf("one user made every node copy its long rows %d times, where its quota allows %d", saved, most)
	}
}
