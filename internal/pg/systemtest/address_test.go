package systemtest

import (
	"context"
	"errors"
	"fmt"
	"net"
	"sync/atomic"
	"testing"

	"github.com/levada-sync/levada/internal/dev/localpg"
	"github.com/levada-sync/levada/internal/dev/localpg/pgtest"
	"github.com/levada-sync/levada/internal/pg"
	"github.com/levada-sync/levada/internal/pg/epochs"
	"github.com/levada-sync/levada/internal/pg/harness"
	"github.com/levada-sync/levada/internal/pg/snapshot"
)

func TestACopyStopsWaitingOnAFormerPrimaryOnceItsNameHasMoved(t *testing.T) {
	t.Parallel()
	f, old := harness.FollowServer(t, localpg.Options{})
	next := pgtest.Standby(t, old, "next", localpg.Options{})
	f.AwaitSQL(harness.StandbyFollows)
	epoch := f.Tail.Epoch().ID
	_, err := epochs.Confirm(f.Ctx, f.DB, epoch) // which notes the standby
	f.Must(err)
	f.Must(next.Promote(f.Ctx))

	node, err := pg.New(f.URL, harness.Tables("t"), f.DB.Log)
	f.Must(err)
	var named atomic.Pointer[localpg.Server]
	named.Store(old)
	dial := node.Config.DialFunc
	node.Config.DialFunc = func(ctx context.Context, network, _ string) (net.Conn, error) {
		return dial(ctx, network, fmt.Sprint("127.0.0.1:", named.Load().Port()))
	}
	ended := make(chan error, 1)
	go func() {
		_, err := snapshot.Copy(f.Ctx, node, epoch, snapshot.CopyOptions{})
		ended <- err
	}()
	f.AwaitSQL("exists (select from pg_replication_slots where starts_with(slot_name, 'levada_copy_'))")
	named.Store(next)
	if err := <-ended; !errors.Is(err, pg.ErrMoved) {
		t.Errorf("the copy ended with %v", err)
	}
}
