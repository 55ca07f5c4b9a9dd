package mend

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/levada-sync/levada/internal/dev/localpg"
	"github.com/levada-sync/levada/internal/dev/localpg/pgtest"
	"github.com/levada-sync/levada/internal/pg/snapshot"
	"github.com/levada-sync/levada/internal/row"
	"github.com/levada-sync/levada/internal/store"
)

// failOver promotes a standby that lacks what lose commits, though the copy has that. It reports whether the copy was forked.
func failOver(t *testing.T, before, lose, after func(*rig)) (_ *rig, forked bool) {
	primary := pgtest.Server(t, localpg.Options{})
	standby := pgtest.Standby(t, primary, "spare", localpg.Options{})
	r := newRigAt(t, fmt.Sprintf("postgres://postgres@127.0.0.1:%d,127.0.0.1:%d/postgres", primary.Port(), standby.Port()), tablesSQL, "a", "b", "p")
	before(r)
	r.mark()
	before(r)
	r.exec("select set_config('test.now', pg_current_wal_lsn()::text, false)")
	r.await("coalesce(bool_or(flush_lsn >= current_setting('test.now')::pg_lsn), false) from pg_stat_replication where application_name = 'spare'")
	standby.Kill()
	lose(r)
	r.mark()
	had, history := r.copy.Origin().Epoch, r.tail.History()
	r.tail.Close()
	primary.Kill()
	r.must(standby.Restart(t.Context()))
	r.must(standby.Promote(t.Context()))
	r.conn = pgtest.Connect(t, r.url)
	after(r)
	r.retail()
	fork, err := snapshot.FindFork(t.Context(), r.db, r.tail.Epoch().ID, had, r.copy.Version(), history)
	if r.must(err); fork.Horizon != 0 {
		r.must(r.copy.Fork(store.Origin{Epoch: row.Epoch{ID: r.tail.Epoch().ID}, Horizon: fork.Horizon}, fork.Position))
	}
	return r, fork.Horizon != 0
}

func TestRandomForksAreRepairedExactly(t *testing.T) {
	t.Parallel()
	for seed := range uint64(*seeds / 2) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			random := &randomSQL{Rand: rand.New(rand.NewPCG(seed, 1))}
			r, forked := failOver(t,
				func(r *rig) { random.run(r, changes, 10) },
				func(r *rig) { random.run(r, upheavals[:withoutMigrations], int(seed%3)); random.run(r, changes, 30) },
				func(r *rig) { random.run(r, changes, 10); random.run(r, upheavals, int(seed%4)) })
			if !forked {
				t.Fatal("the copy shares no mark with the new epoch")
			}
			r.rangeKeys = 30
			if ops := r.repair(); seed == 0 && ops > 300 {
				t.Errorf("%d ops for a few changes to 600 rows", ops)
			}
			random.run(r, changes, 10)
			r.verify()
			for id, version := range r.rows() {
				if version > r.copy.Version() {
					t.Fatalf("%.200s has the version %d, in a copy at %d", id, version, r.copy.Version())
				}
			}
		})
	}
}

// Both migrations make schema 1, with the same columns.
func TestACopyWithALostMigrationIsNotForked(t *testing.T) {
	t.Parallel()
	if _, forked := failOver(t, func(*rig) {},
		func(r *rig) { r.exec("alter table b add c int default 1") },
		func(r *rig) { r.exec("alter table b add c int default 2") }); forked {
		t.Error("it was")
	}
}
