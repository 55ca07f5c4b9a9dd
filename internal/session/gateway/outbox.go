package gateway

import (
	"runtime"
	"sync"
	"sync/atomic"
	"time"

	"github.com/levada-sync/levada/internal/sys/cores"
	"github.com/levada-sync/levada/internal/sys/mapped"
)

const (
	sendBatch = 32
	// wakeEvery is how many waiting sockets are worth another sender; waking costs as much as a write.
	wakeEvery  = 256
	maxSenders = 4
	// burstLength is how many waiting sockets show that the link is what holds them back.
	burstLength = 512
	// longestPassing is how long later frames may pass one that is not urgent. After that it goes first, so that a
	// node which is short of frames still reaches every socket in one round, and none is taken for dead.
	longestPassing = 600 * time.Millisecond
	// maxProbeBytes fit one packet. A longer write may take several round trips.
	maxProbeBytes = 1200
)

// priority picks one of the outbox's queues.
type priority uint8

const (
	prompt  priority = iota
	inBurst          // a patch that thousands of others get at the same time
	idle             // a frame that no user waits for
	priorities
)

// outbox holds the sockets that have frames to write, and runs the senders that write them at the node's pace.
//
// It has a queue for each priority, and senders take the socket that is due first. A prompt frame is due at once, and
// so passes the others. If its socket also waits in another queue, that socket's earlier frames leave with it, in the
// same write. Invariant: a socket is in each queue at most once, which bounds the queues.
type outbox struct {
	pace          *pace
	paceLoopback  bool
	behindProxies bool          // many sockets lead to each address, so that it pays to write to one address at a time
	patience      time.Duration // for a client to read
	mostHeld      time.Duration
	passing       time.Duration
	heartbeats    heartbeatPlan
	counters      *counters
	compressor    *compressor
	senders       int
	used          duty           // of each sender, as frames are counted
	running       sync.WaitGroup // the senders
	compressing   sync.WaitGroup
	started       time.Time
	bursting      atomic.Bool
	cpu           cpuMonitor

	mu      sync.Mutex
	work    sync.Cond
	queues  [priorities]sendQueue
	awake   int // senders that are not waiting for work
	stopped bool
}

func newOutbox(cfg Config, paceLoopback bool, c *counters) *outbox {
	o := &outbox{
		pace: newPace(cfg.Limits.FramesPerSecond), paceLoopback: paceLoopback, patience: cfg.patience.write,
		behindProxies: cfg.Limits.Proxies > 0,
		mostHeld:      cfg.patience.held, heartbeats: newHeartbeatPlan(cfg),
		passing: min(longestPassing, cfg.Beat/4), counters: c, started: time.Now(),
		senders: min(cores.Most(), maxSenders), compressor: newCompressor(c),
	}
	o.compressing.Go(o.compressor.run)
	o.work.L, o.awake = &o.mu, o.senders
	for range o.senders {
		o.running.Go(o.runSender)
	}
	return o
}

func (o *outbox) stop() {
	o.mu.Lock()
	already := o.stopped
	o.stopped = true
	o.mu.Unlock()
	o.work.Broadcast()
	o.running.Wait()
	if !already {
		close(o.compressor.queue)
	}
	o.compressing.Wait()
}

func (o *outbox) push(s *socket, u priority) {
	o.mu.Lock()
	defer o.mu.Unlock()
	if s.queues&(1<<u) != 0 {
		return
	}
	due := time.Since(o.started)
	if u != prompt {
		due += o.passing
	}
	s.queues |= 1 << u
	o.queues[u].push(waiter{s, due, s.peer})
	if o.awake == 0 || o.queues[u].length()%wakeEvery == 0 {
		o.work.Signal()
	}
}

func (o *outbox) length() int {
	o.mu.Lock()
	defer o.mu.Unlock()
	return o.waiting()
}

func (o *outbox) backlogged() bool {
	o.mu.Lock()
	defer o.mu.Unlock()
	return o.queues[prompt].length()+o.queues[inBurst].length() >= burstLength
}

// delay returns for how long the socket that is next in any queue has been due.
func (o *outbox) delay() (longest time.Duration) {
	o.mu.Lock()
	defer o.mu.Unlock()
	for u := range o.queues {
		if l := &o.queues[u]; l.length() > 0 {
			longest = max(longest, time.Since(o.started)-l.due())
		}
	}
	return longest
}

func (o *outbox) waiting() int {
	return o.queues[prompt].length() + o.queues[inBurst].length() + o.queues[idle].length()
}

// next waits for work and fills the batch. It returns how many sockets are left, or -1 when the outbox has stopped.
func (o *outbox) next(batch []*socket) (_ []*socket, left int) {
	o.mu.Lock()
	defer o.mu.Unlock()
	for o.waiting() == 0 && !o.stopped {
		o.awake--
		o.work.Wait()
		o.awake++
	}
	if o.stopped {
		return nil, -1
	}
	for batch = batch[:0]; len(batch) < sendBatch && o.waiting() > 0; {
		u := o.dueFirst()
		s := o.queues[u].pop()
		s.queues &^= 1 << u
		batch = append(batch, s)
	}
	o.bursting.Store(o.queues[inBurst].length() >= burstLength)
	return batch, o.waiting()
}

// dueFirst lets a burst pass the idle frames that came just before it, most of which it will then take along.
func (o *outbox) dueFirst() priority {
	first, bursting := priorities, o.queues[inBurst].length() > 0
	for u := range priorities {
		switch l := &o.queues[u]; {
		case l.length() == 0:
		case u == idle && bursting && l.due() > time.Since(o.started):
		case first == priorities || l.due() < o.queues[first].due():
			first = u
		}
	}
	return first
}

func (o *outbox) runSender() {
	w := newDirectWriter()
	batch, left := o.next(make([]*socket, 0, sendBatch))
	for yieldAt := time.Now(); left >= 0; batch, left = o.next(batch) {
		if pacedWrites, sample := o.write(w, batch); pacedWrites > 0 {
			time.Sleep(o.pace.charge(time.Now(), pacedWrites, sample, left >= burstLength))
			for o.pace.mustWait(time.Now()) {
				time.Sleep(time.Millisecond)
			}
		}
		// A burst may have every core, and ticks must not wait for it to be preempted. But on a busy node a yield takes
		// far longer than a batch, so the sender then goes on for as long again, or not even heartbeats would get out.
		clear(batch)
		if len(batch) == sendBatch && time.Now().After(yieldAt) {
			yielded := time.Now()
			runtime.Gosched()
			yieldAt = time.Now().Add(time.Since(yielded))
		}
	}
}

func (o *outbox) write(w *directWriter, batch []*socket) (pacedWrites int, sample flight) {
	var writes, count, bytes int
	for _, s := range batch {
		mapped.Prefetch(s, 3)
	}
	for _, s := range batch {
		mapped.Fetch(s.footprint[:]...)
	}
	for _, s := range batch {
		if o.cpu.starved.Load() && !s.mayWrite() {
			continue
		}
		f := s.take()
		if f == nil {
			continue
		}
		writes, count = writes+1, count+f.count
		if s.paced {
			pacedWrites++
			if len(f.bytes) <= maxProbeBytes {
				sample = s
			}
		}
		if !f.compress || !o.compressor.offer(s, f) {
			bytes += len(f.bytes)
			s.write(w, f)
		}
	}
	o.used.add(time.Duration(count) * frameCost / time.Duration(o.senders))
	o.counters.sentWrites.Add(int64(writes))
	o.counters.sentFrames.Add(int64(count))
	o.counters.sentBytes.Add(int64(bytes))
	return pacedWrites, sample
}
