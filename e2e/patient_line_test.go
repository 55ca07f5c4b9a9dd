package e2e

import (
	"testing"
	"time"

	"github.com/levada-sync/levada/client"
	"github.com/levada-sync/levada/internal/dev/devcluster"
)

// One user, within every limit, sends writes that lock two of its own rows in opposite orders.
func TestDeadlockingWritesHoldUpNoOtherUser(t *testing.T) {
	t.Parallel()
	// Under a rule with a subquery, the user's writes would take turns at its membership, and never deadlock.
	w := start(t, bank.but(`"write": `+inTeam, `"write": ["team", "=", {"auth": "sub"}]`), devcluster.Options{})
	touch := func(ids ...int) (ops []client.Op) {
		for _, id := range ids {
			ops = append(ops, client.Update("note", client.Values{"id": id, "body": "touched"}))
		}
		return ops
	}
	repeat := func(id, times int) (ids []int) {
		for range times {
			ids = append(ids, id)
		}
		return ids
	}
	honest := w.connect(1, client.Options{})
	bulk := func() time.Duration { // 60 of its own notes in one write
		var ids []int
		for id := 1; len(ids) < 60; id += 4 {
			ids = append(ids, id)
		}
		return honest.saveOnIdleMachine(touch(ids...)...)
	}
	bulk()
	alone := bulk()

	var sockets []*user
	for range 200 {
		sockets = append(sockets, w.connect(2, client.Options{}))
	}
	for _, u := range sockets {
		u.await("it is live", func(s *client.Snapshot) bool { return s.Live })
	}
	for range 3 {
		for i, u := range sockets {
			rows := []int{2, 6}
			u.write(touch(append(repeat(rows[i%2], 50), rows[1-i%2])...)...)
		}
	}
	time.Sleep(3 * time.Second)
	w.until("its writes are in each other's way", func() bool { return w.stat("write_retries") > 0 })
	waits := []time.Duration{bulk(), bulk(), bulk()}
	t.Logf("alone %v; beside the other user %v; %d retries", alone, waits, w.stat("write_retries"))
	if min(waits[0], waits[1], waits[2]) > 3*time.Second {
		t.Fatalf("a write of 60 rows that nobody else locks took %v alone, and %v beside that user", alone, waits)
	}
}
