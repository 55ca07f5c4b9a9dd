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
	slow.config.ValidateConnect = func(_ context.Context, conn *pgconn.PgConn) error {
		if conn.ParameterStatus("application_name") == "levada-tailer" {
			dawdle()
		}
		return nil
	}
	f.db = slow
	began := time.Now()
	if f.retail(TailOptions{}); time.Since(began) < timeout {
		t.Fatal("no login was slow")
	}
	f.exec("insert into t values (3)")
	f.catchUp()
}
