//go:build knownbugs

package upstream

import (
	"context"
	"testing"
	"time"

	"github.com/jackc/pgx/v5"

	"github.com/levada-sync/levada/internal/dev/localpg/pgtest"
)

func TestACopyBeginsWhileAJobKeepsTruncatingATable(t *testing.T) {
	f := follow(t, pgtest.Database(t, "create table top (id int primary key)"), tables("top"))
	job, err := pgx.Connect(f.ctx, f.url)
	f.must(err)
	ctx, stop := context.WithCancel(f.ctx)
	stopped := make(chan struct{})
	defer func() { stop(); <-stopped }()
	go func() {
		defer close(stopped)
		defer hangUp(job)
		for ctx.Err() == nil {
			_, _ = job.Exec(ctx, "begin; truncate top; insert into top values (1); select pg_sleep(2); commit")
		}
	}()
	f.awaitSQL("exists (select from pg_locks where relation = 'top'::regclass and mode = 'AccessExclusiveLock')")
	for began := time.Now(); time.Since(began) < 30*time.Second; {
		f.catchUp()
		if _, _, _, err = f.snapshot(); err == nil {
			return
		}
	}
	t.Fatalf("no copy began while the job ran: %v", err)
}
