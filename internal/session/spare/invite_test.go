package spare

import (
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"
)

func TestANodeLooksAtNoClientBeforeAnotherHasRoomForSpares(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var hasRoom atomic.Bool
		var looks atomic.Int64
		in := &Inviter[Client]{Beat: 3 * time.Second, HasRoom: hasRoom.Load}
		in.Clients = func(into []Client) []Client { looks.Add(1); return into }
		go in.Run(t.Context())
		time.Sleep(time.Minute)
		alone := looks.Load()
		hasRoom.Store(true)
		if time.Sleep(time.Second); alone > 0 || looks.Load() == 0 {
			t.Errorf("it looked %d times while alone, and %d in all", alone, looks.Load())
		}
	})
}
