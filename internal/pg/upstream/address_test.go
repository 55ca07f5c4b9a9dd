package upstream

import (
	"context"
	"errors"
	"fmt"
	"net"
	"sync/atomic"
	"testing"

	"github.com/levada-sync/levada/internal/dev/localpg"
	"github.com/levada-sync/levada/internal/dev/localpg/pgtest"
)

func TestACopyStopsWaitingOnAFormerPrimaryOnceItsNameHasMoved(t *testing.T) {
	t.Parallel()
	f, old := followServer(t, localpg.Options{})
	next := pgtest.Standby(t, old, "next", localpg.Options{})
	f.awaitSQL(standbyFollows)
	epoch := f.tail.Epoch().ID
	_, err := f.db.ConfirmEpoch(f.ctx, epoch) // which notes the standby
	f.must(err)
	f.must(next.Promote(f.ctx))

	node, err := New(f.url, tables("t"), f.db.log)
	f.must(err)
	var named atomic.Pointer[localpg.Server]
	named.Store(old)
	dial := node.connector.config.DialFunc
	node.connector.config.DialFunc = func(ctx context.Context, network, _ string) (net.Conn, error) {
		return dial(ctx, network, fmt.Sprint("127.0.0.1:", named.Load().Port()))
	}
	ended := make(chan error, 1)
	go func() {
		_, err := node.Copy(f.ctx, epoch, CopyOptions{})
		ended <- err
	}()
	f.awaitSQL("exists (select from pg_replication_slots where starts_with(slot_name, 'levada_copy_'))")
	named.Store(next)
	if err := <-ended; !errors.Is(err, errMoved) {
		t.Errorf("the copy ended with %v", err)
	}
}
