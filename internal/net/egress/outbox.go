// Package egress sends what a node has for its clients. It queues each socket's frames, and writes them on a few
// goroutines that all sockets share, at a pace that the node's link can carry.
//
// It promises that a socket's frames leave in order, that queuing one never blocks, and that a client which does not
// read retains only bounded memory. Any goroutine may call an Outbox or a Socket.
package egress

import (
	"runtime"
	"sync"
	"sync/atomic"
	"time"

	"github.com/levada-sync/levada/internal/net/wire"
	"github.com/levada-sync/levada/internal/sys/clock"
	"github.com/levada-sync/levada/internal/sys/cores"
	"github.com/levada-sync/levada/internal/sys/mapped"
)

const (
	sendBatch = 32
	// burstShare of each batch is a burst's, however many other frames wait.
	burstShare = sendBatch / 2
	// wakeEvery is how many waiting sockets are worth another sender; waking costs as much as a write.
	wakeEvery  = 256
	maxSenders = 4
	// burstLength is how many waiting sockets show that the link is what throttles them.
	burstLength = 512
	// maxProbeBytes fit one packet. A longer write may take several round trips.
	maxProbeBytes = 1200
)

// Config is what an Outbox needs to know of its node.
type Config struct {
	MostWrites    int  // a second, to which the link's rate may rise
	PaceLoopback  bool // count writes that cross no link too
	BehindProxies bool // many sockets lead to each address, so that it pays to write to one address at a time
	Portable      bool // write as on systems other than Linux

	Patience time.Duration // for a client to read
	// Passing is how long later frames may pass one that is not urgent. After that it goes first, so that a
	// node which is short of frames still reaches every socket in one round, and none is taken for dead.
	Passing    time.Duration
	MostUnsent int64 // bytes of patches that may wait for all sockets together; 0 is no bound

	// The longest silence of an active socket, and of an idle one.
	Quick, Idle time.Duration

	// Late, if set, reports whether the node is late, so that any goroutine may have stood still while a sender went
	// on.
	Late func() bool
}

// priority picks one of the outbox's queues.
type priority uint8

const (
	vital   priority = iota // the client is about to take the node for dead
	prompt                  // the answer to something that the client did
	change                  // a patch with only others' commits
	inBurst                 // a patch that thousands of others get at the same time
	idle                    // a frame that no user waits for
	priorities
)

// Outbox has the sockets that have frames to write, and runs the senders that write them at the node's pace.
//
// It has a queue for each priority, and senders take the socket that is due first. Prompt frames and changes are due at once,
// and so pass the others, but for a burst's share. A change also lets a burst that came before it go first, since most clients
// are in the burst, and all that waits for a socket leaves in one write.
//
// Invariant: a socket is in each queue at most once, which bounds the queues.
type Outbox struct {
	cfg         Config
	Link        *Link
	counters    counters
	unsent      atomic.Int64  // bytes of all patches that wait for their sockets
	sockets     atomic.Uint32 // that it has ever had
	compressor  *compressor
	senders     int
	running     sync.WaitGroup // the senders
	compressing sync.WaitGroup
	started     time.Time
	// holding has for each sender the uptime at which it took the batch that it is writing, or 0.
	holding [maxSenders]atomic.Int64

	mu      sync.Mutex
	work    sync.Cond
	queues  [priorities]sendQueue
	awake   int // senders that are not waiting for work
	stopped bool
}

// New returns an Outbox, which must be stopped.
func New(cfg Config) *Outbox {
	o := &Outbox{cfg: cfg, Link: NewLink(cfg.MostWrites), started: time.Now(), senders: min(cores.Most(), maxSenders)}
	o.compressor = newCompressor(&o.counters)
	o.compressing.Go(o.compressor.run)
	o.work.L, o.awake = &o.mu, o.senders
	for i := range o.senders {
		o.running.Go(func() { o.runSender(&o.holding[i]) })
	}
	return o
}

// Stop ends the senders, once every socket has hung up.
func (o *Outbox) Stop() {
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

func (o *Outbox) push(s *Socket, u priority) {
	o.mu.Lock()
	defer o.mu.Unlock()
	if s.queues&(1<<u) != 0 {
		return
	}
	due := time.Since(o.started)
	if due -= o.headStart(u); u > change {
		due += o.cfg.Passing
	}
	s.queues |= 1 << u
	o.queues[u].push(waiter{s, due, s.peer})
	if o.awake == 0 || o.queues[u].length()%wakeEvery == 0 {
		o.work.Signal()
	}
}

// headStart lets a vital frame pass even those that are overdue, but not for ever.
func (o *Outbox) headStart(u priority) time.Duration {
	if u == vital {
		return o.cfg.Passing
	}
	return 0
}

func (o *Outbox) length() int {
	o.mu.Lock()
	defer o.mu.Unlock()
	return o.waiting()
}

// Delay returns for how long the socket that is next in any queue has been due.
func (o *Outbox) Delay() (longest time.Duration) {
	o.mu.Lock()
	defer o.mu.Unlock()
	for u := range o.queues {
		if l := &o.queues[u]; l.length() > 0 {
			longest = max(longest, time.Since(o.started)-l.due()-o.headStart(priority(u)))
		}
	}
	return longest
}

// VitalDelay returns how late the frames leave for which clients are about to take the node for dead. That counts those
// in a sender's hands, since a host may take one processor away and leave the others.
func (o *Outbox) VitalDelay() (delay time.Duration) {
	now := clock.Uptime()
	for i := range o.senders {
		if since := time.Duration(o.holding[i].Load()); since != 0 {
			delay = max(delay, now-since)
		}
	}
	o.mu.Lock()
	defer o.mu.Unlock()
	if l := &o.queues[vital]; l.length() > 0 {
		delay = max(delay, time.Since(o.started)-l.due()-o.headStart(vital))
	}
	return delay
}

func (o *Outbox) waiting() (sockets int) {
	for u := range o.queues {
		sockets += o.queues[u].length()
	}
	return sockets
}

// next waits for work and fills the batch. It returns how many sockets are left, or -1 when the outbox has stopped.
func (o *Outbox) next(batch []*Socket) (_ []*Socket, left int) {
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
		if (u == prompt || u == change) && len(batch) >= sendBatch-burstShare && o.queues[inBurst].length() > 0 {
			u = inBurst
		}
		s := o.queues[u].pop()
		s.queues &^= 1 << u
		batch = append(batch, s)
	}
	return batch, o.waiting()
}

// dueFirst lets a burst pass the idle frames that came just before it, most of which it will then take along.
func (o *Outbox) dueFirst() priority {
	first, bursting := priorities, o.queues[inBurst].length() > 0
	for u := range priorities {
		switch l := &o.queues[u]; {
		case l.length() == 0:
		case u == idle && bursting && l.due() > time.Since(o.started):
		case u == change && bursting && o.followsBurst(l.due()):
		case first == priorities || l.due() < o.queues[first].due():
			first = u
		}
	}
	return first
}

// followsBurst reports whether a change that fell due at some time is to wait for the burst. A longer wait would make the node
// count as late, and an endless series of bursts must not keep other clients from their changes.
func (o *Outbox) followsBurst(due time.Duration) bool {
	return o.queues[inBurst].due()-o.cfg.Passing <= due && time.Since(o.started) < due+o.cfg.Passing/2
}

func (o *Outbox) runSender(holding *atomic.Int64) {
	w, room := wire.NewWriter(), make([]flight, 0, sendBatch/probeOneIn)
	batch, left := o.next(make([]*Socket, 0, sendBatch))
	for yieldAt := time.Now(); left >= 0; batch, left = o.next(batch) {
		holding.Store(int64(clock.Uptime()))
		pacedWrites, samples := o.write(w, batch, room)
		if holding.Store(0); pacedWrites > 0 {
			time.Sleep(o.Link.charge(time.Now(), pacedWrites, samples, left >= burstLength))
			for o.Link.mustWait(time.Now()) {
				time.Sleep(time.Millisecond)
			}
		}
		// A burst may have every core, and ticks must not wait for it to be preempted. But on a busy node a yield takes
		// far longer than a batch, so the sender then goes on for as long again, or not even heartbeats would get out.
		clear(batch)
		clear(samples)
		if len(batch) == sendBatch && time.Now().After(yieldAt) {
			yielded := time.Now()
			runtime.Gosched()
			yieldAt = time.Now().Add(time.Since(yielded))
		}
	}
}

// write appends some of the writes that count against the pace to samples.
func (o *Outbox) write(w *wire.Writer, batch []*Socket, samples []flight) (pacedWrites int, _ []flight) {
	var writes, count, bytes int
	now, late := clock.Uptime(), o.cfg.Late != nil && o.cfg.Late()
	for _, s := range batch {
		mapped.Prefetch(s, 3)
	}
	for _, s := range batch {
		s.Conn.Fetch()
	}
	for _, s := range batch {
		if late {
			s.owner.Review()
		}
		f, compress := s.take(now)
		if f == nil {
			continue
		}
		writes, count = writes+1, count+f.Count()
		if s.paced {
			if f.Len() <= maxProbeBytes && len(samples)*probeOneIn <= pacedWrites {
				samples = append(samples, &s.Conn)
			}
			pacedWrites++
		}
		if !compress || !o.compressor.offer(s, f) {
			bytes += f.Len()
			s.write(w, f)
		}
	}
	o.counters.sentWrites.Add(int64(writes))
	o.counters.sentFrames.Add(int64(count))
	o.counters.sentBytes.Add(int64(bytes))
	return pacedWrites, samples
}
