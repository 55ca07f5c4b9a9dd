package egress

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/levada-sync/levada/internal/sys/clock"
)

func TestOnlyTheHeartbeatsAfterABurstComeEarlyAndThoseAreSpreadOut(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const sockets, quick, slot = 1024, 1400 * time.Millisecond, 20 * time.Millisecond
		o := &Outbox{awake: 1, cfg: Config{Quick: quick, Idle: 3 * time.Second}}
		silence := func(burst bool) time.Duration {
			s := new(Socket)
			s.Init(sink{}, o, sink{})
			s.SendPatch([]byte("row"), burst)
			s.take(clock.Uptime())
			return s.HeartbeatDue() - clock.Uptime()
		}
		due := map[time.Duration]int{}
		for range sockets {
			after := silence(true)
			if due[after/slot]++; after > quick || after < quick/2 || due[after/slot] > sockets/25 {
				t.Fatalf("%d heartbeats are due after about %v", due[after/slot], after)
			}
		}
		for range 256 {
			if after := silence(false); after != quick {
				t.Fatalf("a heartbeat follows an ordinary patch after %v", after)
			}
		}
	})
}
