package gateway

import (
	"runtime"
	"sync"
	"time"
)

const (
	sendBatch = 32
	// frontLaneLength is how many sockets may wait in the front lane. Those that come on top of them are a burst.
	// It holds the audience of an ordinary commit, and takes about a tenth of a second to send.
	frontLaneLength = 2048
	// burstPatience is how long later frames may pass a burst. After that nothing does, so that a node which is short
	// of frames still reaches every socket in one round, and none is taken for dead.
	burstPatience = 400 * time.Millisecond
	// wakeEvery is how many waiting sockets are worth another sender; waking costs as much as a write.
	wakeEvery = 256
	// burstShare of each batch is kept for a burst, so that the front lane cannot starve it.
	burstShare = sendBatch / 4
	// paceSlack is how much of the node's share of frames may be saved up and spent at once.
	paceSlack  = 10 * time.Millisecond
	maxSenders = 4
	// crowdingSpan is the time over which the use of that share is averaged: long enough to span bursts.
	crowdingSpan = 5 * time.Second
)

const (
	frontLane = iota
	burstLane
)

// outbox is the sockets that have frames to write, and the senders that write them at the node's pace.
//
// A frame goes to the front lane unless that is full, as it is only while the engine queues a burst. So frames that
// come later pass the burst. One for a socket that is waiting in the burst brings that socket to the front, and both
// frames leave in one write. A socket is in each lane at most once, which bounds the lanes.
type outbox struct {
	gap          time.Duration // between two writes
	paceLoopback bool
	patience     time.Duration
	counters     *counters
	running      sync.WaitGroup
	drops        *dropCounters

	mu       sync.Mutex
	work     sync.Cond
	lanes    [2]lane
	awake    int       // senders that are not waiting for work
	paidTo   time.Time // when the writes made so far will have used up their share
	stopped  bool
	overflow overflow

	burstFrom time.Time // since when the burst lane has not been empty; zero if it is
	overdue   bool      // that is longer than burstPatience

	used      float64 // of the share, as a running mean
	averaged  time.Time
	paidSince time.Duration // for the writes since then
}

func newOutbox(cfg Config, paceLoopback bool, c *counters) *outbox {
	o := &outbox{
		gap: time.Second / time.Duration(cfg.Limits.FramesPerSecond), paceLoopback: paceLoopback,
		patience: cfg.patience.write, counters: c, awake: min(runtime.GOMAXPROCS(0), maxSenders),
	}
	o.drops = openDropCounters()
	o.work.L, o.overflow.drops = &o.mu, o.drops.sum
	for range o.awake {
		o.running.Go(o.runSender)
	}
	return o
}

func (o *outbox) stop() {
	o.mu.Lock()
	o.stopped = true
	o.mu.Unlock()
	o.work.Broadcast()
	o.running.Wait()
	o.drops.close()
}

func (o *outbox) push(s *socket) {
	o.mu.Lock()
	defer o.mu.Unlock()
	to := frontLane
	if s.lanes&(1<<frontLane) == 0 && (o.overdue || o.lanes[frontLane].length() >= frontLaneLength) {
		to = burstLane
	}
	if s.lanes&(1<<to) != 0 {
		return
	}
	s.lanes |= 1 << to
	o.lanes[to].push(s)
	if o.awake == 0 || o.lanes[to].length()%wakeEvery == 0 {
		o.work.Signal()
	}
}

func (o *outbox) length() int {
	o.mu.Lock()
	defer o.mu.Unlock()
	return o.lanes[frontLane].length() + o.lanes[burstLane].length()
}

// next charges for a sender's last batch, waits for work and for the pace, and fills the batch again.
func (o *outbox) next(batch []*socket, pacedWrites int) (_ []*socket, ok bool) {
	o.mu.Lock()
	defer o.mu.Unlock()
	if pacedWrites > 0 {
		wait := o.charge(pacedWrites, time.Now())
		o.mu.Unlock()
		time.Sleep(wait)
		o.mu.Lock()
	}
	for o.lanes[frontLane].length()+o.lanes[burstLane].length() == 0 && !o.stopped {
		o.awake--
		o.work.Wait()
		o.awake++
	}
	batch = o.drawFrom(frontLane, batch[:0], sendBatch-min(o.lanes[burstLane].length(), burstShare))
	batch = o.drawFrom(burstLane, batch, sendBatch)
	o.timeBurst()
	return batch, !o.stopped
}

// charge returns how long the sender must wait.
func (o *outbox) charge(writes int, now time.Time) time.Duration {
	earliest := now.Add(-paceSlack)
	if pause := o.overflow.look(now); pause > 0 {
		earliest = now.Add(pause)
	}
	if o.paidTo.Before(earliest) {
		o.paidTo = earliest
	}
	cost := time.Duration(float64(writes) * float64(o.gap) * (1 + o.overflow.slowing))
	o.paidTo, o.paidSince = o.paidTo.Add(cost), o.paidSince+cost
	return o.paidTo.Sub(now)
}

func (o *outbox) overflows() int64 {
	o.mu.Lock()
	defer o.mu.Unlock()
	return o.overflow.count
}

func (o *outbox) timeBurst() {
	switch {
	case o.lanes[burstLane].length() == 0:
		o.burstFrom, o.overdue = time.Time{}, false
	case o.burstFrom.IsZero():
		o.burstFrom = time.Now()
	default:
		o.overdue = time.Since(o.burstFrom) > burstPatience
	}
}

// crowding returns how much of its share of frames the node has used lately, from 0 to 1.
func (o *outbox) crowding(now time.Time) float64 {
	o.mu.Lock()
	defer o.mu.Unlock()
	if passed := now.Sub(o.averaged); passed > 0 {
		o.used += (float64(o.paidSince) - o.used*float64(passed)) / float64(max(passed, crowdingSpan))
		o.averaged, o.paidSince = now, 0
	}
	return o.used
}

func (o *outbox) drawFrom(from int, batch []*socket, upTo int) []*socket {
	for len(batch) < upTo && o.lanes[from].length() > 0 {
		s := o.lanes[from].pop()
		s.lanes &^= 1 << from
		batch = append(batch, s)
	}
	return batch
}

func (o *outbox) runSender() {
	w := newDirectWriter()
	batch, ok := o.next(make([]*socket, 0, sendBatch), 0)
	for yieldAt := time.Now(); ok; {
		pacedWrites := o.write(w, batch)
		// A burst may have every core, and ticks must not wait for it to be preempted. But on a busy node a yield takes
		// far longer than a batch, so the sender then goes on for as long again, or not even beats would get out.
		if clear(batch); len(batch) == sendBatch && time.Now().After(yieldAt) {
			yielded := time.Now()
			runtime.Gosched()
			yieldAt = time.Now().Add(time.Since(yielded))
		}
		batch, ok = o.next(batch, pacedWrites)
	}
}

// write never blocks: what a connection does not take at once is left to a goroutine.
func (o *outbox) write(w *directWriter, batch []*socket) (pacedWrites int) {
	var count, bytes int
	for _, s := range batch {
		f := s.take()
		if f == nil {
			continue
		}
		count, bytes = count+f.count, bytes+len(f.bytes)
		if s.paced {
			pacedWrites++
		}
		if s.raw == nil {
			go s.writeRest(f, 0)
		} else if written := w.write(s.raw, f.bytes); written < len(f.bytes) {
			o.counters.blockedWrites.Add(1)
			go s.writeRest(f, written)
		} else {
			s.finish(f, nil)
		}
	}
	o.counters.sentFrames.Add(int64(count))
	o.counters.sentBytes.Add(int64(bytes))
	return pacedWrites
}

// lane is a first-in, first-out queue that reuses its memory.
type lane struct {
	sockets []*socket
	head    int
}

func (l *lane) length() int { return len(l.sockets) - l.head }

func (l *lane) push(s *socket) { l.sockets = append(l.sockets, s) }

func (l *lane) pop() *socket {
	s := l.sockets[l.head]
	if l.head++; l.head*2 >= len(l.sockets) {
		left := copy(l.sockets, l.sockets[l.head:])
		clear(l.sockets[left:])
		l.sockets, l.head = l.sockets[:left], 0
	}
	return s
}
