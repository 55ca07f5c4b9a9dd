package upstream

import (
	"testing"
	"time"

	"github.com/levada-sync/levada/internal/dev/localpg"
	"github.com/levada-sync/levada/internal/dev/localpg/pgtest"
)

func TestTheSecondTailerPassesAMigrationAloneBesideAStandby(t *testing.T) {
	t.Parallel()
	f, primary := followServer(t, localpg.Options{})
	pgtest.Standby(t, primary, "spare", localpg.Options{})
	f.awaitSQL(standbyFollows)
	second := f.second()
	f.tail.Close() // as one that is far behind
	f.exec("create index on t (v)")
	migrated := ask[uint64](f, "select pg_current_wal_insert_lsn() - '0/0'")
	f.exec("insert into t values (3)")
	for ; second.tail.decoded.Load() <= migrated; time.Sleep(10 * time.Millisecond) {
		if f.ctx.Err() != nil {
			t.Fatal("later commits wait for the slot's holder")
		}
	}
	f.wantSameEpoch()
}
