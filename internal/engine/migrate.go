package engine

import (
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/levada-sync/levada/internal/gateway"
	"github.com/levada-sync/levada/internal/group"
	"github.com/levada-sync/levada/internal/query"
	"github.com/levada-sync/levada/internal/row"
	"github.com/levada-sync/levada/internal/store"
)

const (
	// Migrations come in runs, so groups that are still being served wait until there has been none for this long.
	quietAfter = time.Second
	// Beyond so many former stages, the latest, which has the fewest groups, is frozen and so emptied first.
	mostLingering = 4
	moversAtOnce  = 4
)

// stage is the loops that run under one schema. A migration starts another, and the groups move on to that.
//
// Meanwhile the former stage lingers, if the new schema only adds to its own: it has every tick, so its clients notice
// nothing. Otherwise it is frozen at the version before the migration, and its groups wait there for their turn.
type stage struct {
	state    gateway.State // the part that never changes
	compiler *query.Compiler
	frozen   atomic.Bool
	vacated  atomic.Bool // no group is in it, or can come
}

// migrations is what a crew needs only after one.
type migrations struct {
	schema  *row.Schema             // of the latest tick; only the ticks' goroutine touches it
	former  atomic.Pointer[[]*loop] // nil if there are none; only the ticks' goroutine changes it
	begun   chan struct{}           // a stage has
	moving  sync.RWMutex            // read-locked while a group is between stages
	closing sync.WaitGroup          // former loops that are ending
	waiting atomic.Int64            // groups in former stages

	counted sync.Mutex
	counts  map[string]int64 // of the loops that have ended
}

func (c *crew) newStage(epoch row.Epoch) *stage {
	rules, err := query.RulesOf(epoch.Schema)
	if err != nil {
		c.config.Log.Warn("some rules do not fit the schema, so their tables are closed; "+
			"unless a column is only being filled, correct them and run levada apply", "error", err)
	}
	s := &stage{state: gateway.State{Ready: true, Epoch: epoch}, compiler: query.NewCompiler(epoch.Schema, rules)}
	s.state.Schema, s.state.SchemaID = epoch.Schema.Public()
	return s
}

func (c *crew) current() *stage { return c.all()[0].stage }

// everyLoop returns the former loops, and then the current ones.
func (c *crew) everyLoop() []*loop {
	if former := c.former.Load(); former != nil {
		return slices.Concat(*former, c.all())
	}
	return c.all()
}

// migrating reports whether a tick concerns more than one schema.
func (c *crew) migrating(t store.Tick) bool {
	return t.Schema != nil || c.former.Load() != nil || c.current().state.Epoch.Schema != c.schema
}

// tickAll hands a tick to each loop as its schema has it. The next stage begins at the first whole version.
func (c *crew) tickAll(t store.Tick) {
	if t.Schema != nil {
		c.schema = t.Schema
	}
	for _, l := range c.everyLoop() {
		own := l.state.Epoch.Schema
		if t.Schema != nil && !t.Schema.Extends(own) {
			l.frozen.Store(true)
		}
		if !l.frozen.Load() {
			t.Snapshot.Retain()
			if own == c.schema {
				l.ticks <- t
			} else {
				l.ticks <- t.Under(own)
			}
		}
	}
	c.closeVacated()
	if !t.More && c.current().state.Epoch.Schema != c.schema {
		c.begin(t)
	}
}

func (c *crew) begin(t store.Tick) {
	was, former := c.current(), c.everyLoop()
	if len(former) > mostLingering*len(c.all()) {
		was.frozen.Store(true)
	}
	next := c.newStage(row.Epoch{ID: was.state.Epoch.ID, Schema: c.schema})
	var loops []*loop
	for range c.all() {
		t.Snapshot.Retain()
		loops = append(loops, startLoop(c, next, store.Tick{Version: t.Version, Snapshot: t.Snapshot}))
	}
	c.mu.Lock()
	c.loops.Store(&loops)
	c.former.Store(&former)
	c.mu.Unlock()
	c.config.Log.Info("the schema has changed, or an index is built; moving the clients on",
		"schema", c.schema.Number, "version", t.Version, "held_meanwhile", was.frozen.Load())
	select {
	case c.begun <- struct{}{}:
	default:
	}
}

func (c *crew) closeVacated() {
	former := c.former.Load()
	if former == nil {
		return
	}
	left := slices.DeleteFunc(slices.Clone(*former), func(l *loop) bool {
		vacated := l.vacated.Load()
		if vacated {
			c.closing.Go(l.retire)
		}
		return vacated
	})
	if c.former.Store(&left); len(left) == 0 {
		c.former.Store(nil)
	}
}

// retire ends a loop that has no groups, and keeps its counters so that the node's do not fall.
func (l *loop) retire() {
	l.call(func(*group.Hub) error {
		l.counted.Lock()
		defer l.counted.Unlock()
		for name, n := range l.stats() {
			if !slices.Contains(gauges, name) {
				l.counts[name] += n
			}
		}
		return nil
	})
	close(l.ticks)
	<-l.finished
}

// usher moves the groups of former stages on, those of frozen ones first and as fast as views can be opened.
func (c *crew) usher() {
	var quietAt time.Duration
	for {
		select {
		case <-c.begun:
			quietAt = c.now() + quietAfter
		case <-c.ending:
			return
		}
		for movers := c.stragglers(); len(movers) > 0 && !closed(c.ending); movers = c.stragglers() {
			if !c.moveOn(movers, quietAt) {
				break
			}
		}
	}
}

// moveOn reports false if another stage has begun, which may have frozen some of the movers.
func (c *crew) moveOn(movers []*client, quietAt time.Duration) bool {
	for few := range slices.Chunk(movers, moversAtOnce) {
		for len(c.begun) == 0 && !closed(c.ending) && !c.hasRoom(few[0].loop.Load().frozen.Load(), quietAt) {
			time.Sleep(time.Millisecond)
		}
		if len(c.begun) > 0 || closed(c.ending) {
			return false
		}
		var moving sync.WaitGroup
		for _, mover := range few {
			moving.Go(mover.moveOn)
		}
		moving.Wait()
		c.waiting.Add(-int64(len(few)))
	}
	return true
}

// hasRoom keeps the openings of a lingering group few, since it gets no patch until they are done.
func (c *crew) hasRoom(frozen bool, quietAt time.Duration) bool {
	opening := c.leastOpening().opening.Load()
	if frozen {
		return opening < int64(openingsAhead*openers())
	}
	return opening <= openingsAhead/4 && c.now() >= quietAt
}

func (c *crew) leastOpening() *loop {
	loops := c.all()
	first := int(c.moves.Load()) % len(loops) // so that equals take turns
	return slices.MinFunc(slices.Concat(loops[first:], loops[:first]), func(a, b *loop) int {
		return int(a.opening.Load() - b.opening.Load())
	})
}

// stragglers returns the clients of former stages, the frozen first, and marks the stages that have none.
func (c *crew) stragglers() []*client {
	c.moving.Lock()
	defer c.moving.Unlock()
	c.mu.Lock()
	defer c.mu.Unlock()
	var frozen, lingering []*client
	occupied := map[*stage]bool{c.current(): true}
	for _, candidate := range c.clients {
		switch s := candidate.loop.Load().stage; {
		case s == c.current():
		case s.frozen.Load():
			occupied[s], frozen = true, append(frozen, candidate)
		default:
			occupied[s], lingering = true, append(lingering, candidate)
		}
	}
	for _, l := range c.everyLoop() {
		if !occupied[l.stage] {
			l.vacated.Store(true)
		}
	}
	c.waiting.Store(int64(len(frozen) + len(lingering)))
	return append(frozen, lingering...)
}

// moveOn takes the client's group to the current stage, if it is in another.
func (c *client) moveOn() {
	if c.loop.Load().stage == c.crew.current() {
		return
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	c.crew.moving.RLock()
	defer c.crew.moving.RUnlock()
	if to := c.crew.leastOpening(); c.loop.Load().stage != to.stage && !c.transfer(to, (*group.Hub).MoveOn) {
		c.group = group.Ended()
		c.loop.Store(to)
	}
}
