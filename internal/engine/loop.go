package engine

import (
	"math"
	"runtime/debug"
	"sync"
	"sync/atomic"
	"time"

	"github.com/levada-sync/levada/internal/group"
	"github.com/levada-sync/levada/internal/store"
	"github.com/levada-sync/levada/internal/view"
)

const (
	tickQueue  = 16
	eventQueue = 1024

	// openingsAhead is how many openings each worker may have at once. More would keep it busy through a long tick,
	// but have more to catch up with, and keep ticks waiting while they join.
	openingsAhead = 64

	// turn is the least time for which the loop takes clients' events before it looks for ticks and sends patches.
	turn = 2 * time.Millisecond
	// longestRun is the time after which it takes no further tick before it has done both.
	longestRun = 250 * time.Millisecond
	// leastSleep lets alarms that are close together share a wake-up.
	leastSleep = 4 * time.Millisecond
)

// loop is the goroutine that owns one hub.
type loop struct {
	*crew

	ticks    chan store.Tick // closed to end the run
	requests requests
	events   chan func() error // arrivals, departures and questions, which take their turn
	stopping chan struct{}     // closed when no event will be run any more
	finished chan struct{}     // closed when every snapshot is released

	version atomic.Uint64
	opening atomic.Int64  // without the parked, which hold up no arrival
	loaded  atomic.Int64  // time that counts towards its load, since the last review
	busy    atomic.Int64  // all its time at work
	share   atomic.Uint64 // its load, as the bits of a float

	// Only the supervisor touches these.
	busyBefore int64
	busyShare  float64

	hub       *group.Hub
	pools     [2]pool
	opened    chan *view.Opening
	batch     []*view.Opening
	workers   sync.WaitGroup
	tickCount int64
	gapSet    time.Duration // when the hub was last given its gap

	costlyAt, restUntil time.Duration // when the latest costly opening began, and when the rest after it ends
}

// pool is the workers for the costly openings, or for the others.
type pool struct {
	costly bool
	work   chan *view.Opening
	out    int
}

func startLoop(c *crew, first store.Tick) *loop {
	l := &loop{
		crew:  c,
		ticks: make(chan store.Tick, tickQueue), events: make(chan func() error, eventQueue),
		requests: requests{posted: make(chan struct{}, 1)},
		stopping: make(chan struct{}), finished: make(chan struct{}),
		pools: [2]pool{
			{work: make(chan *view.Opening, openers()*openingsAhead)},
			{work: make(chan *view.Opening, costlyOpeners()), costly: true},
		},
	}
	l.version.Store(first.Version)
	l.hub = group.NewHub(group.Config{
		Epoch: c.state.Epoch, Compiler: c.compiler, Budget: c.budget, Grace: c.config.Grace, Gap: c.config.Gap,
	}, first)
	l.opened = make(chan *view.Opening, cap(l.pools[0].work)+cap(l.pools[1].work))
	for range openers() {
		l.workers.Go(func() { l.open(l.pools[0].work) })
	}
	for range costlyOpeners() {
		l.workers.Go(func() { l.open(l.pools[1].work) })
	}
	go l.run()
	return l
}

func (l *loop) load() float64 { return math.Float64frombits(l.share.Load()) }

// measure averages over about two seconds, so that one slow tick moves nobody.
func (l *loop) measure(elapsed time.Duration) {
	latest := min(float64(l.loaded.Swap(0))/float64(elapsed), 1)
	l.share.Store(math.Float64bits(l.load() + (latest-l.load())/6))
	busy := l.busy.Load()
	l.busyShare += (min(float64(busy-l.busyBefore)/float64(elapsed), 1) - l.busyShare) / 6
	l.busyBefore = busy
}

func (l *loop) stopped() bool { return closed(l.stopping) }

func closed(c chan struct{}) bool {
	select {
	case <-c:
		return true
	default:
		return false
	}
}

// post queues an event. Its error, if any, says that the copy is damaged.
func (l *loop) post(event func() error) bool {
	select {
	case l.events <- event:
		return true
	case <-l.stopping:
		return false
	}
}

// call runs an event and waits for it. It reports false if the loop stopped first.
func (l *loop) call(event func(*group.Hub) error) bool {
	done := make(chan struct{})
	l.post(func() error {
		defer close(done)
		defer l.dispatch() // so that the caller sees what it has added to the openings
		return event(l.hub)
	})
	select {
	case <-done:
	case <-l.stopping:
	}
	return closed(done)
}

func (l *loop) open(work <-chan *view.Opening) {
	debug.SetPanicOnFault(true)
	opener := view.NewOpener(l.budget.View)
	for o := range work {
		if l.stopped() {
			o.Abandon()
			continue
		}
		opener.Open(o)
		l.opened <- o
	}
}

func (l *loop) run() {
	err := l.serve()
	close(l.stopping)
	l.hub.Shutdown(errStopped)
	for _, p := range l.pools {
		close(p.work)
	}
	l.workers.Wait()
	if err != nil {
		l.config.Log.Error("a read of the copy failed; clients are sent away until it is replaced", "error", err)
		l.config.Damaged(err)
	}
	for t := range l.ticks {
		t.Snapshot.Release()
	}
	close(l.finished)
}

// serve returns nil when the ticks end. Each round takes the ticks that have queued up, so that a node which falls behind
// merges more into each patch. Clients then get as long as the ticks took, so that neither can starve the other.
func (l *loop) serve() (err error) {
	debug.SetPanicOnFault(true)
	defer recoverFault(&err)
	alarm := time.NewTimer(time.Hour)
	defer alarm.Stop()
	for err == nil {
		var start time.Duration
		select {
		case t, ok := <-l.ticks:
			if !ok {
				return nil
			}
			start, err = l.now(), l.advance(t)
		case o := <-l.opened:
			start, err = l.now(), l.join(o)
		case event := <-l.events:
			start, err = l.now(), l.runEvent(event)
		case <-l.requests.posted:
			start = l.now()
		case <-alarm.C:
			start = l.now()
		}
		for n := len(l.ticks); n > 0 && err == nil && l.now()-start < longestRun; n-- {
			err = l.advance(<-l.ticks)
		}
		if err == nil && len(l.opened)+len(l.events) > 0 {
			l.flush()
			err = l.serveClients(l.now() + max(turn, l.now()-start))
		}
		if err == nil {
			l.reviewGap(l.now())
			alarm.Reset(max(l.flush(), leastSleep))
			l.busy.Add(int64(l.now() - start))
		}
	}
	return err
}

// recoverFault takes a failed read of the copy's files for damage, and lets any other panic go on.
func recoverFault(err *error) {
	if cause := recover(); cause != nil {
		if *err = view.Fault(cause); *err == nil {
			panic(cause)
		}
	}
}

func (l *loop) reviewGap(now time.Duration) {
	if now-l.gapSet >= gapReview {
		l.gapSet = now
		l.hub.SetGap(l.config.gap())
	}
}

func (l *loop) serveClients(until time.Duration) (err error) {
	for err == nil && len(l.opened)+len(l.events) > 0 && l.now() < until {
		select {
		case o := <-l.opened:
			err = l.join(o)
		case event := <-l.events:
			err = l.runEvent(event)
		}
		l.dispatch()
	}
	return err
}

// runEvent keeps a client's departure or move behind its requests.
func (l *loop) runEvent(event func() error) error {
	l.requests.hear()
	return event()
}

// flush returns how long it is until the next is due.
func (l *loop) flush() time.Duration {
	l.requests.hear()
	l.dispatch()
	start := l.now()
	next := l.hub.Flush(start)
	l.loaded.Add(int64(l.now() - start))
	return next - start
}

func (l *loop) advance(t store.Tick) error {
	start := l.now()
	l.hub.Strained = l.load() > strainedLoad
	if err := l.hub.Advance(t); err != nil {
		return err
	}
	if l.tickCount++; !t.More {
		l.version.Store(t.Version)
		l.config.Applied(t.Oldest)
		l.loaded.Add(int64(l.now() - start))
	}
	return nil
}

func (l *loop) join(first *view.Opening) error {
	l.batch = append(l.batch[:0], first)
	for range len(l.opened) {
		l.batch = append(l.batch, <-l.opened)
	}
	for _, o := range l.batch {
		if o.Thorough {
			l.pools[1].out--
			l.restUntil = l.now() + restFactor*min(l.now()-l.costlyAt, time.Second)
		} else {
			l.pools[0].out--
		}
	}
	defer clear(l.batch)
	return l.hub.Opened(l.batch)
}

func (l *loop) dispatch() {
	if l.hub.Stats.Opening > 0 {
		l.hub.Resting = l.now() < l.restUntil
	}
	for i := range l.pools {
		for p := &l.pools[i]; p.out < cap(p.work); p.out++ {
			o := l.hub.NextOpening(p.costly)
			if o == nil {
				break
			}
			if p.work <- o; p.costly {
				l.costlyAt = l.now()
			}
		}
	}
	l.opening.Store(l.hub.Stats.Opening - l.hub.Stats.Parked)
}
