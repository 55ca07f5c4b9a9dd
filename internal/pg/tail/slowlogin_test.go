package tail_test

import (
	"context"
	"sync/atomic"
	"testing"
	"time"

	"github.com/jackc/pgx/v5/pgconn"

	"github.com/levada-sync/levada/internal/dev/localpg/pgtest"
	"github.com/levada-sync/levada/internal/pg"
	"github.com/levada-sync/levada/internal/pg/harness"
	"github.com/levada-sync/levada/internal/pg/tail"
)

// A new primary is that busy, since all its clients come at once.
func TestTheSlotIsTakenThoughALoginOutlastsTheLocksTimeout(t *testing.T) {
	t.Parallel()
	f := harness.Follow(t, pgtest.Database(t, harness.SimpleTable), harness.Tables("t")).WithRealLease()
	timeout, err := time.ParseDuration(f.DB.LockTimeout())
	f.Must(err)
	slow, err := pg.New(f.URL, harness.Tables("t"), f.DB.Log)
	f.Must(err)
	var logins atomic.Int64
	slow.Config.ValidateConnect = func(context.Context, *pgconn.PgConn) error {
		if logins.Add(1) == 2 { // the first is the lock's own
			time.Sleep(timeout + time.Second)
		}
		return nil
	}
	f.Use(slow)
	began := time.Now()
	if f.Retail(tail.Options{}); time.Since(began) < timeout {
		t.Fatal("no login was slow")
	}
	f.Exec("insert into t values (3)")
	f.CatchUp()
}
