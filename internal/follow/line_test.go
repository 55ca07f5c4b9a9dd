package follow

import (
	"testing"
	"time"
)

// wantVouched checks that Postgres has the node's line up to a version that the node had reached before.
func (w *world) wantVouched(n *node) (line string) {
	w.t.Helper()
	version := n.state().version
	line = n.History().Line
	if w.number("select levada.has($1, $2)::int", line, version) != 1 {
		w.t.Fatalf("Postgres does not vouch for %s:%d", line, version)
	}
	return line
}

func TestANodesLineHoldsForAllThatItHasShown(t *testing.T) {
	w := newWorld(t, 1)
	first := w.current() // from Postgres
	w.wantVouched(first)
	w.write(5 * time.Millisecond)
	first.awaitCount(200)
	second := w.current() // from the first
	w.wantVouched(second)
	second = w.restart(second) // from its disk and the log
	second.awaitCount(w.grow(1))
	before := w.wantVouched(second)

	unlogged := w.loseSlot(dropSlot)
	w.addTailer()
	for _, n := range []*node{first, second} {
		if n.awaitCount(unlogged); w.wantVouched(n) == before || n.Stats()["copy_repairs"] != 1 {
			t.Errorf("the line is %s after %d repairs", n.History().Line, n.Stats()["copy_repairs"])
		}
	}
}

// To take the fence back is all that shows of a machine that is put back with its memory, once the WAL has passed the copy.
func TestACopyWithACommitThatPostgresHasLostIsReplaced(t *testing.T) {
	t.Parallel()
	for name, stopped := range map[string]bool{"at its start": true, "before a repair": false} {
		t.Run(name, func(t *testing.T) {
			w := newWorld(t, 1)
			n := w.current()
			kept := n.state()
			n.awaitCount(w.grow(1))
			if stopped {
				n.stop()
			}
			unlogged := w.loseSlot(dropSlot)
			w.number("with back as (update levada.fence set upto = $1 where upto > $1) select 0", kept.version)
			w.addTailer()
			if stopped {
				n = w.restart(n)
			}
			await(t, "the next epoch", func() bool { return n.awaitCount(unlogged).epoch != kept.epoch || n.Stats()["copy_repairs"] > 0 })
			if n.Stats()["copy_repairs"] > 0 {
				t.Error("the copy was repaired as if nothing had forked")
			}
			w.wantVouched(n)
		})
	}
}
