package e2e

import (
	"log/slog"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/levada-sync/levada/client"
	"github.com/levada-sync/levada/internal/dev/devcluster"
	"github.com/levada-sync/levada/internal/dev/localpg/pgtest"
	"github.com/levada-sync/levada/internal/dev/ports/porttest"
	"github.com/levada-sync/levada/internal/pg"
	"github.com/levada-sync/levada/internal/pg/tail"
)

func (w *world) untilReadyAnswers(node *devcluster.Process, code int) {
	w.Helper()
	w.until(node.Name+" answers "+http.StatusText(code), func() bool { return status(node.Addr, "/ready") == code })
}

// The other node's address refuses connections, as when it has been restarted elsewhere. Only Postgres can tell.
func TestANodeThatReachesOnlyPostgresFindsThatItIsStale(t *testing.T) {
	t.Parallel()
	var toLog *valve
	w := start(t, bank, devcluster.Options{LogServers: 1, Tailers: 1, Nodes: 2,
		ViaLog: func(p *devcluster.Process, servers []string) []string {
			if p.Name != "node0" {
				return servers
			}
			toLog = newValve(t, servers[0])
			return []string{toLog.Addr().String()}
		}})
	toLog.shut.Lock()
	w.Nodes[1].Kill()
	w.until("the node says why it is not ready", func() bool {
		text, code := w.get(w.Nodes[0].Addr, "/ready")
		return code == http.StatusServiceUnavailable && strings.Contains(text, "cut off from the log")
	})
	toLog.shut.Unlock()
	w.untilReadyAnswers(w.Nodes[0], http.StatusOK)
}

// As when three nodes that carry the log are cut apart: nothing is stored or confirmed, and a tailer still delivers.
func TestANodeFindsThatItIsStaleWhileTheLogHasNoMajority(t *testing.T) {
	t.Parallel()
	var toLog *valve
	w := start(t, bank, devcluster.Options{LogServers: 3, Tailers: 1, Nodes: 2,
		Tune: func(p *devcluster.Process) {
			if p.Role == devcluster.Node {
				p.Args = append(p.Args, "--peer-advertise", porttest.Addr(t)) // where nothing listens
			}
		},
		ViaLog: func(p *devcluster.Process, servers []string) []string {
			if p.Name != "node0" {
				return servers[:1]
			}
			toLog = newValve(t, servers[0])
			return []string{toLog.Addr().String()}
		}})
	c := w.gather(6, nil)
	w.Logs[1].Kill()
	w.Logs[2].Kill()
	c.current()
	toLog.shut.Lock()
	defer toLog.shut.Unlock()
	w.until("the node says why it is not ready", func() bool {
		text, code := w.get(w.Nodes[0].Addr, "/ready")
		return code == http.StatusServiceUnavailable && strings.Contains(text, "a tailer that it does not hear")
	})
	c.current()
	w.untilReadyAnswers(w.Nodes[1], http.StatusOK)
}

func TestAnInstallWhoseSlotAnotherHasTakenIsNotReady(t *testing.T) {
	t.Parallel()
	w := start(t, bank, devcluster.Options{})
	first := w.Nodes[0]
	first.Pause()
	w.until("Postgres has freed the slot", func() bool { return w.value("SELECT bool_or(active) FROM pg_replication_slots") == "false" })
	second, err := w.AddNode()
	w.must(err)
	w.must(second.WaitReady(w.ctx()))
	first.Resume()
	w.untilReadyAnswers(first, http.StatusServiceUnavailable)

	second.Kill()
	w.exec("INSERT INTO tally VALUES (1, 7)")
	u := w.connect(1, client.Options{Addrs: []string{first.Addr}})
	u.agree(u.open(myTally, nil), "SELECT * FROM tally WHERE person = 1")
}

// startBesideACopy starts two nodes, and copies their database as a dump would. A third node is one of that copy.
func startBesideACopy(t *testing.T) (w *world, copyURL string) {
	w = start(t, bank, devcluster.Options{LogServers: 1, Nodes: 2, Tune: func(p *devcluster.Process) {
		if p.Role == devcluster.Node {
			p.Args = append(p.Args, "--no-second-tailer")
		}
		if p.Role == devcluster.Node && p.Index == 2 {
			p.Args = append(p.Args, "--upstream", copyURL)
		}
	}})
	for _, node := range w.Nodes {
		node.Interrupt()
	}
	w.until("the database is copied", func() bool {
		w.db.Reset()
		return w.Postgres.Exec(w.ctx(), "postgres", "CREATE DATABASE staging TEMPLATE app") == nil
	})
	for _, node := range w.Nodes {
		w.restart(node)
	}
	copyURL = w.Postgres.URL("staging")
	w.levada("resume", "--upstream", copyURL, "--wait=0").want(0)
	return w, copyURL
}

func TestANodeOfACopiedDatabaseIsRefusedTheOriginalsLog(t *testing.T) {
	t.Parallel()
	w, _ := startBesideACopy(t)
	stranger, err := w.AddNode()
	w.must(err)
	w.until("it has ended, or has made a slot", func() bool {
		return !stranger.Running() || w.value("SELECT count(*) FROM pg_replication_slots WHERE database = 'staging'") != "0"
	})
	if said := stranger.Output(); !strings.Contains(said, "a copy of one that is still being synced") {
		t.Errorf("it said:\n%s", said)
	}
}

func TestACopyThatHasHadAnEpochOfItsOwnIsRefusedTheOriginalsLog(t *testing.T) {
	t.Parallel()
	w, staging := startBesideACopy(t)
	db, err := pg.New(staging, nil, slog.New(slog.DiscardHandler))
	w.must(err)
	tail, err := tail.NewSource(db).Tail(w.ctx(), tail.Options{})
	w.must(err)
	tail.Close()
	const slotInUse = "SELECT count(*) FROM pg_replication_slots WHERE database = 'staging' AND active AND NOT temporary"
	w.until("its slot is free", func() bool { return w.value(slotInUse) == "0" })
	stranger, err := w.AddNode()
	w.must(err)
	w.until("it has ended, or has taken the slot", func() bool { return !stranger.Running() || w.value(slotInUse) != "0" })
	if said := stranger.Output(); !strings.Contains(said, "a copy of one that is still being synced") {
		t.Errorf("it said:\n%s", said)
	}
}

func TestAnotherDatabasesTailerKeepsNobodyFromTheSlot(t *testing.T) {
	t.Parallel()
	w, staging := startBesideACopy(t)
	pgtest.Exec(t, staging, "DELETE FROM levada.epoch") // so that it cannot be known for a copy
	stranger, err := w.AddNode()
	w.must(err)
	w.must(stranger.WaitReady(w.ctx()))
	u := w.connect(1, client.Options{Addrs: []string{w.Nodes[0].Addr}})
	tally := u.complete(myTally, nil)
	w.exec("SELECT pg_terminate_backend(active_pid, 60000) FROM pg_replication_slots WHERE database = 'app' AND active")
	w.exec("INSERT INTO tally VALUES (1, 7)")
	u.agree(tally, "SELECT * FROM tally WHERE person = 1")
}

func TestARestoreWithoutTheSchemaLevadaIsFollowed(t *testing.T) {
	t.Parallel()
	for name, running := range map[string]bool{"while the node runs": true, "while it is stopped": false} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			w := start(t, bank, devcluster.Options{LogServers: 1, Nodes: 1})
			node, u := w.Nodes[0], w.connect(1, client.Options{})
			notes := u.complete(teamNotes, u.team())
			u.save(client.Insert("note", note(1001, 1, "lost")))
			if !running {
				w.must(node.Stop())
			}
			w.until("the restore is through", func() bool { // it may deadlock with the tailer
				_, err := w.db.Exec(w.ctx(), "DROP SCHEMA levada CASCADE; DROP PUBLICATION levada; DELETE FROM note WHERE id = 1001")
				return err == nil
			})
			if w.resume(); !running {
				w.restart(node)
			}
			u.agree(notes, notesOfTeam, 1)
			u.save(client.Insert("note", note(1002, 1, "after")))
		})
	}
}

func TestANodeWhoseFolderIsEmptiedExits(t *testing.T) {
	t.Parallel()
	w := start(t, bank, devcluster.Options{})
	node := w.Nodes[0]
	node.Pause() // or it could make files meanwhile
	paths, _ := filepath.Glob(filepath.Join(node.Data, "*"))
	for _, path := range paths {
		w.must(os.RemoveAll(path))
	}
	node.Resume()
	w.until("it has ended", func() bool { return !node.Running() })
	if said := node.Output(); !strings.Contains(said, "was emptied while this node ran") {
		t.Errorf("it said:\n%s", said)
	}
	w.restart(node)
}

// levada apply needs no restart, so running processes still have the rules with which they were started.
func TestARestoreWithoutTheSchemaLevadaKeepsTheRulesInForce(t *testing.T) {
	t.Parallel()
	for name, options := range map[string]devcluster.Options{"alone": {}, "in a cluster": {LogServers: 1, Nodes: 3}} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			w := start(t, bank, options)
			u := w.connect(1, client.Options{})
			notes := u.complete(teamNotes, u.team())
			w.apply(bank.but(`"note": {"read": {"or": [["team", "in", {"auth": "guest"}], `, `"note": {"read": {"and": [["id", "<", 10], `))
			const readable = "SELECT * FROM note WHERE team = 1 AND id < 10 ORDER BY id"
			u.agree(notes, readable)
			w.until("the restore is through", func() bool { // it may deadlock with the tailer
				_, err := w.db.Exec(w.ctx(), "DROP SCHEMA levada CASCADE; DROP PUBLICATION levada; DELETE FROM note WHERE id = 1")
				return err == nil
			})
			w.resume()
			u.await("it has followed the restore", func(s *client.Snapshot) bool {
				rows := s.Results[notes.ID()].Rows
				return len(rows) > 0 && rows[0].Get("id") != int64(1)
			})
			if rows := u.Snapshot().Results[notes.ID()].Rows; len(rows) != 2 {
				t.Fatalf("it has %d notes, and may read 2", len(rows))
			}
			u.save(client.Upsert("tally", client.Values{"person": 1, "n": 1}))
		})
	}
}

// The other node comes back with another peer port, of which the first cannot hear. Only the clients can reach both.
func TestClientsLeaveANodeThatReachesNothingAndKnowsNoBetterNode(t *testing.T) {
	t.Parallel()
	w, cutOff := startToCutOff(t, 2, 1)
	w.Nodes[1].Kill()
	c := w.gather(6, nil)
	reopen := cutOff()
	defer reopen()
	w.Nodes[1].Args[slices.Index(w.Nodes[1].Args, "--peer-listen")+1] = "127.0.0.1:0"
	w.restart(w.Nodes[1])
	w.untilReadyAnswers(w.Nodes[0], http.StatusServiceUnavailable)
	c.current()
	reopen()
	w.untilReadyAnswers(w.Nodes[0], http.StatusOK)
	c.finish(0)
}

func TestANodeThatReachesOnlyItsOwnLogServerIsNotReady(t *testing.T) {
	t.Parallel()
	w := start(t, bank, devcluster.Options{CarriedLog: true, Nodes: 3})
	node := w.Nodes[0]
	w.Postgres.Kill()
	w.until("all have stalled for a while", func() bool { return w.stat("behind_ms", node) > 4000 })
	w.untilReadyAnswers(node, http.StatusOK)
	for _, other := range w.Nodes[1:] {
		other.Pause()
		defer other.Resume()
	}
	w.untilReadyAnswers(node, http.StatusServiceUnavailable)
}
