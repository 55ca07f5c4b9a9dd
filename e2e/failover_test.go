package e2e

import (
	"fmt"
	"io"
	"net"
	"net/url"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/levada-sync/levada/client"
	"github.com/levada-sync/levada/internal/dev/devcluster"
	"github.com/levada-sync/levada/internal/dev/localpg"
	"github.com/levada-sync/levada/internal/dev/localpg/pgtest"
	"github.com/levada-sync/levada/protocol"
)

const newNotes = "SELECT string_agg(body, ' ' ORDER BY id) FROM note WHERE id > 1000"

func TestFailoverToAnAsynchronousStandbyLosesNoSavedWrite(t *testing.T) {
	t.Parallel()
	primary := pgtest.Server(t, localpg.Options{})
	pgtest.Exec(t, primary.URL("postgres"), bank.ddl)
	standby := pgtest.Standby(t, primary, "spare", localpg.Options{})
	w := start(t, app{config: bank.config}, devcluster.Options{Upstream: eitherOf(standby, primary)})
	u := w.connect(1, client.Options{})
	notes := u.complete(teamNotes, u.team())
	w.until("the standby is known", func() bool { return w.value("SELECT count(*) FROM levada.replica WHERE servers > 0") == "1" })
	u.save(client.Insert("note", note(1001, 1, "replicated")))
	status := func() outcome { return w.levada("status", "--admin", w.Nodes[0].Admin) }
	if text := status().text; !strings.Contains(text, "delivered once these standbys have them: spare") {
		t.Errorf("status says:\n%s", text)
	}
	status().want(1, "levada standbys --may-promote spare")
	w.must(w.Standbys(w.ctx(), "--may-promote", "spare"))
	w.until("status no longer asks", func() bool { return !strings.Contains(status().text, "--may-promote") })

	standby.Kill()
	held := u.write(client.Insert("note", note(1002, 1, "held")))
	w.until("the primary has the write", func() bool { return w.value(newNotes) == "replicated held" })
	w.until("status tells of the wait", func() bool { return strings.Contains(status().text, "a standby is away") })
	w.levada("doctor", "--upstream", w.Upstream).want(1, "levada standbys --forget spare", "failover_may_lose_writes")
	w.until("the node is behind", func() bool { return w.stat("behind_ms") > 1000 })
	if u.Snapshot().Pending == 0 {
		t.Error("the write was reported saved, though the standby lacks it")
	}

	primary.Kill()
	w.must(standby.Restart(w.ctx()))
	w.must(standby.Promote(w.ctx()))
	w.db.Reset()
	w.must(held.Wait(w.ctx())) // the promoted primary has no standby to wait for
	u.untilVisible()
	u.agree(notes, notesOfTeam, 1)
	if got := w.value(newNotes); got != "replicated held" {
		t.Errorf("Postgres has %q", got)
	}
}

func TestAnApplyWaitsForNoStandbyIfAFailoverMayLoseWrites(t *testing.T) {
	t.Parallel()
	w := start(t, bank.with("failover_may_lose_writes", "true"), devcluster.Options{})
	standby := pgtest.Standby(t, w.Postgres, "away", localpg.Options{})
	w.until("the standby is known", func() bool { return w.value("SELECT count(*) FROM levada.replica WHERE servers > 0") != "0" })
	standby.Kill()
	w.apply(tightBank.with("failover_may_lose_writes", "true"))
}

func TestAFailoverThatLosesCommitsRepairsEveryCopy(t *testing.T) {
	t.Parallel()
	w, moveName := startAtMovableName(t, bank)
	u := w.connect(1, client.Options{})
	notes, epoch := u.complete(teamNotes, u.team()), w.value(theEpoch)
	w.until("there is a mark", func() bool { return w.value("SELECT count(*) > 0 FROM levada.mark") == "true" })
	next := pgtest.Standby(t, w.Postgres, "next", localpg.Options{})
	w.must(next.Promote(w.ctx()))
	kept := show(u.Snapshot().Results[notes.ID()])
	w.exec("UPDATE note SET body = 'lost' WHERE id % 2 = 0; DELETE FROM note WHERE id % 2 = 1")
	u.agree(notes, notesOfTeam, 1)

	moveName(next)
	u.await("the lost commit is taken back", func(s *client.Snapshot) bool { return show(s.Results[notes.ID()]) == kept })
	w.until("both nodes have repaired their copies", func() bool { return w.stat("copy_repairs") == 2 })
	if copies := w.stat("postgres_copies") + w.stat("checkpoints_taken"); copies != 2 || u.Snapshot().Position.Epoch == epoch {
		t.Errorf("two nodes have taken %d copies, and the client went from epoch %s to %s", copies, epoch, u.Snapshot().Position.Epoch)
	}
}

func TestDoctorAndStatusShowThatAFailoverMayLoseWrites(t *testing.T) {
	t.Parallel()
	w := start(t, bank.with("failover_may_lose_writes", "true"), devcluster.Options{})
	for _, args := range [][]string{
		{"doctor", "--upstream", w.Upstream}, {"status", "--admin", w.Nodes[0].Admin},
	} {
		if text := w.levada(args...).text; !strings.Contains(text, "failover_may_lose_writes is set") {
			t.Errorf("%s says:\n%s", args[0], text)
		}
	}
}

// A commit whose wait for the synchronous standby is cancelled stays on the primary alone, and the node takes it for done.
func TestAWriteThatWasLostBeforeItsDeliveryIsSentAgain(t *testing.T) {
	t.Parallel()
	bin, err := exec.Command("../scripts/postgres.sh", "17").Output()
	if err != nil {
		t.Fatal(err)
	}
	w, primary, standby := startWithStandby(t, strings.TrimSpace(string(bin)), true)
	u, epoch := w.connect(1, client.Options{}), w.value(theEpoch)
	notes := u.complete(teamNotes, u.team())
	u.save(client.Insert("note", note(1001, 1, "before")))
	w.until("the node has finished that write", func() bool { return w.stat("writes_saved") == 1 })

	standby.Kill()
	write := u.write(client.Insert("note", note(1002, 1, "during")))
	w.until("the node has finished the next", func() bool {
		w.exec("SELECT pg_cancel_backend(pid) FROM pg_stat_activity WHERE application_name = 'levada-write' AND wait_event = 'SyncRep'")
		return w.stat("writes_saved")+w.stat("writes_repeated") == 2
	})
	primary.Kill()
	w.must(standby.Restart(w.ctx()))
	w.must(standby.Promote(w.ctx()))
	w.db.Reset()
	w.must(write.Wait(w.ctx()))
	u.untilVisible()
	u.agree(notes, notesOfTeam, 1)
	if got := w.value(newNotes); got != "before during" || w.value(theEpoch) != epoch {
		t.Errorf("Postgres has %q, and went from epoch %s to %s", got, epoch, w.value(theEpoch))
	}
}

// A mutator's backend, or a node that was cut off, can hold a write for any time. Here the test holds its ticket.
func TestAWriteCannotBeAppliedUnderAnIDThatItsClientHasLeft(t *testing.T) {
	t.Parallel()
	w := start(t, bank, devcluster.Options{})
	u := w.connect(1, client.Options{})
	u.complete(myTally, nil)
	u.save(client.Upsert("tally", client.Values{"person": 1, "n": 1}))
	restore := w.snapshotDisks(w.Nodes[0])
	u.save(client.Upsert("tally", client.Values{"person": 1, "n": 2}))
	old := u.Snapshot().Client

	w.Nodes[0].Kill()
	third := u.write(client.Upsert("tally", client.Values{"person": 1, "n": 3}))
	restore()
	w.skipWAL(1)
	w.restart(w.Nodes[0])
	u.saveByRetry(third)
	if !strings.Contains(u.closed(), string(protocol.LedgerBehind)) {
		t.Errorf("the client's sockets ended with %s", u.closed())
	}
	if w.value("SELECT levada.claim('2:1:' || extract(epoch FROM now())::bigint || ':' || $1)", old) != "false" {
		t.Error("the old id takes write 2, and would then take write 3, which the client has sent again under another")
	}
}

// movableName stands for a DNS name: a new connection goes where it points now, and an open one stays where it is.
func movableName(t *testing.T, target *atomic.Value) string {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { listener.Close() })
	go func() {
		for from, err := listener.Accept(); err == nil; from, err = listener.Accept() {
			go func() {
				defer from.Close()
				if to, err := net.Dial("tcp", target.Load().(string)); err == nil {
					go func() { io.Copy(to, from); to.Close() }()
					io.Copy(from, to)
				}
			}()
		}
	}()
	return listener.Addr().String()
}

// startAtMovableName starts two nodes that wait for no standby, and whose upstream can be moved to another server.
func startAtMovableName(t *testing.T, a app) (_ *world, moveName func(*localpg.Server)) {
	var target atomic.Value
	name := movableName(t, &target)
	w := start(t, a.with("failover_may_lose_writes", "true"), devcluster.Options{LogServers: 1, Nodes: 2,
		Tune: func(p *devcluster.Process) {
			if p.Role == devcluster.Node {
				upstream, _ := url.Parse(p.Args[1])
				target.Store(upstream.Host)
				upstream.Host = name
				p.Args[1] = upstream.String()
			}
		}})
	return w, func(next *localpg.Server) { target.Store(fmt.Sprint("127.0.0.1:", next.Port())) }
}

func TestNodesLeaveAPrimaryWhoseNameHasMoved(t *testing.T) {
	t.Parallel()
	w, moveName := startAtMovableName(t, bank)
	u := w.connect(1, client.Options{})
	tally := u.complete(myTally, nil)
	u.save(client.Insert("note", note(1001, 1, "before")))

	next := pgtest.Standby(t, w.Postgres, "next", localpg.Options{})
	w.must(next.Promote(w.ctx()))
	moveName(next)
	w.must(next.Exec(w.ctx(), "app", "INSERT INTO tally VALUES (1, 7)"))
	u.await("it has the new primary's commit", func(s *client.Snapshot) bool { return len(s.Results[tally.ID()].Rows) == 1 })
	w.must(u.write(client.Insert("note", note(1002, 1, "after"))).Wait(w.ctx()))
	w.until("the new primary has the write", func() bool {
		return next.Exec(w.ctx(), "app", "DO $$ BEGIN ASSERT EXISTS (SELECT FROM note WHERE id = 1002); END $$") == nil
	})
	if got := w.value(newNotes); got != "before" {
		t.Errorf("the old primary has %q", got)
	}
}

// Postgres is restored, and the log keeps the commits that it has lost. No tailer compares the two before the node starts.
func TestAStartingNodeTakesNoLostCommitFromTheLog(t *testing.T) {
	t.Parallel()
	w := start(t, bank, devcluster.Options{LogServers: 1, Tailers: 1, Nodes: 1})
	u := w.connect(1, client.Options{Observer: client.Observer{Shown: func(s *client.Snapshot, _ []uint32) {
		if strings.Contains(show(s.Results[1]), "lost") {
			t.Error("the client was shown a commit that Postgres has lost")
		}
	}}})
	notes := u.complete(teamNotes, u.team())
	node, tailer := w.Nodes[0], w.Tailers[0]
	w.must(node.Stop())
	w.untilConfirmed()
	restore := w.snapshotDisks(tailer)
	w.skipWAL(2)
	w.exec("UPDATE note SET body = 'lost' WHERE id = 1")
	w.untilConfirmed()

	restore()
	w.exec("UPDATE note SET body = 'new' WHERE id = 5")
	started := make(chan error, 1)
	go func() { started <- node.Restart(w.ctx()) }()
	w.until("the node has ended the epoch", func() bool { return w.value("SELECT count(*) > 0 FROM levada.ended") == "true" })
	w.restart(tailer)
	w.must(<-started)
	u.agree(notes, notesOfTeam, 1)
}

// A device's disk is backed up while a write waits in it, and is later restored.
func TestAGoClientsRestoredStateRepeatsNoWrite(t *testing.T) {
	t.Parallel()
	w := start(t, bank, devcluster.Options{})
	file := filepath.Join(t.TempDir(), "state")
	drain := func() {
		u := w.connect(1, client.Options{Storage: client.File(file)})
		u.await("its writes are settled", func(s *client.Snapshot) bool { return s.Live && s.Pending == 0 })
		u.untilVisible()
		u.Close()
	}
	drain()
	u := w.connect(1, client.Options{Storage: client.File(file), Addrs: []string{"127.0.0.1:1"}})
	u.write(client.Upsert("tally", client.Values{"person": 1, "n": 7}))
	u.Close()
	backup, err := os.ReadFile(file)
	w.must(err)
	drain()
	w.must(os.WriteFile(file, backup, 0o600))
	drain()
	if got := w.value("SELECT count(*) FROM audit WHERE person = 1 AND n = 7"); got != "1" {
		t.Errorf("the write was applied %s times", got)
	}
}
