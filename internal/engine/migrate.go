package engine

import (
	"slices"
	"sync"
	"sync/atomic"

	"github.com/levada-sync/levada/internal/gateway"
	"github.com/levada-sync/levada/internal/group"
	"github.com/levada-sync/levada/internal/query"
	"github.com/levada-sync/levada/internal/row"
	"github.com/levada-sync/levada/internal/store"
)

// mostLingering bounds the former stages. Beyond it the latest, which has the fewest groups, is frozen and so emptied.
const mostLingering = 4

// stage is the loops that run under one schema. A migration starts another, and the groups move on to that.
//
// Meanwhile the former stage lingers: it has every tick, under its own schema, and serves the groups that the migration
// does not touch. If it cannot, it is frozen, and all its groups wait for their turn at the version before.
type stage struct {
	state    gateway.State // the part that never changes
	compiler *query.Compiler
	frozen   atomic.Bool
	vacated  atomic.Bool // no group is in it, or can come
}

// migrations is what a crew needs only after one.
type migrations struct {
	schema      *row.Schema             // of the latest tick; only the ticks' goroutine touches it
	formerLoops atomic.Pointer[[]*loop] // nil if there are none; only the ticks' goroutine changes it
	called      chan struct{}           // the usher is: a stage has begun, or some groups have come to be held
	moving      sync.RWMutex            // read-locked while a group is between stages
	closing     sync.WaitGroup          // former loops that are ending
	waiting     atomic.Int64            // groups in former stages

	counted sync.Mutex
	counts  map[string]int64 // of the loops that have ended
}

// lingering is what a loop needs only after one.
type lingering struct {
	former *store.Former
	stuck  bool                     // it takes no more ticks
	urgent atomic.Pointer[[]string] // the clients that wait for the next stage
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
	if former := c.formerLoops.Load(); former != nil {
		return slices.Concat(*former, c.all())
	}
	return c.all()
}

// migrating reports whether a tick concerns more than one schema.
func (c *crew) migrating(t store.Tick) bool {
	return t.Schema != nil || c.formerLoops.Load() != nil || c.current().state.Epoch.Schema != c.schema
}

// tickAll hands a tick to the former loops too. The next stage begins at the first whole version.
func (c *crew) tickAll(t store.Tick) {
	if t.Schema != nil {
		c.schema = t.Schema
	}
	for _, l := range c.everyLoop() {
		if !l.frozen.Load() {
			t.Snapshot.Retain()
			l.ticks <- t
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
	c.formerLoops.Store(&former)
	c.mu.Unlock()
	c.config.Log.Info("the schema has changed, or an index is built; moving the clients on",
		"schema", c.schema.Number, "version", t.Version)
	c.callUsher()
}

func (c *crew) callUsher() {
	select {
	case c.called <- struct{}{}:
	default:
	}
}

// outlast gives the hub a tick from after a migration, unless the hub cannot go on.
func (l *loop) outlast(t store.Tick) error {
	if l.stuck {
		t.Snapshot.Release()
		return nil
	}
	if l.former == nil {
		l.former = store.NewFormer(l.state.Epoch.Schema)
	}
	t, ok, err := l.former.Translate(t, l.hub.Views().Snapshot())
	if ok && t.Schema != nil {
		var waiting []string
		if waiting, ok = l.hub.Narrow(t.Schema); ok {
			l.urgent.Store(&waiting)
			l.callUsher()
		} else {
			t.Snapshot.Release()
		}
	}
	if !ok {
		l.stuck = true
		l.frozen.Store(true)
		l.callUsher()
		return err
	}
	return l.take(t)
}

func (c *crew) closeVacated() {
	former := c.formerLoops.Load()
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
	if c.formerLoops.Store(&left); len(left) == 0 {
		c.formerLoops.Store(nil)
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
