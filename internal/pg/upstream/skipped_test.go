package upstream

import (
	"errors"
	"testing"

	"github.com/levada-sync/levada/internal/dev/localpg/pgtest"
)

func TestACopyWithACommitThatNoTailerRemembersIsNotRepaired(t *testing.T) {
	t.Parallel()
	f := follow(t, pgtest.Database(t, simpleTable), tables("t"))
	f.loseSlot("insert into t values (3)")
	lost := ask[uint64](f, "select pg_current_wal_insert_lsn() - '0/0'") // this history has delivered nothing so late
	_, _, _, err := f.snapshot()                                         // another node's
	f.must(err)
	f.retail(TailOptions{})
	if _, err := f.db.FindBase(f.ctx, f.tail.Epoch().ID, lost, f.tail.History(), f.schema); !errors.Is(err, ErrEpochEnded) {
		t.Errorf("the epoch goes on as if nothing had forked: %v", err)
	}
}
