package engine

import (
	"runtime/debug"
	"sync"
	"sync/atomic"
	"time"

	"github.com/levada-sync/levada/internal/cores"
	"github.com/levada-sync/levada/internal/group"
	"github.com/levada-sync/levada/internal/store"
	"github.com/levada-sync/levada/internal/view"
)

const (
	tickQueue  = 16
	eventQueue = 1024

	// turn is the least time for which the loop takes clients' events before it looks for ticks and sends patches.
	turn = 2 * time.Millisecond
	// longestRun is the time after which it takes no further tick before it has done both.
	longestRun = 250 * time.Millisecond
	// rushGroups is how many patches would keep one core for longer than they should wait.
	rushGroups = 1000
	// leastSleep lets alarms that are close together share a wake-up.
	leastSleep = 4 * time.Millisecond
)

// loop is the goroutine that owns one hub.
type loop struct {
	*crew

	ticks    chan tick // closed to end the run
	requests requests
	events   chan func() error // arrivals, departures and questions, which take their turn
	stopping chan struct{}     // closed when no event will be run any more
	finished chan struct{}     // closed when every snapshot is released

	stage      atomic.Pointer[stage] // of the version or a later one
	version    atomic.Uint64
	opening    atomic.Int64 // without the parked, which hold up no arrival
	loaded     atomic.Int64 // time that counts towards its load, since the last review
	busy       atomic.Int64 // all its time at work
	weightRoom atomic.Int64 // the hub's
	reached    atomic.Int64 // like crew.latest, of the last tick that it took; 0 before the first

	loadShare, busyShare share
	busyBefore           int64 // only the supervisor touches it

	hub       *group.Hub
	pools     [group.Workers]pool
	opened    chan *view.Opening
	batch     []*view.Opening
	workers   sync.WaitGroup
	tickCount int64

	dispatched, scoutAt, moveAt time.Duration
}

func startLoop(c *crew, s *stage, first store.Tick) *loop {
	l := &loop{
		crew:  c,
		ticks: make(chan tick, tickQueue), events: make(chan func() error, eventQueue),
		requests: requests{posted: make(chan struct{}, 1)},
		stopping: make(chan struct{}), finished: make(chan struct{}),
	}
	l.stage.Store(s)
	l.version.Store(first.Version)
	l.hub = group.NewHub(group.Config{
		Epoch: s.state.Epoch, Compiler: s.compiler, Budget: c.budget, Grace: c.config.Grace, Gap: c.config.Gap,
	}, first)
	l.weightRoom.Store(group.MaxWeight)
	l.startWorkers()
	go l.run()
	return l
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

func (l *loop) run() {
	err := l.serve()
	close(l.stopping)
	l.hub.Shutdown(errStopped)
	for kind := range l.pools {
		close(l.pools[kind].work)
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
		if behind := len(l.ticks) > 0 && l.now()-start >= longestRun; err == nil && (behind || l.clientsWait()) {
			l.flush()
			err = l.serveClients(l.now()+max(turn, l.now()-start), behind)
		}
		if err == nil {
			alarm.Reset(max(min(l.flush(), l.restLeft()), leastSleep))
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

func (l *loop) clientsWait() bool { return len(l.opened)+len(l.events) > 0 }

// serveClients waits for the openings that are under way, if the loop is behind. A tick is then always ready, and only
// a few views would open between two, each with a long way to catch up.
func (l *loop) serveClients(until time.Duration, behind bool) (err error) {
	var over <-chan time.Time
	if behind {
		over = time.After(until - l.now())
	}
	underWay := func() bool { return behind && l.pools[group.Quick].out+l.pools[group.Costly].out > 0 }
	for err == nil && (l.clientsWait() || underWay()) && l.now() < until {
		select {
		case <-over:
			return nil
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
	lingering := l.usher()
	l.weightRoom.Store(int64(l.hub.WeightRoom()))
	l.dispatch()
	start := l.now()
	if l.config.Hold != nil {
		l.hub.Hold = l.config.Hold()
	}
	if l.hub.Due() >= rushGroups {
		cores.Rush()
	}
	next := l.hub.Flush(start)
	l.loaded.Add(int64(l.now() - start))
	if lingering {
		return 0
	}
	return next - start
}

func (l *loop) advance(t tick) error {
	start := l.now()
	l.hub.Strained = l.load() > strainedLoad
	if err := l.hub.Advance(t.Tick); err != nil {
		return err
	}
	if t.stage != l.stage.Load() {
		l.hub.Adopt(t.stage.compiler)
		l.stage.Store(t.stage)
		l.scoutAt = start + quietAfter
	}
	l.tickCount++
	if !t.More {
		l.version.Store(t.Version)
		l.reached.Store(t.Time.UnixNano())
		l.config.Applied(t.Oldest)
		l.loaded.Add(int64(l.now() - start))
	}
	return nil
}
