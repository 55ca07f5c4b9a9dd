package e2e

import (
	"bytes"
	"context"
	"net"
	"sync/atomic"
	"testing"

	"github.com/levada-sync/levada/client"
	"github.com/levada-sync/levada/internal/dev/devcluster"
)

func TestResumeAfterARestartResendsNoUnchangedRow(t *testing.T) {
	t.Parallel()
	w := start(t, bank, devcluster.Options{})
	node, u := w.Nodes[0], w.connect(1, client.Options{})
	notes := u.complete(teamNotes, u.team())
	u.received()
	for i, stop := range []func(){func() { w.must(node.Stop()) }, node.Kill, node.Interrupt} {
		stop()
		w.exec("UPDATE note SET body = body || '.' WHERE id IN (1, 2, 5); " +
			"DELETE FROM note WHERE id = (SELECT max(id) FROM note WHERE team = 1)")
		w.restart(node)
		u.agree(notes, notesOfTeam, 1)
		// A resume by content removes the deleted note without naming it.
		if puts, deletes := u.received(); puts != 2 || deletes > 1 || u.Stats().Resets > 0 {
			t.Errorf("restart %d: %d puts, %d deletes; sockets ended with %s", i, puts, deletes, u.closed())
		}
		if copies := w.stat("postgres_copies"); copies > 0 {
			t.Errorf("restart %d did not continue from disk", i)
		}
	}
}

func TestResumeOnAnotherNodeWhateverBecameOfTheRecord(t *testing.T) {
	t.Parallel()
	w := start(t, bank, devcluster.Options{LogServers: 1, Nodes: 2, SeparateRecords: true, Tune: drainBriefly})
	records := func(sql string) { w.must(w.RecordPostgres.Exec(w.ctx(), "records", sql)) }
	var stored atomic.Int64
	var reachable atomic.Pointer[devcluster.Process]
	reachable.Store(w.Nodes[0])
	u := w.connect(1, client.Options{
		Dial: func(context.Context, string, string) (net.Conn, error) {
			if node := reachable.Load(); node != nil {
				return net.Dial("tcp", node.Addr)
			}
			return nil, net.ErrClosed
		},
		Observer: client.Observer{Received: func(frame []byte, binary bool) {
			if !binary && bytes.Contains(frame, []byte(`"stored"`)) {
				stored.Add(1)
			}
		}},
	})
	notes := u.complete(teamNotes, u.team())
	w.until("a record is stored", func() bool { return stored.Load() == 1 })
	records("CREATE TABLE old AS TABLE levada.record")
	w.exec("DELETE FROM note WHERE id > 160")
	w.until("another is stored", func() bool { return stored.Load() == 2 })

	for i, c := range []struct {
		record, way string
		spoil       func()
	}{
		{"current", "resumed_by_record", func() {}},
		{"stale", "resumed_by_asking", func() { records("TRUNCATE levada.record; INSERT INTO levada.record TABLE old") }},
		{"missing", "resumed_by_asking", func() { records("TRUNCATE levada.record") }},
		{"out of reach", "resumed_by_asking", w.RecordPostgres.Kill},
	} {
		u.received()
		reachable.Store(nil)
		w.must(w.Nodes[i%2].Stop()) // so that it has no record left to write
		c.spoil()
		w.must(w.Nodes[i%2].Start())
		next := w.Nodes[1-i%2]
		w.must(next.WaitReady(w.ctx()))
		w.exec("UPDATE note SET body = body || '.' WHERE id = 1")
		reachable.Store(next)
		u.agree(notes, notesOfTeam, 1)
		puts, deletes := u.received()
		if times := w.stat(c.way, next); puts != 1 || deletes != 0 || times != 1 {
			t.Errorf("with a record that is %s: %d puts, %d deletes, %s = %d", c.record, puts, deletes, c.way, times)
		}
		if c.record == "missing" {
			w.until("it is made again", func() bool { return w.stat("records_written", next) > 0 })
		}
	}
}
