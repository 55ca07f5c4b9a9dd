package engine

import (
	"runtime"
	"sync"
	"sync/atomic"
	"time"

	"github.com/levada-sync/levada/internal/gateway"
	"github.com/levada-sync/levada/internal/group"
	"github.com/levada-sync/levada/internal/query"
	"github.com/levada-sync/levada/protocol"
)

// client is the gateway's handle on a group. It does on the socket's goroutine whatever needs no hub.
type client struct {
	crew   *crew
	id     string
	user   string
	claims query.Values

	gone       <-chan struct{}
	stalled    func() // gives up the turn to load
	unbilled   time.Duration
	heavy      bool // its user was beyond its own share when it was last billed
	impatience *time.Timer
	unheard    atomic.Int64 // the weight of its requests
	drops      group.Drops

	mu    sync.Mutex // keeps the group's events in order across a move
	loop  atomic.Pointer[loop]
	group *group.Group // only its loop may use it
}

var errStopped = protocol.Errorf(protocol.Unavailable, "the node is replacing its copy, or stopping")

// Join implements gateway.Engine.
func (e *Engine) Join(a gateway.Arrival) (gateway.Group, *protocol.Error) {
	crew := e.crew.Load()
	if crew == nil {
		return nil, errStopped
	}
	_, s := crew.oldest()
	if s.state.Epoch.ID != a.Epoch {
		return nil, errStopped
	}
	if most := 4 * crew.budget.Queries; len(a.Queries) > most {
		return nil, protocol.Errorf(protocol.TooLarge, "a hello may open at most %d queries", most)
	}
	c := &client{
		crew: crew, id: a.Client, user: a.User, claims: a.Claims, gone: a.Gone, stalled: sync.OnceFunc(a.Loaded),
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	queries, ok := c.compile(s.compiler, a.Queries)
	if c.impatience != nil {
		c.impatience.Stop()
	}
	if !ok {
		return nil, errStopped
	}
	crew.enlist(c)
	arrival := group.Arrival{
		Client: a.Client, User: a.User, Claims: a.Claims, Position: a.Position, Settled: a.Settled,
		Queries: queries, Socket: a.Socket, Record: a.Record, Loaded: c.stalled,
		Schema: a.Schema, Announced: a.Announced, Drops: &c.drops, Serial: a.Serial, Held: a.Held, Churn: a.Churn,
	}
	// Waiting tells whether the hub took the socket, and so will close it when the run ends.
	if !c.loop.Load().call(func(hub *group.Hub) (err error) { c.group, err = hub.Join(crew.now(), arrival); return err }) {
		crew.dismiss(c)
		return nil, errStopped
	}
	return c, nil
}

func (c *client) moveTo(to *loop) {
	c.mu.Lock()
	defer c.mu.Unlock()
	var move *group.Move
	if from := c.loop.Load(); c.group != nil {
		from.call(func(hub *group.Hub) error {
			if from.stage.Load() == to.stage.Load() {
				move = hub.MoveOut(c.group)
			}
			return nil
		})
	}
	if move == nil {
		return
	}
	move.Prepare(to.stage.Load().compiler)
	if !to.call(func(hub *group.Hub) (err error) { c.group, err = hub.MoveIn(c.crew.now(), move); return err }) {
		move.Abandon(errStopped)
		return
	}
	c.loop.Store(to)
	c.crew.moves.Add(1)
}

// paced runs a compilation. If that is large, or the user has spent too long on them, it first waits in line, and
// meanwhile its socket is not read. It reports false if the socket closed or the run ended first.
func (c *client) paced(large bool, compile func() (weight int)) bool {
	pacer, inLine := &c.crew.pacer, large || c.heavy
	if inLine {
		if c.impatience == nil {
			c.impatience = time.AfterFunc(turnInLine, c.stalled)
		}
		place := pacer.enter(c.user)
		defer pacer.leave(place)
		select {
		case <-place.called:
		case <-c.gone:
			return false
		case <-c.crew.ending:
			return false
		}
		if c.heavy {
			runtime.Gosched() // or the line would hand one core on, for as long as Go lets a goroutine keep it
		}
	}
	began := time.Now()
	most := time.Duration(compile()) * timeForWeight
	if c.unbilled += min(time.Since(began), most); inLine || c.unbilled >= compileLot {
		c.heavy, c.unbilled = pacer.bill(time.Now(), c.user, c.unbilled), 0
	}
	return true
}

func (c *client) compile(compiler *query.Compiler, queries []protocol.Query) (compiled []group.Query, ok bool) {
	compiled = make([]group.Query, len(queries))
	user, weight, beyond := compiler.For(c.claims), 0, 0
	defer func() { c.crew.compiling.Add(-int64(beyond)) }()
	for i, q := range queries {
		one := func() int { // one that is refused has no weight, but was parsed
			compiled[i] = group.Compile(user, q)
			return compiled[i].Weight() + len(q.Query)
		}
		if weight > group.OwnWeight && !c.crew.mayCompile(weight) {
			compiled[i] = group.TooHeavy(q.ID)
		} else if !c.paced(size(q) > largeBytes, one) {
			return nil, false
		}
		if weight += compiled[i].Weight(); weight > group.OwnWeight {
			beyond += compiled[i].Weight()
			c.crew.compiling.Add(int64(compiled[i].Weight()))
		}
	}
	return compiled, true
}

func size(q protocol.Query) int {
	n := len(q.Query)
	for _, value := range q.Params {
		n += len(value)
	}
	return n
}

func weightOf(queries []group.Query) (weight int) {
	for i := range queries {
		weight += max(queries[i].Weight(), requestWeight)
	}
	return weight
}

func (c *client) Open(queries []protocol.Query) {
	if compiled, ok := c.compile(c.loop.Load().stage.Load().compiler, queries); ok {
		c.request(weightOf(compiled), func(hub *group.Hub, g *group.Group) { hub.Open(g, compiled) })
	}
}

func (c *client) Close(ids []uint32, heard time.Time) {
	at := heard.Sub(c.crew.started)
	c.drops.Posted(at + c.crew.config.Grace)
	c.request(4*len(ids), func(hub *group.Hub, g *group.Group) {
		hub.Close(at, g, ids)
		c.drops.Heard()
	})
}

func (c *client) Overdue() bool { return c.drops.Overdue(c.crew.now()) }

func (c *client) Refresh(claims query.Values) {
	var queries []group.Query
	var compiler *query.Compiler
	ok := c.request(maxUnheard, func(hub *group.Hub, g *group.Group) { // which waits
		queries, compiler = hub.Queries(g), hub.CompilerOf(g)
	})
	user := compiler.For(claims)
	for i := 0; ok && i < len(queries); i++ {
		q := &queries[i]
		ok = c.paced(q.Weight() > largeWeight, func() int { q.Compile(user); return q.Weight() })
	}
	c.claims = claims
	if ok { // otherwise the socket is closing
		c.request(weightOf(queries), func(hub *group.Hub, g *group.Group) { hub.Refresh(g, claims, queries) })
	}
}

func (c *client) Leave() {
	c.crew.dismiss(c)
	c.mu.Lock()
	defer c.mu.Unlock()
	l, g := c.loop.Load(), c.group
	l.post(func() error { l.hub.Leave(g); return nil })
}
