package engine

import (
	"slices"
	"sync"
	"time"

	"github.com/levada-sync/levada/internal/group"
)

const (
	// Migrations come in runs, so groups that are still being served wait until there has been none for this long.
	quietAfter   = time.Second
	moversAtOnce = 4
)

// usher moves the groups of former stages on: first those that are held, as fast as views can be opened.
func (c *crew) usher() {
	for {
		select {
		case <-c.called:
		case <-c.ending:
			return
		}
		quietAt := c.now() + quietAfter
		// The openings of a group that is being served are kept few, since it gets no patch until they are done.
		hurried := func(opening int64) bool { return opening < int64(openingsAhead*openers()) }
		gentle := func(opening int64) bool { return opening <= openingsAhead/4 && c.now() >= quietAt }
		for goOn := true; goOn; {
			held, served := c.stragglers()
			goOn = len(held)+len(served) > 0 && c.moveOn(held, hurried) && c.moveOn(served, gentle)
		}
	}
}

// moveOn reports false if the usher has been called again, or the run is over.
func (c *crew) moveOn(movers []*client, hasRoom func(opening int64) bool) bool {
	interrupted := func() bool { return len(c.called) > 0 || closed(c.ending) }
	for few := range slices.Chunk(movers, moversAtOnce) {
		for !interrupted() && !hasRoom(c.leastOpening().opening.Load()) {
			time.Sleep(time.Millisecond)
		}
		if interrupted() {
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

func (c *crew) leastOpening() *loop {
	loops := c.all()
	first := int(c.moves.Load()) % len(loops) // so that equals take turns
	return slices.MinFunc(slices.Concat(loops[first:], loops[:first]), func(a, b *loop) int {
		return int(a.opening.Load() - b.opening.Load())
	})
}

// stragglers returns the clients of former stages, and marks the stages that have none.
func (c *crew) stragglers() (held, served []*client) {
	c.moving.Lock()
	defer c.moving.Unlock()
	c.mu.Lock()
	defer c.mu.Unlock()
	urgent := map[string]*loop{}
	for _, l := range c.everyLoop() {
		if ids := l.urgent.Load(); ids != nil {
			for _, id := range *ids {
				urgent[id] = l
			}
		}
	}
	occupied := map[*stage]bool{c.current(): true}
	for id, candidate := range c.clients {
		switch l := candidate.loop.Load(); {
		case l.stage == c.current():
		case l.frozen.Load() || urgent[id] == l:
			occupied[l.stage], held = true, append(held, candidate)
		default:
			occupied[l.stage], served = true, append(served, candidate)
		}
	}
	for _, l := range c.everyLoop() {
		if !occupied[l.stage] {
			l.vacated.Store(true)
		}
	}
	c.waiting.Store(int64(len(held) + len(served)))
	return held, served
}

// leaveFrozen comes before a request for more rows, which must not be read at a version that falls ever further behind.
func (c *client) leaveFrozen() {
	if c.loop.Load().frozen.Load() {
		c.moveOn()
	}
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
	to := c.crew.leastOpening()
	out := func(hub *group.Hub, g *group.Group) *group.Move { return hub.MoveOn(g, to.state.Epoch.Schema) }
	if c.loop.Load().stage != to.stage && !c.transfer(to, out) {
		c.group = group.Ended()
		c.loop.Store(to)
	}
}
