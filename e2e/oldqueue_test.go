package e2e

import (
	"net"
	"net/url"
	"testing"

	"github.com/levada-sync/levada/client"
	"github.com/levada-sync/levada/internal/dev/devcluster"
)

// newBlackout is a valve that also holds back the news that one end has closed, as a broken network does.
func newBlackout(t *testing.T, target string) *valve {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { listener.Close() })
	v := &valve{Listener: listener}
	go func() {
		for in, err := listener.Accept(); err == nil; in, err = listener.Accept() {
			if out, err := net.Dial("tcp", target); err == nil {
				go v.pass(in, lateClosing{out, v})
				go v.pass(out, lateClosing{in, v})
			}
		}
	}()
	return v
}

type lateClosing struct {
	net.Conn
	by *valve
}

func (c lateClosing) Close() error {
	c.by.shut.RLock()
	defer c.by.shut.RUnlock()
	return c.Conn.Close()
}

// A node is cut off from everything with two writes in its queue. Its client goes on at another node, and Postgres then
// loses its last commits, as in a failover to a standby that is not synchronous. Later the first node's network heals.
func TestANodeThatWasCutOffAcrossARestoreAppliesNoWriteAgain(t *testing.T) {
	t.Parallel()
	var toPostgres, toLog *valve
	// The write is not held, so only the ledger keeps the first node from applying it.
	w := start(t, bank.with("apply_after_restore", "true"), devcluster.Options{LogServers: 1, Tailers: 1, Nodes: 2,
		ViaLog: func(p *devcluster.Process, servers []string) []string {
			if p.Name != "node0" {
				return servers
			}
			toLog = newValve(t, servers[0])
			return []string{toLog.Addr().String()}
		},
		Tune: func(p *devcluster.Process) {
			if p.Name == "node0" {
				upstream, _ := url.Parse(p.Args[1])
				toPostgres = newValve(t, upstream.Host)
				upstream.Host = toPostgres.Addr().String()
				p.Args[1] = upstream.String()
			}
		},
	})
	restart := func() {
		w.must(w.Postgres.Restart(w.ctx()))
		w.db.Reset()
	}
	toFirst, toSecond := newBlackout(t, w.Nodes[0].Addr), newValve(t, w.Nodes[1].Addr)
	toSecond.shut.Lock()
	u := w.connect(1, client.Options{Addrs: []string{toFirst.Addr().String(), toSecond.Addr().String()}})
	notes := u.complete(teamNotes, u.team())
	u.save(client.Insert("note", note(1001, 1, "kept")))
	w.Postgres.Shutdown()
	rewind := w.rewinder(w.Postgres.DataDir())
	restart()
	w.exec("UPDATE note SET body = 'after the backup' WHERE id = 1")
	u.agree(notes, notesOfTeam, 1)

	// The lock only keeps the second write pending until Postgres dies.
	lock, err := w.db.Begin(w.ctx())
	w.must(err)
	_, err = lock.Exec(w.ctx(), "LOCK audit")
	w.must(err)
	toPostgres.shut.Lock()
	first := u.write(client.Insert("note", note(1002, 1, "saved, and lost by Postgres")))
	second := u.write(client.Upsert("tally", client.Values{"person": 1, "n": 1}))
	w.until("the first node has both", func() bool { return w.stat("writes_queued", w.Nodes[0]) == 1 })
	toLog.shut.Lock()
	toFirst.shut.Lock()
	defer toLog.shut.Unlock()
	defer toFirst.shut.Unlock()
	toSecond.shut.Unlock()
	w.must(first.Wait(w.ctx()))

	w.Postgres.Kill()
	_ = lock.Rollback(w.ctx())
	rewind()
	restart()
	w.resumeSkippingNothing()
	w.must(second.Wait(w.ctx()))
	u.untilVisible()
	const applied = "SELECT count(*) FROM audit"

	retries := w.stat("write_retries", w.Nodes[0])
	toPostgres.shut.Unlock()
	w.until("the first node has tried again, or has dropped the client", func() bool {
		return w.stat("write_retries", w.Nodes[0]) >= retries+3 || w.stat("sockets", w.Nodes[0]) == 0 || w.value(applied) != "1"
	})
	if times := w.value(applied); times != "1" {
		t.Fatalf("one write was applied %s times; the ledger has %s", times,
			w.value("SELECT string_agg(right(client, 4) || ' at ' || last, ' and ') FROM levada.ledger"))
	}
}
