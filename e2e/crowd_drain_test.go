package e2e

import (
	"context"
	"fmt"
	"net"
	"sync/atomic"
	"testing"
	"time"

	"github.com/levada-sync/levada/client"
	"github.com/levada-sync/levada/internal/dev/devcluster"
)

// bookOfEntries has a query that costs a node some milliseconds for each client, and the client nothing.
var bookOfEntries = app{
	ddl: `
CREATE TABLE entry (id int8 PRIMARY KEY, amount int8 NOT NULL);
INSERT INTO entry SELECT n, n % 100 FROM generate_series(1, 45000) n;`,
	config: `{"tables": {"entry": {}}, "rules": {"entry": {"read": true}}}`,
}

const bookEntriesSince = `{"from": "entry", "where": ["id", ">", {"param": "since"}], "aggregate": ["sum", "amount"]}`

// drainBriefly is for a test with a client that cannot move, beside which each drain takes nearly all its time.
func drainBriefly(p *devcluster.Process) {
	if p.Role == devcluster.Node {
		p.Args = append(p.Args, "--drain=6s")
	}
}

// The balancer sends every new socket to the draining node for 10 s more, as one does whose health check takes that long.
func TestADrainOutwaitsABalancersHealthCheck(t *testing.T) {
	t.Parallel()
	w := start(t, bank, devcluster.Options{LogServers: 1, Tailers: 1, Nodes: 2})
	staying, leaving := w.Nodes[0], w.Nodes[1]
	var target atomic.Pointer[devcluster.Process]
	target.Store(leaving)
	u := w.connect(1, client.Options{Addrs: []string{leaving.Addr}, Dial: func(_ context.Context, network, _ string) (net.Conn, error) {
		return net.Dial(network, target.Load().Addr)
	}})
	notes := u.complete(teamNotes, u.team())

	stopped := make(chan error)
	go func() { stopped <- leaving.Stop() }()
	w.until("the node drains", func() bool { return status(leaving.Addr, "/ready") == 503 })
	if time.Sleep(10 * time.Second); u.closed() != "[]" {
		t.Fatalf("the drain did not wait: %s", u.closed())
	}
	u.save(client.Insert("note", note(1001, 1, "amid the drain")))
	target.Store(staying)
	w.must(<-stopped)
	if u.agree(notes, notesOfTeam, 1); u.closed() != "[]" {
		t.Errorf("the client was disconnected: %s", u.closed())
	}
}

// A node is drained while the other is still loading earlier arrivals, as in a rolling restart. That line is through
// well within the time that a drain may take, so nobody need be disconnected.
func TestADrainOutwaitsAnotherNodesLine(t *testing.T) {
	needsIdleCores(t)
	for _, line := range []time.Duration{2 * time.Second, 13 * time.Second} {
		t.Run(fmt.Sprint("a line of ", line), func(t *testing.T) {
			w := start(t, bookOfEntries, devcluster.Options{LogServers: 1, Tailers: 1, Nodes: 2, Tune: func(p *devcluster.Process) {
				if p.Role == devcluster.Node {
					p.Env, p.Args = append(p.Env, "GOMAXPROCS=1"), append(p.Args, "--no-balance")
				}
			}})
			leaving, staying := w.Nodes[0], w.Nodes[1]
			next := 0
			arrive := func(n int, addrs ...string) (users []*user) {
				for range n {
					next++
					u := w.connect(next, client.Options{Addrs: addrs})
					u.open(bookEntriesSince, client.Values{"since": next})
					users = append(users, u)
				}
				return users
			}
			await := func(users []*user) {
				for _, u := range users {
					u.await("it is served", func(s *client.Snapshot) bool { return s.Live })
				}
			}
			var moving []*user
			both := arrive(80, w.Addrs()...)
			await(both)
			for _, u := range both {
				if u.Snapshot().Addr == leaving.Addr {
					moving = append(moving, u)
				}
			}
			const sample = 400
			began := time.Now()
			await(arrive(sample, staying.Addr))
			crowd := min(int(line/(time.Since(began)/sample)), 7000)
			arrive(crowd, staying.Addr)
			w.until("they are in line", func() bool { return w.stat("sockets", staying) >= int64(sample+crowd) })

			began = time.Now()
			w.must(leaving.Stop())
			drained := time.Since(began)
			w.until("the line is gone", func() bool { return w.stat("clients_waiting", staying) == 0 })
			await(moving)
			through, dropped := time.Since(began), 0
			for _, u := range moving {
				if u.closed() != "[]" {
					dropped++
				}
			}
			result := fmt.Sprintf("%d of %d clients were disconnected by a drain that ended after %v; the other node's line was through after %v",
				dropped, len(moving), drained.Round(100*time.Millisecond), through.Round(100*time.Millisecond))
			if dropped > 0 && drained < 20*time.Second {
				t.Fatal(result)
			}
			t.Log(result)
		})
	}
}
