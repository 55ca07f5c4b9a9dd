package engine

import (
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/levada-sync/levada/internal/group"
	"github.com/levada-sync/levada/internal/row"
	"github.com/levada-sync/levada/internal/store"
)

const (
	// A loop's load is the share of its time that goes to ticks and patches. Openings do not count: they come in
	// storms that pass, and mostly run on other goroutines.
	reviewEvery  = 250 * time.Millisecond
	strainedLoad = 0.30 // beyond this, a loop refuses the queries of users who take much of it
	fullLoad     = 0.40 // a loop takes no arrivals beyond this, if another has room
	heavyLoad    = 0.50 // and beyond this it hands groups on
	// No further loop starts until the heaviest is busy for this many times heavyLoad in all, and has a core meanwhile.
	// From there on, it is slow to catch up after a burst.
	saturated = 1.4
	// It must also have been so for this long, or be behind: a collection passes, but a loop stays.
	saturatedFor  = 8 * time.Second
	fallingBehind = time.Second
	farBehind     = 3 * time.Second
	evenWithin    = 0.4 // of the heaviest load; a move costs a first load, and arrivals even out the rest
	movingAtOnce  = 16  // each lot waits for a round of the busy loop
	moveShare     = 50  // a review moves at most one in so many of the clients
)

// crew is the loops of one run of ticks. Each has every tick, and its own hub with a part of the groups.
//
// Views are shared only within a hub, so one loop is cheapest, and there is only one until it is too busy.
type crew struct {
	config  Config
	budget  group.Budget
	pacer   pacer
	started time.Time

	loops       atomic.Pointer[[]*loop] // it only grows
	shortHanded atomic.Bool
	moves       atomic.Int64
	compiling   atomic.Int64 // the weight of messages that are being compiled, beyond their users' own
	latest      atomic.Int64 // when the last tick that was handed on was committed, in Unix nanoseconds
	ending      chan struct{}
	supervisor  sync.WaitGroup

	// Of the latest tick, and of the latest whole one. Only the ticks' goroutine touches them.
	schema *row.Schema
	next   *stage

	mu      sync.Mutex
	clients map[string]*client
}

func startCrew(config Config, epoch row.Epoch, first store.Tick) *crew {
	c := &crew{
		config: config, budget: config.Budget.filled(),
		started: time.Now(),
		ending:  make(chan struct{}), clients: map[string]*client{},
	}
	c.schema, c.next = epoch.Schema, c.newStage(epoch)
	c.loops.Store(&[]*loop{startLoop(c, c.next, first)})
	c.supervisor.Go(c.supervise)
	return c
}

func (c *crew) now() time.Duration { return time.Since(c.started) }

func (c *crew) all() []*loop { return *c.loops.Load() }

// tick hands a tick to every loop. A further loop starts here, since it must miss none.
func (c *crew) tick(t store.Tick) {
	defer t.Snapshot.Release()
	loops := c.all()
	if !t.More {
		c.latest.Store(t.Time.UnixNano())
	}
	staged := c.staged(t)
	for _, l := range loops {
		t.Snapshot.Retain()
		l.ticks <- staged
	}
	if !t.More && c.shortHanded.Swap(false) {
		t.Snapshot.Retain()
		first := store.Tick{Version: t.Version, Snapshot: t.Snapshot}
		loops = append(slices.Clip(loops), startLoop(c, c.next, first))
		c.loops.Store(&loops)
		c.config.Log.Info("views and groups now run on more cores", "loops", len(loops))
	}
}

func (c *crew) end() {
	close(c.ending)
	for _, l := range c.all() {
		close(l.ticks)
	}
	for _, l := range c.all() {
		<-l.finished
	}
	c.supervisor.Wait() // it closes the sockets of groups that were between two loops
}

// extremes returns the least and the most loaded loop.
func (c *crew) extremes() (lightest, heaviest *loop) {
	lightest, heaviest = c.all()[0], c.all()[0]
	for _, l := range c.all() {
		if l.load() < lightest.load() {
			lightest = l
		}
		if l.load() > heaviest.load() {
			heaviest = l
		}
	}
	return lightest, heaviest
}

// enlist gives a client its loop: that of an older socket, which it replaces, or else the first with room.
func (c *crew) enlist(newcomer *client) {
	c.mu.Lock()
	defer c.mu.Unlock()
	l, _ := c.extremes()
	if older := c.clients[newcomer.id]; older != nil {
		l = older.loop.Load()
	} else if i := slices.IndexFunc(c.all(), func(l *loop) bool { return l.load() < fullLoad }); i >= 0 {
		l = c.all()[i]
	}
	newcomer.loop.Store(l)
	c.clients[newcomer.id] = newcomer
}

func (c *crew) dismiss(leaver *client) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.clients[leaver.id] == leaver {
		delete(c.clients, leaver.id)
	}
}

func (c *crew) supervise() {
	clock := time.NewTicker(reviewEvery)
	defer clock.Stop()
	waits := coreWait{times: threadTimes}
	var pressed time.Duration // the time for which the heaviest loop was saturated, less that for which it was not
	for last, evening := c.now(), false; ; {
		select {
		case <-clock.C:
		case <-c.ending:
			return
		}
		now := c.now()
		for _, l := range c.all() {
			l.measure(now - last)
		}
		lightest, heaviest := c.extremes()
		isSaturated := heaviest.busyShare.get() >= saturated*c.config.heavyLoad
		if isSaturated {
			pressed = min(pressed+now-last, 2*c.config.saturatedFor)
		} else {
			pressed = max(pressed-(now-last), 0)
		}
		last = now
		// Moves go on until the loads are even. Stopping at heavyLoad would start them again at every burst.
		uneven := lightest.load() < (1-evenWithin)*heaviest.load()
		evening = uneven && (heaviest.load() >= c.config.heavyLoad || evening && heaviest.load() >= c.config.heavyLoad/2)
		switch {
		case evening:
			c.move(heaviest, lightest)
		case heaviest.load() < c.config.heavyLoad:
		case !isSaturated:
		case pressed < c.config.saturatedFor && heaviest.backlog()+c.config.Behind() < fallingBehind:
		case len(c.all()) >= c.config.mostLoops:
		case heaviest.busyShare.get()*waits.ranShare(now) >= c.leastRunning(heaviest):
			c.shortHanded.Store(true)
		}
	}
}

const maxLoops = 8

// leastRunning is for how much of the time a loop must really run, to be given another. One that has fallen far behind
// has less to lose by it.
func (c *crew) leastRunning(l *loop) float64 {
	if l.backlog()+c.config.Behind() > farBehind {
		return c.config.heavyLoad
	}
	return saturated * c.config.heavyLoad
}

func (c *crew) move(from, to *loop) {
	var movers []*client
	c.mu.Lock()
	for _, candidate := range c.clients { // in no order
		if candidate.loop.Load() == from && len(movers) <= len(c.clients)/moveShare {
			movers = append(movers, candidate)
		}
	}
	c.mu.Unlock()
	// A group gets no patches until its views are open again, so only a few are on their way at once.
	deadline := c.now() + reviewEvery
	for few := range slices.Chunk(movers, movingAtOnce) {
		for to.opening.Load() > openingsAhead/4 && c.now() < deadline {
			time.Sleep(time.Millisecond)
		}
		if c.now() >= deadline {
			return
		}
		var moving sync.WaitGroup
		for _, mover := range few {
			moving.Go(func() { mover.moveTo(to) })
		}
		moving.Wait()
	}
}
