package upstream

import (
	"context"
	"testing"
	"time"

	"github.com/levada-sync/levada/internal/dev/localpg/pgtest"
	"github.com/levada-sync/levada/internal/row"
)

func TestOneNodeCopiesAtATime(t *testing.T) {
	f := newFixture(t, pgtest.Database(t), nil)
	unlock, err := f.db.TryLockCopy(f.ctx)
	f.must(err)
	_, err = f.db.TryLockCopy(f.ctx)
	f.wantError(err, ErrCopyBusy)
	unlock()
	unlock, err = f.db.TryLockCopy(f.ctx)
	f.must(err)
	unlock()
}

func TestOneMoreNodeMayCopyBesideOneThatTakesNoRows(t *testing.T) {
	f := follow(t, pgtest.Database(t, "create table t (id int primary key); insert into t values (1)"), tables("t"))
	unlock, err := f.db.TryLockCopy(f.ctx)
	f.must(err)
	defer unlock()
	ctx, stop := context.WithCancel(f.ctx)
	ended := make(chan error)
	go func() {
		_, err := f.db.Copy(ctx, f.tail.Epoch().ID, CopyOptions{Sink: func(int, *row.Table, row.Row) error { <-ctx.Done(); return ctx.Err() }})
		ended <- err
	}()
	defer func() { stop(); <-ended }()
	f.await("a second node has the lock", func() bool {
		unlock, err = f.db.TryLockCopy(f.ctx)
		return err == nil
	})
	defer unlock()
	time.Sleep((idleLooks + 2) * time.Second)
	_, err = f.db.TryLockCopy(f.ctx)
	f.wantError(err, ErrCopyBusy)
}
