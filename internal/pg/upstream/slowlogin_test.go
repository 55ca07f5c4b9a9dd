package upstream

import (
	"context"
	"sync"
	"testing"
	"time"

	"github.com/jackc/pgx/v5/pgconn"

	"github.com/levada-sync/levada/internal/dev/localpg/pgtest"
)

// A new primary is that busy, since all its clients come at once.
func TestTheSlotIsTakenThoughALoginOutlastsTheLocksTimeout(t *testing.T) {
	t.Parallel()
	f := follow(t, pgtest.Database(t, simpleTable), tables("t"))
	timeout, err := time.ParseDuration(holderTimeout)
	f.must(err)
	slow, err := New(f.url, tables("t"), f.db.log)
	f.must(err)
	dawdle := sync.OnceFunc(func() { time.Sleep(timeout + time.Second) })
	slow.connector.config.ValidateConnect = func(ctx context.Context, conn *pgconn.PgConn) error {
		shown, err := conn.Exec(ctx, "show idle_session_timeout").ReadAll()
		if err == nil && string(shown[0].Rows[0][0]) == "0" { // so it is not the lock's own
			dawdle()
		}
		return err
	}
	f.db = slow
	began := time.Now()
	if f.retail(TailOptions{}); time.Since(began) < timeout {
		t.Fatal("no login was slow")
	}
	f.exec("insert into t values (3)")
	f.catchUp()
}
