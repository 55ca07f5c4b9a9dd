package upstream

import (
	"context"
	"sync/atomic"
	"testing"
	"time"

	"github.com/levada-sync/levada/internal/dev/localpg/pgtest"
	"github.com/levada-sync/levada/internal/row"
)

func soundDisk() {}

func TestOneNodeCopiesAtATime(t *testing.T) {
	f := newFixture(t, pgtest.Database(t), nil)
	unlock, err := f.db.TryLockCopy(f.ctx, soundDisk)
	f.must(err)
	_, err = f.db.TryLockCopy(f.ctx, soundDisk)
	f.wantError(err, ErrCopyBusy)
	unlock()
	unlock, err = f.db.TryLockCopy(f.ctx, soundDisk)
	f.must(err)
	unlock()
}

func TestOneMoreNodeMayCopyBesideOneThatTakesNoRows(t *testing.T) {
	f := follow(t, pgtest.Database(t, "create table t (id int primary key); insert into t values (1)"), tables("t"))
	unlock, err := f.db.TryLockCopy(f.ctx, soundDisk)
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
		unlock, err = f.db.TryLockCopy(f.ctx, soundDisk)
		return err == nil
	})
	defer unlock()
	time.Sleep((idleLooks + 2) * time.Second)
	_, err = f.db.TryLockCopy(f.ctx, soundDisk)
	f.wantError(err, ErrCopyBusy)
}

func TestANodeMayCopyBesideOneWhoseDiskHangsBeforeItsScan(t *testing.T) {
	t.Parallel()
	f := newFixture(t, pgtest.Database(t), nil)
	unlock, err := f.db.TryLockCopy(f.ctx, func() { <-t.Context().Done() })
	f.must(err)
	defer unlock()
	f.await("a second node has the lock", func() bool {
		unlock, err = f.db.TryLockCopy(f.ctx, soundDisk)
		return err == nil
	})
	unlock()
}

// A node that builds its indexes has no scan either.
func TestANodeWithASoundDiskKeepsTheLockWithoutAScan(t *testing.T) {
	t.Parallel()
	f := newFixture(t, pgtest.Database(t), nil)
	var tries atomic.Int64
	unlock, err := f.db.TryLockCopy(f.ctx, func() { tries.Add(1) })
	f.must(err)
	defer unlock()
	f.await("it has had the lock for long", func() bool { return tries.Load() > idleLooks+2 })
	_, err = f.db.TryLockCopy(f.ctx, soundDisk)
	f.wantError(err, ErrCopyBusy)
}
