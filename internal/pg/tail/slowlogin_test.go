package tail_test

import (
	"context"
	"sync"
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
	dawdle := sync.OnceFunc(func() { time.Sleep(timeout + time.Second) })
	slow.Config.ValidateConnect = func(ctx context.Context, conn *pgconn.PgConn) error {
		shown, err := conn.Exec(ctx, "show idle_session_timeout").ReadAll()
		if err == nil && string(shown[0].Rows[0][0]) == "0" { // so it is not the lock's own
			dawdle()
		}
		return err
	}
	f.Use(slow)
	began := time.Now()
	if f.Retail(tail.Options{}); time.Since(began) < timeout {
		t.Fatal("no login was slow")
	}
	f.Exec("insert into t values (3)")
	f.CatchUp()
}
