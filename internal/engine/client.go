package engine

import (
	"github.com/levada-sync/levada/internal/gateway"
	"github.com/levada-sync/levada/internal/group"
	"github.com/levada-sync/levada/internal/query"
	"github.com/levada-sync/levada/protocol"
)

// client is the gateway's handle on a group. It does on the socket's goroutine whatever needs no hub.
type client struct {
	loop   *loop
	claims query.Values
	group  *group.Group // only the loop touches it
}

// Join implements gateway.Engine.
func (e *Engine) Join(a gateway.Arrival) (gateway.Group, *protocol.Error) {
	l := e.loop.Load()
	if l == nil || l.state.Epoch.ID != a.Epoch {
		return nil, errStopped()
	}
	c := &client{loop: l, claims: a.Claims}
	arrival := group.Arrival{
		Client: a.Client, User: a.User, Claims: a.Claims, Position: a.Position, Settled: a.Settled,
		Socket: a.Socket, Record: a.Record, Loaded: a.Loaded,
	}
	if len(a.Queries) > l.maxQueries {
		return nil, l.errTooMany()
	}
	if arrival.Queries = c.compile(a.Queries); a.Resume {
		arrival.Held = group.NewKeySet(a.Held)
	}
	// Waiting tells whether the hub took the socket, and so will close it when the run ends.
	joined := make(chan struct{})
	l.post(func() (err error) {
		c.group, err = l.hub.Join(l.now(), arrival)
		close(joined)
		return err
	})
	select {
	case <-joined:
	case <-l.stopping:
	}
	if !closed(joined) {
		return nil, errStopped()
	}
	return c, nil
}

func errStopped() *protocol.Error {
	return protocol.Errorf(protocol.Unavailable, "the node is replacing its copy, or stopping")
}

func (l *loop) errTooMany() *protocol.Error {
	return protocol.Errorf(protocol.TooLarge, "one message may open at most %d queries", l.maxQueries)
}

func (c *client) compile(queries []protocol.Query) []group.Query {
	compiled := make([]group.Query, len(queries))
	for i, q := range queries {
		compiled[i] = group.Compile(c.loop.compiler, q, c.claims)
	}
	return compiled
}

func (c *client) do(f func(hub *group.Hub)) {
	c.loop.post(func() error { f(c.loop.hub); return nil })
}

func (c *client) Open(queries []protocol.Query) {
	compiled := c.compile(queries)
	c.do(func(hub *group.Hub) { hub.Open(c.group, compiled) })
}

func (c *client) Close(ids []uint32) {
	c.do(func(hub *group.Hub) { hub.Close(c.loop.now(), c.group, ids) })
}

func (c *client) Refresh(claims query.Values) {
	c.claims = claims
	c.do(func(hub *group.Hub) { hub.Refresh(c.group, claims) })
}

func (c *client) Leave() { c.do(func(hub *group.Hub) { hub.Leave(c.group) }) }
