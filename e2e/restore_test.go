package e2e

import (
	"context"
	"net"
	"os"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/levada-sync/levada/client"
	"github.com/levada-sync/levada/internal/dev/devcluster"
	"github.com/levada-sync/levada/internal/dev/localpg"
	"github.com/levada-sync/levada/internal/dev/localpg/pgtest"
	"github.com/levada-sync/levada/protocol"
)

// connectWhile starts a client that can dial only while online is set.
func (w *world) connectWhile(person int, online *atomic.Bool) *user {
	online.Store(true)
	return w.connect(person, client.Options{Dial: func(ctx context.Context, network, addr string) (net.Conn, error) {
		if !online.Load() {
			return nil, net.ErrClosed
		}
		return new(net.Dialer).DialContext(ctx, network, addr)
	}})
}

// snapshotDisks saves the disks of Postgres and of some processes, which it stops for that and starts again. The function
// that it returns puts all those disks back, and starts only Postgres.
func (w *world) snapshotDisks(processes ...*devcluster.Process) (restore func()) {
	startPostgres := func() {
		w.must(w.Postgres.Restart(w.ctx()))
		w.db.Reset()
	}
	var rewinds []func()
	for _, p := range processes {
		w.must(p.Stop())
		w.must(os.MkdirAll(p.Data, 0o700))
		rewinds = append(rewinds, w.rewinder(p.Data))
	}
	w.Postgres.Shutdown()
	rewinds = append(rewinds, w.rewinder(w.Postgres.DataDir()))
	startPostgres()
	for _, p := range processes {
		w.restart(p)
	}
	return func() {
		for _, p := range processes {
			p.Kill()
		}
		w.Postgres.Kill()
		for _, rewind := range rewinds {
			rewind()
		}
		startPostgres()
	}
}

// skipWAL moves Postgres's versions on by so many segments of 16 MB.
func (w *world) skipWAL(segments int) {
	for range segments {
		w.exec("INSERT INTO audit DEFAULT VALUES")
		w.exec("SELECT pg_switch_wal()")
	}
}

// Postgres, its records, the log and the copy all go back together, so nothing but the clients remembers the lost commits.
// The system id, the timeline and the epoch stay the same.
func TestClientsAreResumedCorrectlyAfterEverythingIsRestored(t *testing.T) {
	t.Parallel()
	for name, segmentsSince := range map[string]int{"the new history is ahead": 3, "the new history is behind": 0} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			w := start(t, bank, devcluster.Options{})
			var online atomic.Bool
			reader, writer := w.connectWhile(1, &online), w.connectWhile(5, &online)
			notes := map[*user]*client.Query{}
			for _, u := range []*user{reader, writer} {
				notes[u] = u.complete(teamNotes, u.team())
			}
			writer.save(client.Insert("note", note(1001, 1, "kept")))
			w.until("both have a record", func() bool { return w.stat("records_written") >= 2 })
			restore := w.snapshotDisks(w.Nodes[0])

			w.skipWAL(2)
			w.exec("UPDATE note SET body = 'lost' WHERE id = 1; DELETE FROM note WHERE id = 5")
			writer.save(client.Insert("note", note(1002, 1, "lost")))
			for u, q := range notes {
				u.agree(q, notesOfTeam, 1)
			}
			online.Store(false)
			restore()
			pending := writer.write(client.Insert("note", note(1003, 1, "pending")))
			w.exec("UPDATE note SET body = 'new' WHERE id = 9")
			w.skipWAL(segmentsSince)
			w.restart(w.Nodes[0])
			before := reader.Snapshot().Position
			online.Store(true)

			writer.saveHeld(pending)
			for u, q := range notes {
				u.agree(q, notesOfTeam, 1)
				// Notes 1, 5 and 9 differ, and the pending write may have come first.
				if u.mostResent() > 4 || u.Stats().Resets > 0 {
					t.Errorf("person %d was sent %d rows again; its sockets ended with %s", u.person, u.mostResent(), u.closed())
				}
			}
			got := w.value("SELECT string_agg(body, ' ' ORDER BY id) FROM note WHERE id > 1000")
			if got != "kept pending" || !strings.Contains(writer.closed(), string(protocol.LedgerBehind)) {
				t.Errorf("Postgres has %q; the writer's sockets ended with %s", got, writer.closed())
			}
			after := reader.Snapshot().Position
			if ahead := segmentsSince > 0; after.Epoch != before.Epoch+map[bool]string{false: "+1"}[ahead] ||
				(after.Version > before.Version) != ahead {
				t.Errorf("the test missed its case: the reader went from %+v to %+v", before, after)
			}
		})
	}
}

// Postgres and the log go back while a node is down, and have passed the version of its copy when it returns.
func TestACopyFromALostHistoryIsReplaced(t *testing.T) {
	t.Parallel()
	w := start(t, bank, devcluster.Options{LogServers: 1, Tailers: 1, Nodes: 1})
	var online atomic.Bool
	node, u := w.Nodes[0], w.connectWhile(1, &online)
	notes := u.complete(teamNotes, u.team())
	restore := w.snapshotDisks(w.Logs[0], w.Tailers[0])
	w.exec("UPDATE note SET body = 'lost' WHERE id = 1")
	u.agree(notes, notesOfTeam, 1)
	w.must(node.Stop())

	restore()
	w.skipWAL(1)
	w.exec("UPDATE note SET body = 'new' WHERE id = 5")
	for _, p := range []*devcluster.Process{w.Logs[0], w.Tailers[0], node} {
		w.restart(p)
	}
	if w.stat("postgres_copies") != 1 {
		t.Fatal("the node serves its old copy")
	}
	u.agree(notes, notesOfTeam, 1)
	if u.mostResent() != 2 {
		t.Errorf("%d rows were sent again", u.mostResent())
	}
}

// Every row of a fresh copy claims to have changed when the copy was taken.
func TestAFreshCopyResendsOnlyWhatDiffers(t *testing.T) {
	t.Parallel()
	w := start(t, bank, devcluster.Options{})
	u := w.connect(1, client.Options{})
	notes := u.complete(teamNotes, u.team())
	w.until("a record is stored", func() bool { return w.stat("records_written") > 0 })
	w.must(w.Nodes[0].Wipe())
	w.exec("UPDATE note SET body = 'new' WHERE id = 1; DELETE FROM note WHERE id = 5")
	w.restart(w.Nodes[0])
	u.agree(notes, notesOfTeam, 1)
	if copies := w.stat("postgres_copies"); copies != 1 || u.mostResent() != 1 {
		t.Errorf("after %d copies, %d rows were sent again", copies, u.mostResent())
	}
}

// Until a tailer has noticed the failover, the node is at a version that the new primary has yet to reach. It must not
// conclude from that that it has heard of every migration.
func TestAWriteMayNameAColumnThatWasAddedAfterAFailoverLostCommits(t *testing.T) {
	t.Parallel()
	primary := pgtest.Server(t, localpg.Options{Settings: map[string]string{"fsync": "off"}})
	pgtest.Exec(t, primary.URL("postgres"), bank.ddl)
	standby := pgtest.Standby(t, primary, "standby", localpg.Options{})
	w := start(t, app{config: growingBank.with("failover_may_lose_writes", "true").config},
		devcluster.Options{Upstream: eitherOf(standby, primary), LogServers: 1, Tailers: 1, Nodes: 1})
	u := w.connect(1, client.Options{})
	notes := u.complete(teamNotes, u.team())
	installed := w.value("SELECT pg_current_wal_lsn()")
	w.until("the standby has Levada's tables", func() bool {
		return w.value("SELECT bool_and(flush_lsn >= $1::text::pg_lsn) FROM pg_stat_replication "+
			"WHERE application_name = 'standby'", installed) == "true"
	})
	standby.Kill()
	w.skipWAL(2)
	w.exec("UPDATE note SET body = 'lost' WHERE id = 1")
	u.agree(notes, notesOfTeam, 1)

	w.Tailers[0].Kill()
	primary.Kill()
	w.must(standby.Restart(w.ctx()))
	w.must(standby.Promote(w.ctx()))
	w.db.Reset()
	w.exec("ALTER TABLE note ADD pinned bool")
	write := u.write(client.Update("note", client.Values{"id": 1, "pinned": true}))
	w.until("the node has asked Postgres how far it is", func() bool { return w.stat("write_round_trips") > 0 })
	w.restart(w.Tailers[0])
	w.untilResumeIsAskedFor()
	w.resume()
	u.saveHeld(write)
	u.agree(notes, notesOfTeam, 1)
}

// The nodes never stop, and each could offer the other a checkpoint of the lost history. Postgres has passed their
// version before any tailer looks, so only the identity of a commit can show that they are on another line.
func TestRunningNodesLeaveALostHistory(t *testing.T) {
	t.Parallel()
	for name, logToo := range map[string]bool{"the log is restored too": true, "the log has the lost commits": false} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			w := start(t, bank, devcluster.Options{LogServers: 1, Tailers: 1, Nodes: 2})
			u := w.connect(1, client.Options{})
			notes := u.complete(teamNotes, u.team())
			restored := []*devcluster.Process{w.Tailers[0]}
			if logToo {
				restored = []*devcluster.Process{w.Logs[0], w.Tailers[0]}
			}
			restore := w.snapshotDisks(restored...)
			w.exec("UPDATE note SET body = 'lost' WHERE id = 1")
			u.agree(notes, notesOfTeam, 1)
			w.untilConfirmed()

			for _, node := range w.Nodes {
				node.Pause()
			}
			restore()
			w.skipWAL(1)
			w.exec("UPDATE note SET body = 'new' WHERE id = 5")
			for _, p := range restored {
				w.restart(p)
			}
			for _, node := range w.Nodes {
				node.Resume()
			}
			u.agree(notes, notesOfTeam, 1)
			if u.mostResent() != 2 {
				t.Errorf("%d rows were sent again", u.mostResent())
			}
		})
	}
}
