package follow

import (
	"errors"
	"testing"
	"time"

	"github.com/levada-sync/levada/internal/dev/localpg/pgtest"
	"github.com/levada-sync/levada/internal/pg/tail"
)

const (
	dropSlot = "pg_drop_replication_slot(slot_name)"
	// Postgres says nothing when a slot has been moved past commits that nobody has read.
	moveSlot = "pg_replication_slot_advance(slot_name, pg_current_wal_lsn())"
)

// loseSlot kills the tailer, makes a commit that no log gets, and returns the count after that.
func (w *world) loseSlot(harm string) int64 {
	w.tailers[len(w.tailers)-1].kill()
	const slot = " from pg_replication_slots where database = current_database() and not active"
	await(w.t, "the slot to be free", func() bool { return w.number("select count(*)"+slot) > 0 })
	unlogged := w.grow(10)
	w.number("select count(" + harm + ")" + slot)
	return unlogged
}

func (n *node) wantRepaired(count int64, epoch string) {
	n.t.Helper()
	if s := n.awaitCount(count); s.epoch != epoch || len(s.ends) > 0 || n.Stats()["copy_repairs"] != 1 {
		n.t.Errorf("in epoch %s after %s and %d repairs, having ended for %v", s.epoch, epoch, n.Stats()["copy_repairs"], s.ends)
	}
}

func TestOneScanRepairsEveryCopy(t *testing.T) {
	t.Parallel()
	for name, harm := range map[string]string{"dropped": dropSlot, "moved": moveSlot} {
		t.Run(name, func(t *testing.T) {
			w := newWorld(t, 1)
			nodes := []*node{w.current(), w.current(), w.current()}
			w.write(5 * time.Millisecond)
			epoch := nodes[0].awaitCount(200).epoch
			unlogged := w.loseSlot(harm)
			var version uint64
			await(t, "the nodes to stand at one version", func() bool {
				version = nodes[0].state().version
				return nodes[1].state().version == version && nodes[2].state().version == version
			})
			w.addTailer()
			var copies, scans int64
			for _, n := range nodes {
				n.wantRepaired(unlogged, epoch)
				n.awaitCount(w.grow(1))
				copies, scans = copies+n.Stats()["postgres_copies"], scans+n.Stats()["postgres_scans"]
			}
			if copies != 1 || scans != 1 {
				t.Errorf("%d copies from Postgres, with the first, and %d scans", copies, scans)
			}
		})
	}
}

// The gate stops each scan, so the node that has the lock is stopped in the middle of its repair.
func TestAnotherNodeTakesOverARepair(t *testing.T) {
	w := newWorld(t, 1)
	nodes := []*node{w.current(), w.current()}
	epoch, unlogged := nodes[0].state().epoch, w.loseSlot(dropSlot)
	gate := pgtest.Connect(t, w.url)
	_, err := gate.Exec(t.Context(), "select pg_advisory_lock(x'6c65766164610003'::int8)") // the copy lock, until the slot is made
	must(t, err)
	w.addTailer()
	w.awaitConfirmed(nodes[0].state().version)
	_, err = gate.Exec(t.Context(), "select pg_advisory_unlock_all(); begin; select pg_current_xact_id()")
	must(t, err)
	await(t, "a scan to begin", func() bool { return nodes[0].Stats()["postgres_scans"]+nodes[1].Stats()["postgres_scans"] > 0 })
	if nodes[0].Stats()["postgres_scans"] == 0 {
		nodes[0], nodes[1] = nodes[1], nodes[0]
	}
	nodes[0].stop()
	_, err = gate.Exec(t.Context(), "commit")
	must(t, err)
	nodes[1].wantRepaired(unlogged, epoch)
	back := w.restart(nodes[0])
	back.wantRepaired(w.grow(1), epoch)
	back.want(0, 0, 0)
}

func TestANewSlotWhoseTailerIsNotYetHeardIsNoFaultOfTheNode(t *testing.T) {
	w := newWorld(t, 1)
	n := w.current()
	watcher := n.stallWatch()
	for loss := 1; loss <= 2; loss++ {
		w.loseSlot(dropSlot)
		tail, err := tail.NewSource(database(w.url)).Tail(t.Context(), tail.Options{})
		must(t, err)
		await(t, "the dead tailer to be missed", func() bool { return !n.config.Log.HearsTailer() })
		if watcher.Examine(t.Context()); n.Outdated() != "" {
			t.Errorf("after loss %d: %s", loss, n.Outdated())
		}
		tail.Close()
	}
}

func TestALoneNodeRepairsItsCopyAtItsStart(t *testing.T) {
	t.Parallel()
	w, dir := installedWorld(t, pgtest.Database(t)), t.TempDir()
	n, stop := w.alone(dir)
	epoch := n.awaitCount(1).epoch
	stop()
	unlogged := w.grow(10)
	await(t, "the slot to be free", func() bool {
		return w.number("select count("+dropSlot+") from pg_replication_slots where database = current_database() and not active") > 0
	})
	n, _ = w.alone(dir)
	n.wantRepaired(unlogged, epoch)
	n.want(0, 0, 0)
}

func TestALostSlotWithoutMarksStartsANewEpoch(t *testing.T) {
	w := newWorld(t, 1)
	nodes := []*node{w.current(), w.current()}
	before, unlogged := nodes[0].state().epoch, w.loseSlot(dropSlot)
	pgtest.Exec(t, w.url, "delete from levada.mark")
	w.addTailer()
	for _, n := range nodes {
		if s := n.awaitCount(unlogged); s.epoch == before || len(s.ends) != 1 || !errors.Is(s.ends[0], ErrNewEpoch) {
			t.Errorf("in epoch %s after %s, having ended for %v", s.epoch, before, s.ends)
		}
	}
	if copies := nodes[0].Stats()["postgres_copies"] + nodes[1].Stats()["postgres_copies"]; copies != 2 {
		t.Errorf("%d copies from Postgres for two epochs", copies)
	}
}
