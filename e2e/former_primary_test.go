package e2e

import (
	"fmt"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/levada-sync/levada/client"
	"github.com/levada-sync/levada/internal/dev/devcluster"
	"github.com/levada-sync/levada/internal/dev/localpg"
	"github.com/levada-sync/levada/internal/dev/localpg/pgtest"
)

func addressOf(server *localpg.Server) string { return fmt.Sprint("127.0.0.1:", server.Port()) }

// startQuorum returns a primary that confirms commits without the other server, which is one of its two standbys.
func startQuorum(t *testing.T) (old, next *localpg.Server) {
	old = pgtest.Server(t, localpg.Options{})
	pgtest.Exec(t, old.URL("postgres"), bank.ddl)
	next = pgtest.Standby(t, old, "a", localpg.Options{})
	pgtest.Standby(t, old, "b", localpg.Options{})
	pgtest.Exec(t, old.URL("postgres"), "ALTER SYSTEM SET synchronous_standby_names = 'FIRST 1 (a, b)'", "SELECT pg_reload_conf()")
	return old, next
}

func startAt(t *testing.T, hosts ...string) *world {
	return start(t, app{config: bank.config},
		devcluster.Options{Upstream: "postgres://postgres@" + strings.Join(hosts, ",") + "/postgres?sslmode=disable"})
}

// failOver saves a write on each of the two servers. It then kills the node, and lets the former primary come back.
func (w *world) failOver(old, next *localpg.Server, promoted func()) *user {
	u := w.connect(1, client.Options{})
	u.save(client.Insert("note", note(1001, 1, "before")))
	old.Kill()
	w.must(next.Promote(w.ctx()))
	promoted()
	w.must(u.write(client.Insert("note", note(1002, 1, "after"))).Wait(w.ctx()))
	w.Nodes[0].Kill()
	w.must(old.Restart(w.ctx()))
	w.db.Reset()
	return u
}

// startToWait starts the node, which must say why it does not serve.
func (w *world) startToWait(why string) {
	w.Helper()
	node := w.Nodes[0]
	said := len(node.Output())
	w.must(node.Start())
	w.until("the node says why it waits", func() bool {
		if strings.Contains(node.Output()[said:], "now holds the slot") {
			w.Fatal("the node follows the former primary")
		}
		return strings.Contains(node.Output()[said:], why)
	})
}

func TestANewNodeWaitsUntilItHearsWhetherAStandbyWasPromoted(t *testing.T) {
	t.Parallel()
	old, next := startQuorum(t)
	link := newValve(t, addressOf(next))
	w := startAt(t, addressOf(old), link.Addr().String())
	w.failOver(old, next, func() {})
	w.must(w.Nodes[0].Wipe())
	link.shut.Lock()
	reopen := sync.OnceFunc(link.shut.Unlock)
	defer reopen()
	w.startToWait("this may be a former primary")
	reopen()
	u := w.connect(1, client.Options{})
	if rows := show(u.complete(teamNotes, u.team()).Result()); !strings.Contains(rows, "after") {
		t.Error("a saved write is missing")
	}
}

func TestANodeGoesBackToAFormerPrimaryOnlyAfterResume(t *testing.T) {
	t.Parallel()
	old, next := startQuorum(t)
	var target atomic.Value
	target.Store(addressOf(old))
	w := startAt(t, movableName(t, &target))
	u := w.failOver(old, next, func() { target.Store(addressOf(next)) })
	target.Store(addressOf(old))
	w.startToWait("run levada resume on it")
	w.must(w.Standbys(w.ctx(), "--forget", "a"))
	w.must(w.Resume(w.ctx()))
	u.agree(u.open(teamNotes, u.team()), notesOfTeam, 1)
}

// As in TestAResumedSnapshotOfPostgresCausesNoWrongPatch, a start time that never changes stands for restored memory.
func TestAResumedSnapshotThatHasLostTheSlotStartsAnEpoch(t *testing.T) {
	t.Parallel()
	a := bank
	a.ddl += fmt.Sprintf(`ALTER FUNCTION pg_catalog.pg_postmaster_start_time RENAME TO real_start_time;
		CREATE FUNCTION pg_catalog.pg_postmaster_start_time() RETURNS timestamptz RETURN to_timestamp(%d)`, time.Now().Unix())
	w := start(t, a, devcluster.Options{})
	u, epoch := w.connect(1, client.Options{}), w.value(theEpoch)
	notes := u.complete(teamNotes, u.team())
	restore := w.snapshotDisks()
	w.exec("UPDATE note SET body = 'lost' WHERE id = 1")
	u.agree(notes, notesOfTeam, 1)
	w.untilConfirmed()
	w.must(w.Nodes[0].Stop())
	restore()
	w.exec("SELECT pg_drop_replication_slot(slot_name) FROM pg_replication_slots")
	w.skipWAL(2)
	w.restart(w.Nodes[0])
	if w.value(theEpoch) == epoch {
		t.Fatal("the epoch goes on without a commit that it had delivered")
	}
	u.agree(notes, notesOfTeam, 1)
}
