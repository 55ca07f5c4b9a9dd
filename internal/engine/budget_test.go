package engine

import (
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/levada-sync/levada/internal/engine/patch"
	"github.com/levada-sync/levada/internal/session/gateway"
)

// The gateway counts a user's unread patches, and the hub holds back further ones. This is the way from one to the other.
func TestTheGatewaysCountOfUnreadPatchesThrottlesAGroup(t *testing.T) {
	epoch, commit := newCounter(t)
	synctest.Test(t, func(t *testing.T) {
		e, socket := begin(t, Config{Workers: 1}, epoch, commit()), &timedSocket{patches: make(chan time.Time, 8)}
		a := gateway.Arrival{
			Epoch: "test", Client: "1", User: "1", Socket: socket, Unsent: new(atomic.Int64), Record: func(*patch.Record) {}, Loaded: func() {},
		}
		for id := range 1000 {
			a.Queries = append(a.Queries, counterQuery(uint32(id), id)...)
		}
		a.Unsent.Store(1 << 30)
		if _, refusal := e.Join(a); refusal != nil {
			t.Fatal(refusal)
		}
		if time.Sleep(time.Second); len(socket.patches) > 0 {
			t.Fatal("a user with a gigabyte unread was sent more")
		}
		a.Unsent.Store(0)
		socket.expectSoon(t, "the first patch")
	})
}

func TestTheTicksKeptForASlowViewTakeAQuarterOfTheNodesBudget(t *testing.T) {
	for nodeMiB, want := range map[int]int{16: 32, 256: 64, 4096: 1024} {
		if got := (Budget{NodeMiB: nodeMiB}).views(nil).Kept.Bytes >> 20; got != want {
			t.Errorf("with a node_mib of %d they may take %d MiB, want %d", nodeMiB, got, want)
		}
	}
}
