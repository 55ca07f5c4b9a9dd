package load

import (
	"context"
	"math"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/levada-sync/levada/internal/sys/clock"
)

func TestBusyFollowsTheProcessWithinASecond(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		defer clock.Simulate(time.Now())()
		ctx, cancel := context.WithCancel(t.Context())
		var m Meter
		var used atomic.Int64
		go m.Run(ctx, 4, func() time.Duration { return time.Duration(used.Load()) })
		for _, cores := range []int64{3, 0, 1} {
			for range 1000 {
				time.Sleep(time.Millisecond)
				used.Add(cores * int64(time.Millisecond))
			}
			if got := m.Busy(); math.Abs(got-float64(cores)/4) > 0.05 || m.Delay() > 0 {
				t.Errorf("with %d of 4 cores in use, it reads %v and a delay of %v", cores, got, m.Delay())
			}
		}
		cancel()
		synctest.Wait()
	})
}

// The meter's own goroutine is the one that waits, so the delay must show before that has run again.
func TestALookThatIsOverdueCountsAsDelay(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		defer clock.Simulate(time.Now())()
		ctx, cancel := context.WithCancel(t.Context())
		var m Meter
		looks, goOn := 0, make(chan struct{})
		go m.Run(ctx, 1, func() time.Duration {
			if looks++; looks == 2 {
				<-goOn
			}
			return 0
		})
		if time.Sleep(lookEvery + time.Second); m.Delay() != time.Second {
			t.Errorf("the delay is %v", m.Delay())
		}
		close(goOn)
		cancel()
		if synctest.Wait(); m.Delay() != 0 {
			t.Errorf("a meter that has stopped reads %v", m.Delay())
		}
	})
}
