package engine

import (
	"sync"
	"sync/atomic"
	"time"

	"github.com/levada-sync/levada/internal/gateway"
	"github.com/levada-sync/levada/internal/group"
	"github.com/levada-sync/levada/internal/query"
	"github.com/levada-sync/levada/internal/row"
	"github.com/levada-sync/levada/internal/store"
	"github.com/levada-sync/levada/internal/view"
)

const (
	tickQueue  = 16
	eventQueue = 1024

	// openingsAhead is how many openings each worker may have at once. More would keep it busy through a long tick,
	// but have more to catch up with, and keep ticks waiting while they join.
	openingsAhead = 16

	// turn is how long the loop takes clients' events before it looks for ticks and sends patches.
	turn = 2 * time.Millisecond
	// leastSleep lets alarms that are close together share a wake-up.
	leastSleep = 4 * time.Millisecond
)

// loop is the goroutine that owns the hub, for one run of ticks.
type loop struct {
	config     Config
	state      gateway.State // the part that never changes
	compiler   *query.Compiler
	maxQueries int
	started    time.Time

	ticks    chan store.Tick // closed to end the run
	events   chan func() error
	stopping chan struct{} // closed when no event will be run any more
	finished chan struct{} // closed when every snapshot is released

	version atomic.Uint64
	opening atomic.Int64

	hub       *group.Hub
	pools     [2]pool
	opened    chan *view.Opening
	batch     []*view.Opening
	workers   sync.WaitGroup
	tickCount int64
}

// pool is the workers for the costly openings, or for the others.
type pool struct {
	costly bool
	work   chan *view.Opening
	out    int
}

func startLoop(config Config, epoch row.Epoch, rules *query.Rules, first store.Tick) *loop {
	budget := config.Budget.filled()
	l := &loop{
		config: config, state: gateway.State{Ready: true, Epoch: epoch}, started: time.Now(),
		compiler: query.NewCompiler(epoch.Schema, rules), maxQueries: 4 * budget.Queries,
		ticks: make(chan store.Tick, tickQueue), events: make(chan func() error, eventQueue),
		stopping: make(chan struct{}), finished: make(chan struct{}),
		pools: [2]pool{
			{work: make(chan *view.Opening, openers()*openingsAhead)},
			{work: make(chan *view.Opening, 1), costly: true},
		},
	}
	l.state.Schema, l.state.SchemaID = epoch.Schema.Public()
	l.version.Store(first.Version)
	l.hub = group.NewHub(group.Config{
		Epoch: epoch, Compiler: l.compiler, Budget: budget, Grace: config.Grace, Beat: config.Beat, Gap: config.Gap,
	}, first)
	l.opened = make(chan *view.Opening, cap(l.pools[0].work)+cap(l.pools[1].work))
	for range openers() {
		l.workers.Go(func() { l.open(l.pools[0].work, budget.View) })
	}
	l.workers.Go(func() { l.open(l.pools[1].work, budget.View) })
	go l.run()
	return l
}

func (l *loop) now() time.Duration { return time.Since(l.started) }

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

func (l *loop) open(work <-chan *view.Opening, budget view.Budget) {
	opener := view.NewOpener(budget)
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
	l.hub.Shutdown(errStopped())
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

// serve returns nil when the ticks end.
func (l *loop) serve() (err error) {
	alarm := time.NewTimer(time.Hour)
	defer alarm.Stop()
	for {
		select {
		case t, ok := <-l.ticks:
			if !ok {
				return nil
			}
			err = l.advance(t)
		case o := <-l.opened:
			err = l.join(o)
		case event := <-l.events:
			err = l.handle(event)
		case <-alarm.C:
		}
		// Ticks that have queued up share one round of patches, so a node that falls behind does less.
		for n := len(l.ticks); n > 0 && err == nil; n-- {
			err = l.advance(<-l.ticks)
		}
		if err != nil {
			return err
		}
		l.dispatch()
		now := l.now()
		alarm.Reset(max(l.hub.Flush(now, l.config.Behind())-now, leastSleep))
	}
}

func (l *loop) advance(t store.Tick) error {
	if err := l.hub.Advance(t); err != nil {
		return err
	}
	if l.tickCount++; !t.More {
		l.version.Store(t.Version)
	}
	return nil
}

func (l *loop) handle(event func() error) error {
	for end := l.now() + turn; ; event = <-l.events {
		if err := event(); err != nil || len(l.events) == 0 || l.now() > end {
			return err
		}
	}
}

func (l *loop) join(first *view.Opening) error {
	l.batch = append(l.batch[:0], first)
	for range len(l.opened) {
		l.batch = append(l.batch, <-l.opened)
	}
	for _, o := range l.batch {
		if o.Thorough {
			l.pools[1].out--
		} else {
			l.pools[0].out--
		}
	}
	defer clear(l.batch)
	return l.hub.Opened(l.batch)
}

func (l *loop) dispatch() {
	for i := range l.pools {
		for p := &l.pools[i]; p.out < cap(p.work); p.out++ {
			o := l.hub.NextOpening(p.costly)
			if o == nil {
				break
			}
			p.work <- o
		}
	}
	l.opening.Store(l.hub.Stats.Opening)
}
