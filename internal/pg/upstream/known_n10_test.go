//go:build knownbugs

package upstream

import (
	"testing"

	"github.com/levada-sync/levada/internal/dev/localpg/pgtest"
)

func TestACopyWithALostCommitIsNotRepairedAfterALaterGap(t *testing.T) {
	f := follow(t, pgtest.Database(t, simpleTable), tables("t"))
	f.catchUp()
	lost := ask[uint64](f, "select pg_current_wal_insert_lsn() - '0/0' + 1") // no commit of this history ends there
	f.exec("insert into t values (3)")
	f.catchUp()
	f.loseSlot("insert into t values (4)")
	f.retail(TailOptions{})
	if _, err := f.db.FindBase(f.ctx, f.tail.Epoch().ID, lost, f.tail.History(), f.schema); err == nil {
		t.Error("the copy would be repaired as if nothing had forked")
	}
}
