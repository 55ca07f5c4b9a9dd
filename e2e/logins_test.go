package e2e

import (
	"net"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/jackc/pgx/v5/pgxpool"

	"github.com/levada-sync/levada/client"
	"github.com/levada-sync/levada/internal/dev/devcluster"
	"github.com/levada-sync/levada/internal/dev/localpg"
	"github.com/levada-sync/levada/internal/dev/localpg/pgtest"
)

// slowLogins passes on one connection at a time, as Postgres forks on a full machine: even if the caller has left.
func slowLogins(t *testing.T, target string, each time.Duration) (address string, waiting *atomic.Int64) {
	var turn sync.Mutex
	waiting = new(atomic.Int64)
	return listenWith(t, func(near net.Conn) {
		waiting.Add(1)
		turn.Lock()
		if t.Context().Err() == nil {
			time.Sleep(each)
		}
		turn.Unlock()
		waiting.Add(-1)
		if far, err := net.Dial("tcp", target); err == nil {
			pipe(near, far)
		}
	}), waiting
}

// Six nodes and four logins a second stand for 24 nodes and a primary whose cores are full.
func TestTheNodesOwnLoginsDoNotKeepThemFromABusyNewPrimary(t *testing.T) {
	a := openTables("")
	old := pgtest.Server(t, localpg.Options{})
	pgtest.Exec(t, old.URL("postgres"), a.ddl)
	next := pgtest.Standby(t, old, "next", localpg.Options{})
	slow, waiting := slowLogins(t, addressOf(next), 250*time.Millisecond)
	w := start(t, app{config: a.config}.with("failover_may_lose_writes", "true"), devcluster.Options{
		Upstream: "postgres://postgres@" + addressOf(old) + "," + slow + "/postgres?sslmode=disable",
		Nodes:    6, LogServers: 1,
	})
	holder := w.holdTable(`{"from": "mark", "limit": 1}`)
	w.untilReplicated()
	old.Shutdown()
	for i, addr := range w.Addrs() {
		u := w.connect(2+i, client.Options{Addrs: []string{addr}})
		u.write(client.Update("mark", client.Values{"id": 2, "n": 1}))
	}
	time.Sleep(3 * time.Second) // the outage
	w.must(next.Promote(w.ctx()))
	var err error
	w.db, err = pgxpool.New(t.Context(), next.URL("postgres"))
	w.must(err)
	defer w.db.Close()
	if holder.commitMark(30*time.Second) == nil {
		t.Errorf("30 s after the promotion no commit has arrived, and %d logins wait", waiting.Load())
	}
}
