package engine

import (
	"sync"
	"sync/atomic"

	"github.com/levada-sync/levada/internal/gateway"
	"github.com/levada-sync/levada/internal/group"
	"github.com/levada-sync/levada/internal/query"
	"github.com/levada-sync/levada/protocol"
)

// client is the gateway's handle on a group. It does on the socket's goroutine whatever needs no hub.
type client struct {
	crew   *crew
	id     string
	claims query.Values

	mu    sync.Mutex // keeps the group's events in order across a move
	loop  atomic.Pointer[loop]
	group *group.Group // only its loop may use it
}

var errStopped = protocol.Errorf(protocol.Unavailable, "the node is replacing its copy, or stopping")

// Join implements gateway.Engine.
func (e *Engine) Join(a gateway.Arrival) (gateway.Group, *protocol.Error) {
	crew := e.crew.Load()
	if crew == nil || crew.state.Epoch.ID != a.Epoch {
		return nil, errStopped
	}
	if most := 4 * crew.budget.Queries; len(a.Queries) > most {
		return nil, protocol.Errorf(protocol.TooLarge, "a hello may open at most %d queries", most)
	}
	c := &client{crew: crew, id: a.Client, claims: a.Claims}
	arrival := group.Arrival{
		Client: a.Client, User: a.User, Claims: a.Claims, Position: a.Position, Settled: a.Settled,
		Queries: c.compile(a.Queries), Socket: a.Socket, Record: a.Record, Loaded: a.Loaded,
	}
	if a.Resume {
		arrival.Held = group.NewKeySet(a.Held)
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	crew.enlist(c)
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
	if c.group != nil {
		c.loop.Load().call(func(hub *group.Hub) error { move = hub.MoveOut(c.group); return nil })
	}
	if move == nil {
		return
	}
	move.Prepare(c.crew.compiler)
	if !to.call(func(hub *group.Hub) (err error) { c.group, err = hub.MoveIn(c.crew.now(), move); return err }) {
		move.Abandon(errStopped)
		return
	}
	c.loop.Store(to)
	c.crew.moves.Add(1)
}

func (c *client) compile(queries []protocol.Query) []group.Query {
	compiled, user := make([]group.Query, len(queries)), c.crew.compiler.For(c.claims)
	for i, q := range queries {
		compiled[i] = group.Compile(user, q)
	}
	return compiled
}

func (c *client) do(f func(*group.Hub, *group.Group)) {
	c.mu.Lock()
	defer c.mu.Unlock()
	l, g := c.loop.Load(), c.group
	l.post(func() error { f(l.hub, g); return nil })
}

func (c *client) Open(queries []protocol.Query) {
	compiled := c.compile(queries)
	c.do(func(hub *group.Hub, g *group.Group) { hub.Open(g, compiled) })
}

func (c *client) Close(ids []uint32) {
	now := c.crew.now()
	c.do(func(hub *group.Hub, g *group.Group) { hub.Close(now, g, ids) })
}

func (c *client) Refresh(claims query.Values) {
	c.claims = claims
	c.do(func(hub *group.Hub, g *group.Group) { hub.Refresh(g, claims) })
}

func (c *client) Leave() {
	c.crew.dismiss(c)
	c.do((*group.Hub).Leave)
}
