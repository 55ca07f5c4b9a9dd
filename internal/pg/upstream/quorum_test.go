package upstream

import (
	"context"
	"errors"
	"syscall"
	"testing"
	"time"

	"github.com/jackc/pgx/v5"

	"github.com/levada-sync/levada/internal/dev/localpg"
	"github.com/levada-sync/levada/internal/dev/localpg/pgtest"
)

func TestAFormerPrimaryThatRunsOnWithAQuorumConfirmsNoEpoch(t *testing.T) {
	t.Parallel()
	f, old := followServer(t, localpg.Options{})
	next := pgtest.Standby(t, old, "a", localpg.Options{})
	pgtest.Standby(t, old, "b", localpg.Options{})
	f.set("synchronous_standby_names", "ANY 1 (a, b)")
	f.awaitSQL("count(*) = 2 from levada.replica where servers > 0")
	f.must(next.Promote(f.ctx))
	f.awaitSQL("count(*) = 0 from pg_stat_replication where application_name = 'a'")
	if _, err := f.db.ConfirmPrimary(f.ctx, f.tail.Epoch().ID); !errors.Is(err, ErrStandbyAway) {
		t.Errorf("the former primary is believed: %v", err)
	}
}

func TestASilentStandbyOfAQuorumLeavesThePrimaryInDoubt(t *testing.T) {
	t.Parallel()
	f, old := followServer(t, localpg.Options{})
	wake := silenceOneOfAQuorum(t, f, old, localpg.Options{})
	defer wake()

	epoch := f.tail.Epoch().ID
	_, err := f.db.ConfirmEpoch(f.ctx, epoch)
	f.must(err)
	f.await("the silent standby counts as away", func() bool {
		ctx, cancel := context.WithTimeout(f.ctx, time.Second)
		defer cancel()
		if _, err = f.db.ConfirmPrimary(ctx, epoch); err == nil {
			t.Fatal("the primary is believed on the word of one standby")
		}
		return errors.Is(err, ErrStandbyAway)
	})
	wake()
	_, err = f.db.ConfirmPrimary(f.ctx, epoch)
	f.must(err)
}

// silenceOneOfAQuorum starts two standbys, and pauses the one that has the options.
func silenceOneOfAQuorum(t *testing.T, f *fixture, old *localpg.Server, options localpg.Options) (wake func()) {
	silent := pgtest.Standby(t, old, "a", options)
	pgtest.Standby(t, old, "b", localpg.Options{})
	pgtest.Exec(t, old.URL("postgres"), "alter system set wal_sender_timeout = '10min'",
		"alter system set synchronous_standby_names = 'ANY 1 (a, b)'", "select pg_reload_conf()")
	f.awaitSQL("current_setting('synchronous_standby_names') <> ''")
	f.awaitSQL("count(*) = 2 from levada.replica where servers > 0")
	conn, err := pgx.Connect(f.ctx, silent.URL("postgres"))
	f.must(err)
	defer hangUp(conn)
	var receiver int
	f.must(conn.QueryRow(f.ctx, "select pid from pg_stat_wal_receiver").Scan(&receiver))
	f.must(syscall.Kill(receiver, syscall.SIGSTOP))
	return func() { f.must(syscall.Kill(receiver, syscall.SIGCONT)) }
}
