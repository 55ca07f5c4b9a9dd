package e2e

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/levada-sync/levada/client"
	"github.com/levada-sync/levada/internal/dev/devcluster"
)

// pageArchive has a query that costs a node some milliseconds for each client, and the client nothing.
var pageArchive = app{
	ddl: `
CREATE TABLE paper (id int8 PRIMARY KEY, pages int8 NOT NULL);
INSERT INTO paper SELECT n, n % 100 FROM generate_series(1, 45000) n;`,
	config: `{"tables": {"paper": {}}, "rules": {"paper": {"read": true}}}`,
}

const archivedPagesSince = `{"from": "paper", "where": ["id", ">", {"param": "since"}], "aggregate": ["sum", "pages"]}`

// The line is made ever longer until some of it is sent on, however quick the machine is. These clients know no other node, so
// they come back, and must be served all the same.
func TestANodeSendsAPartOfItsLineToAnIdleNode(t *testing.T) {
	w := start(t, pageArchive, devcluster.Options{LogServers: 1, Tailers: 1, Nodes: 2, Tune: func(p *devcluster.Process) {
		p.Env = append(p.Env, "GOMAXPROCS=1")
	}})
	busy, arrived, line := w.Nodes[0], 0, 300
	var waiting []*user
	allServed := func() bool {
		waiting = slices.DeleteFunc(waiting, func(u *user) bool {
			served := u.Snapshot().Live
			if served {
				u.Close()
			}
			return served
		})
		return len(waiting) == 0
	}
	w.until("some are sent on", func() bool {
		line += 2
		for allServed(); len(waiting) < line; arrived++ {
			u := w.connect(arrived+1, client.Options{Addrs: []string{busy.Addr}})
			u.open(archivedPagesSince, client.Values{"since": arrived})
			waiting = append(waiting, u)
		}
		return w.stat("clients_sent_on", busy) > 0
	})
	w.until("all are served", allServed)
}

// After a new epoch, or a restart of all nodes, one node is ready first, and every client finds it. The others are ready a
// little later. They must then share the clients that still wait, and not stand idle beside that line.
func TestWaitingClientsSpreadToANodeThatIsReadyLater(t *testing.T) {
	needsIdleCores(t)
	const people, watched = 6000, 10 * time.Second
	w := start(t, pageArchive, devcluster.Options{LogServers: 1, Tailers: 1, Nodes: 2, Tune: func(p *devcluster.Process) {
		p.Env = append(p.Env, "GOMAXPROCS=1")
	}})
	first, later := w.Nodes[0], w.Nodes[1]
	w.must(later.Stop())

	var users []*user
	for i := range people {
		u := w.connect(i+1, client.Options{})
		u.open(archivedPagesSince, client.Values{"since": i})
		users = append(users, u)
	}
	waiting := func() (n int) {
		for _, u := range users {
			if !u.Snapshot().Live {
				n++
			}
		}
		return n
	}
	for end := time.Now().Add(10 * time.Second); time.Now().Before(end) && w.stat("sockets", first) < people; {
		time.Sleep(100 * time.Millisecond)
	}

	w.restart(later)
	before, servedBefore := waiting(), w.stat("groups", first)
	if before < people/4 {
		t.Skipf("only %d clients were still waiting, so this machine is too quick for the test", before)
	}
	for end := time.Now().Add(watched); time.Now().Before(end) && waiting() > 0; {
		time.Sleep(200 * time.Millisecond)
	}
	byFirst, byLater, left := w.stat("groups", first)-servedBefore, w.stat("groups", later), waiting()
	result := fmt.Sprintf("%d clients were waiting when the second node became ready; in the next %v the first node loaded %d "+
		"and the second %d; %d still wait, and the lines are %d and %d long",
		before, watched, byFirst, byLater, left, w.stat("clients_waiting", first), w.stat("clients_waiting", later))
	if 4*byLater < byFirst {
		t.Fatal(result)
	}
	t.Log(result)
}
