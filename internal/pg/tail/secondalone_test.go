package tail_test

import (
	"testing"
	"time"

	"github.com/levada-sync/levada/internal/dev/localpg"
	"github.com/levada-sync/levada/internal/dev/localpg/pgtest"
	"github.com/levada-sync/levada/internal/pg/harness"
)

func TestTheSecondTailerPassesAMigrationAloneBesideAStandby(t *testing.T) {
	t.Parallel()
	f, primary := harness.FollowServer(t, localpg.Options{})
	pgtest.Standby(t, primary, "spare", localpg.Options{})
	f.AwaitSQL(harness.StandbyFollows)
	second := followSecond(f)
	f.Tail.Close() // as one that is far behind
	f.Exec("create index on t (v)")
	migrated := harness.Ask[uint64](f, "select pg_current_wal_insert_lsn() - '0/0'")
	f.Exec("insert into t values (3)")
	for ; second.Tail.Status().Decoded <= migrated; time.Sleep(10 * time.Millisecond) {
		if f.Ctx.Err() != nil {
			t.Fatal("later commits wait for the slot's holder")
		}
	}
	f.WantSameEpoch()
}
