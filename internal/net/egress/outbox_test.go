package egress

import (
	"testing"
	"testing/synctest"
	"time"
)

// queueOf returns an outbox with no senders, in which so many sockets wait in a queue.
func queueOf(n int, u priority) (*Outbox, []Socket) {
	o, sockets := &Outbox{awake: 1, cfg: Config{Passing: time.Hour}, started: time.Now()}, make([]Socket, n)
	for i := range sockets {
		o.push(&sockets[i], u)
	}
	return o, sockets
}

func TestAPromptFrameBringsItsSocketOutOfABurst(t *testing.T) {
	o, _ := queueOf(10_000, inBurst)
	outside, last := new(Socket), new(Socket)
	o.push(last, inBurst)
	o.push(outside, prompt)
	o.push(last, prompt)
	if batch, _ := o.next(nil); batch[0] != outside || batch[1] != last {
		t.Error("ordinary frames wait behind the burst")
	}
}

func TestPromptFramesPassABurstWhichPassesIdleOnes(t *testing.T) {
	o, _ := queueOf(1000, idle)
	hot, ordinary := new(Socket), new(Socket)
	o.push(hot, inBurst)
	o.push(ordinary, prompt)
	if batch, _ := o.next(nil); batch[0] != ordinary || batch[1] != hot {
		t.Error("they left in another order")
	}
}

func TestNothingPassesFramesThatAreOverdue(t *testing.T) {
	for _, u := range []priority{inBurst, idle} {
		o, overdue := queueOf(1000, u)
		o.started = o.started.Add(-2 * o.cfg.Passing)
		for sent := 0; overdue[len(overdue)-1].queues != 0; sent += sendBatch {
			for range sendBatch {
				o.push(new(Socket), prompt)
				o.push(new(Socket), inBurst)
			}
			o.next(nil)
			if sent > len(overdue) {
				t.Fatalf("later frames hold queue %d back", u)
			}
		}
	}
}

func TestALongLaneGathersAddressesAndKeepsItsTimes(t *testing.T) {
	const n, peers = 3*gathered + 100, 8
	var l sendQueue
	sockets, places := make([]Socket, n), map[*Socket]int{}
	for i := range sockets {
		sockets[i].peer, places[&sockets[i]] = uint32(1+i%peers), i
		l.push(waiter{&sockets[i], time.Duration(i), sockets[i].peer})
	}
	changes, last := 0, uint32(0)
	for i := range n {
		due, s := l.due(), l.pop()
		if place, waited := places[s]; due != time.Duration(i) || !waited || place/gathered != i/gathered {
			t.Fatalf("socket %d left as number %d, due at %d", place, i, due)
		}
		delete(places, s)
		if s.peer != last {
			changes, last = changes+1, s.peer
		}
	}
	if changes > 4*peers {
		t.Errorf("the address changed %d times", changes)
	}
}

func TestABurstIsPaced(t *testing.T) {
	const n, perSecond = 600, 2000
	synctest.Test(t, func(t *testing.T) {
		o, start := newOutbox(t, perSecond), time.Now()
		sendToNew(o, n)
		least := (n - maxSenders*sendBatch - savedWrites) * time.Second / perSecond
		if took := time.Since(start); took < least || took > n*time.Second/perSecond {
			t.Errorf("the burst left in %v, and should have taken about %v", took, least)
		}
	})
}

func TestALargePatchThatIsDueAsAHeartbeatPassesItsBurst(t *testing.T) {
	for _, behind := range []time.Duration{0, 2 * FarBehind} {
		o, _ := queueOf(1000, inBurst)
		o.cfg.Quick, o.cfg.Idle = time.Second, time.Minute
		s := &Socket{outbox: o}
		for !s.Busy() {
			s.SendPatch(make([]byte, BusyBytes/2), true)
		}
		added := s.SendHeartbeat(behind, true, 0)
		if batch, _ := o.next(nil); batch[0] != s || added {
			t.Errorf("%v behind: its socket is first: %v; a frame was added: %v", behind, batch[0] == s, added)
		}
	}
}
