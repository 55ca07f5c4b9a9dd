package egress

import (
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"
)

// patchNew queues a patch for a new socket.
func patchNew(o *Outbox, burst bool) *Socket {
	s, c := new(Socket), sink{writes: new(sync.WaitGroup)}
	c.writes.Add(1)
	s.Init(c, o, c)
	s.SendPatch([]byte("row"), burst)
	return s
}

func wantWrites(t *testing.T, o *Outbox, want int64, when string) {
	t.Helper()
	if got := o.counters.sentWrites.Load(); got != want {
		t.Errorf("%s, %d sockets are written to, and not %d", when, got, want)
	}
}

func TestACourierWritesABatchItselfAndWakesASenderOnlyForTheRest(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		o := newOutbox(t, firstRate)
		synctest.Wait()
		courier := o.NewCourier()
		courier.Begin()
		for range sendBatch + 5 {
			patchNew(o, false)
		}
		synctest.Wait()
		wantWrites(t, o, 0, "before the delivery")
		courier.Deliver()
		synctest.Wait()
		wantWrites(t, o, sendBatch+5, "after it")

		courier.Begin()
		patchNew(o, false)
		courier.Deliver()
		wantWrites(t, o, sendBatch+6, "as soon as a small one returns")
		patchNew(o, false)
		synctest.Wait()
		wantWrites(t, o, sendBatch+7, "with no courier")
	})
}

func TestAHeartbeatDoesNotWaitForACourierThatStandsStill(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		o := New(Config{MostWrites: firstRate, Starved: new(atomic.Bool), Quick: time.Second, Idle: 3 * time.Second})
		defer o.Stop()
		synctest.Wait()
		o.NewCourier().Begin()
		patchNew(o, false).SendHeartbeat(0, true)
		synctest.Wait()
		wantWrites(t, o, 1, "once a heartbeat is due")
	})
}

func TestCouriersKeepToTheLinksPaceWithoutWaiting(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const rate, frames = leastRate, leastRate / 2
		o := newOutbox(t, rate)
		courier, began := o.NewCourier(), time.Now()
		for range frames {
			synctest.Wait()
			courier.Begin()
			patchNew(o, true)
			courier.Deliver()
		}
		synctest.Wait()
		if sent := o.counters.sentWrites.Load(); time.Since(began) > 0 || sent > savedWrites+(1+maxSenders)*sendBatch {
			t.Errorf("%d frames left in %v", sent, time.Since(began))
		}
		time.Sleep(frames * time.Second / rate)
		synctest.Wait()
		wantWrites(t, o, frames, "when the link has had the time")

		time.Sleep(time.Second)
		patchNew(o, false)
		if synctest.Wait(); o.linkIsShort.Load() {
			t.Error("couriers are kept from a link that has room again")
		}
	})
}
