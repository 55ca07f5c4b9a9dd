package snapshot_test

import (
	"context"
	"sync/atomic"
	"testing"
	"time"

	"github.com/levada-sync/levada/internal/dev/localpg/pgtest"
	"github.com/levada-sync/levada/internal/pg/harness"
	"github.com/levada-sync/levada/internal/pg/snapshot"
	"github.com/levada-sync/levada/internal/row"
)

func soundDisk() {}

func TestOneNodeCopiesAtATime(t *testing.T) {
	f := harness.New(t, pgtest.Database(t), nil)
	unlock, err := snapshot.TryLockCopy(f.Ctx, f.DB, soundDisk)
	f.Must(err)
	_, err = snapshot.TryLockCopy(f.Ctx, f.DB, soundDisk)
	f.WantError(err, snapshot.ErrCopyBusy)
	unlock()
	unlock, err = snapshot.TryLockCopy(f.Ctx, f.DB, soundDisk)
	f.Must(err)
	unlock()
}

func TestOneMoreNodeMayCopyBesideOneThatTakesNoRows(t *testing.T) {
	f := harness.Follow(t, pgtest.Database(t, "create table t (id int primary key); insert into t values (1)"), harness.Tables("t"))
	unlock, err := snapshot.TryLockCopy(f.Ctx, f.DB, soundDisk)
	f.Must(err)
	defer unlock()
	ctx, stop := context.WithCancel(f.Ctx)
	ended := make(chan error)
	go func() {
		_, err := snapshot.Copy(ctx, f.DB, f.Tail.Epoch().ID, snapshot.CopyOptions{Sink: func(int, *row.Table, row.Row) error { <-ctx.Done(); return ctx.Err() }})
		ended <- err
	}()
	defer func() { stop(); <-ended }()
	f.Await("a second node has the lock", func() bool {
		unlock, err = snapshot.TryLockCopy(f.Ctx, f.DB, soundDisk)
		return err == nil
	})
	defer unlock()
	time.Sleep((snapshot.IdleLooks + 2) * time.Second)
	_, err = snapshot.TryLockCopy(f.Ctx, f.DB, soundDisk)
	f.WantError(err, snapshot.ErrCopyBusy)
}

func TestANodeMayCopyBesideOneWhoseDiskHangsBeforeItsScan(t *testing.T) {
	t.Parallel()
	f := harness.New(t, pgtest.Database(t), nil)
	unlock, err := snapshot.TryLockCopy(f.Ctx, f.DB, func() { <-t.Context().Done() })
	f.Must(err)
	defer unlock()
	f.Await("a second node has the lock", func() bool {
		unlock, err = snapshot.TryLockCopy(f.Ctx, f.DB, soundDisk)
		return err == nil
	})
	unlock()
}

// A node that builds its indexes has no scan either.
func TestANodeWithASoundDiskKeepsTheLockWithoutAScan(t *testing.T) {
	t.Parallel()
	f := harness.New(t, pgtest.Database(t), nil)
	var tries atomic.Int64
	unlock, err := snapshot.TryLockCopy(f.Ctx, f.DB, func() { tries.Add(1) })
	f.Must(err)
	defer unlock()
	f.Await("it has had the lock for long", func() bool { return tries.Load() > snapshot.IdleLooks+2 })
	_, err = snapshot.TryLockCopy(f.Ctx, f.DB, soundDisk)
	f.WantError(err, snapshot.ErrCopyBusy)
}
