package e2e

import (
	"context"
	"fmt"
	"math/rand/v2"
	"sync"
	"testing"
	"time"

	"github.com/coder/websocket"

	"github.com/levada-sync/levada/client"
	"github.com/levada-sync/levada/internal/dev/devcluster"
	"github.com/levada-sync/levada/internal/query"
	"github.com/levada-sync/levada/protocol"
)

// The collector does not see slabs, so a hold that is never released lasts as long as the engine.
func TestHoweverClientsLeaveTheirMemoryComesBack(t *testing.T) {
	t.Parallel()
	w := start(t, growingBank.with("grace_s", "0.3"), devcluster.Options{})
	w.exec("INSERT INTO note SELECT n, n % 4, repeat(md5(n::text), 20) FROM generate_series(401, 4000) n")
	atFirst := w.stat("slab_bytes")
	// An event is SQL that runs again and again while clients come and go.
	for _, event := range []string{
		"SELECT",
		"ALTER TABLE note ADD stars int4 DEFAULT 5; UPDATE note SET stars = 1 WHERE id % 9 = 0; ALTER TABLE note DROP stars",
		"ALTER TABLE note ALTER body TYPE varchar(5000) USING body || '!'; ALTER TABLE note ALTER body TYPE text",
		"UPDATE note SET body = reverse(body)",
		"UPDATE member SET team = (team + 1) % 4",
		"CREATE TEMP TABLE kept ON COMMIT DROP AS TABLE note; TRUNCATE note; INSERT INTO note TABLE kept",
	} {
		ctx, stop := context.WithCancel(w.ctx())
		var writers, visitors sync.WaitGroup
		for sql, gap := range map[string]time.Duration{event: 300 * time.Millisecond, editSomeNotes: 10 * time.Millisecond} {
			writers.Go(func() {
				every(ctx, gap, func() { _, _ = w.db.Exec(w.Context(), sql) }) // the two may deadlock
			})
		}
		for i := range 12 {
			visitors.Go(func() {
				for visit := range 6 {
					w.dropIn(1+i/2+visit, rand.New(rand.NewPCG(uint64(i), uint64(visit))))
				}
			})
		}
		visitors.Wait()
		stop()
		writers.Wait()
		var left string
		t.Cleanup(func() {
			if left != "" {
				t.Errorf("after %q the node was left with %s", event, left)
			}
		})
		w.until("the node holds nothing", func() bool {
			stats, err := w.Nodes[0].Stats(w.Context())
			w.must(err)
			left = ""
			for _, name := range []string{"groups", "views", "rows_held", "view_bytes", "slab_used_bytes", "clients_waiting", "clients_loading"} {
				if stats[name] != 0 {
					left += fmt.Sprintf("%s=%d ", name, stats[name])
				}
			}
			return left == ""
		})
	}

	// An engine that ends must give up its slabs whole, with whatever its clients held.
	u := w.connect(1, client.Options{})
	u.complete(`{"from": "note"}`, nil)
	first := u.Snapshot().Position.Epoch
	if used := w.stat("slab_used_bytes"); used < 100_000 {
		t.Errorf("a thousand notes count as %d bytes", used)
	}
	var visitors sync.WaitGroup
	for i := range 12 {
		visitors.Go(func() { w.dropIn(2+i, rand.New(rand.NewPCG(uint64(i), 0))) })
	}
	w.exec("DELETE FROM levada.epoch")
	u.await("it is in a new epoch", func(s *client.Snapshot) bool { return s.Position.Epoch != first })
	visitors.Wait()
	u.Close()
	w.until("everybody has left", func() bool { return w.stat("sockets") == 0 })
	w.exec("DELETE FROM levada.epoch")
	w.until("the node has only the slabs that it began with", func() bool {
		stats, err := w.Nodes[0].Stats(w.Context())
		w.must(err)
		return stats["version"] > 0 && stats["slab_bytes"] <= atFirst
	})
}

const editSomeNotes = "UPDATE note SET body = md5(random()::text) WHERE id IN (SELECT (random() * 4000)::int FROM generate_series(1, 8))"

// dropIn is one client that stays for a moment. It leaves in good order, or else without having read all that it was sent.
func (w *world) dropIn(person int, rng *rand.Rand) {
	someNotes := func() string {
		return fmt.Sprintf(`{"from": "note", "where": ["team", "=", %d], "order": [["body", "desc"]], "limit": %d,
			"related": {"accounts": {"from": "account", "on": {"team": "team"}, "limit": 3}}}`, rng.IntN(4), 1+rng.IntN(300))
	}
	linger := func() { time.Sleep(time.Duration(rng.IntN(80)) * time.Millisecond) }
	if rng.IntN(2) == 0 {
		conn, _, err := websocket.Dial(w.Context(), "ws://"+w.Nodes[0].Addr+"/sync", nil)
		if err != nil {
			w.Error(err)
			return
		}
		defer conn.CloseNow()
		text := hello(person, fmt.Sprintf(`, "queries": [{"id": 1, "query": {"from": "note"}}, {"id": 2, "query": %s}]`, someNotes()))
		_ = conn.Write(w.Context(), websocket.MessageText, []byte(text)) // the node may have refused it already
		for range rng.IntN(3) {
			_, _, _ = conn.Reader(w.Context()) // which leaves a patch unread
		}
		linger()
		return
	}
	guestOf := make(chan int, 4)
	u := w.connect(person, client.Options{Token: func(context.Context) (string, error) {
		return sign(person, time.Hour, query.Values{"guest": fmt.Appendf(nil, "[%d]", len(guestOf))}), nil
	}})
	defer u.Close()
	for i := range cap(guestOf) {
		q, err := u.Open(someNotes(), nil)
		if err == nil && i%2 == 0 {
			_, err = q.Complete(w.ctx())
		}
		if err != nil && codeOf(err) != protocol.Migrating {
			w.Errorf("person %d: %v; its sockets ended with %s", person, err, u.closed())
			return
		}
		if linger(); rng.IntN(2) == 0 {
			q.Close()
		}
		guestOf <- i
		u.RefreshToken()
	}
}
