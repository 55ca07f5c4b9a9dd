package engine

import (
	"encoding/json"
	"time"

	"github.com/levada-sync/levada/internal/engine/hub"
	"github.com/levada-sync/levada/internal/query"
	"github.com/levada-sync/levada/internal/session/gateway"
	"github.com/levada-sync/levada/protocol"
)

// client is the gateway's handle on a group.
type client struct {
	run   *run
	group *hub.Group
	drops hub.Drops
}

// Join implements gateway.Engine.
func (e *Engine) Join(a gateway.Arrival) (gateway.Group, *protocol.Error) {
	r := e.run.Load()
	if r == nil || r.schema.Load().Epoch.ID != a.Epoch {
		return nil, errStopped
	}
	if most := r.limits.Queries + max(3*r.limits.Queries, protocol.MaxUnanswered); len(a.Queries) > most {
		return nil, protocol.Errorf(protocol.TooLarge, "a hello may open at most %d queries", most)
	}
	c := &client{run: r}
	arrival := hub.Arrival{
		Client: a.Client, User: a.User, Claims: a.Claims, Position: a.Position, Settled: a.Settled,
		Queries: a.Queries, Socket: a.Socket, Record: a.Record, Loaded: a.Loaded,
		Schema: a.Schema, Announced: a.Announced, Drops: &c.drops, Serial: a.Serial, Held: a.Held, Churn: a.Churn,
		Edits:  a.Edits,
		Unsent: a.Unsent, Lag: a.Lag, Succeeds: a.Succeeds,
		Loader: a.Loader, Post: func(f func()) { go r.do(func(*hub.Hub) { f() }) },
	}
	r.do(func(h *hub.Hub) { c.group = h.Join(arrival) })
	if c.group == nil {
		return nil, errStopped
	}
	return c, nil
}

func (c *client) Open(queries []protocol.Query) { c.run.do(func(*hub.Hub) { c.group.Open(queries) }) }

func (c *client) Close(ids []uint32, heard time.Time) {
	at := heard.Sub(c.run.started)
	c.drops.Posted(at + c.run.config.Grace)
	c.run.do(func(*hub.Hub) { c.group.Close(at, ids) })
	c.drops.Heard()
}

func (c *client) Overdue() bool { return c.drops.Overdue(c.run.now()) }

func (c *client) Refresh(claims query.Values) { c.run.do(func(*hub.Hub) { c.group.Refresh(claims) }) }

func (c *client) WatchRoom(table string, key map[string]json.RawMessage, tell func(string, *protocol.Error)) (release func()) {
	var gate *hub.RoomGate
	c.run.do(func(*hub.Hub) { gate = c.group.WatchRoom(table, key, tell) })
	return func() { c.run.do(func(*hub.Hub) { gate.Release() }) }
}

func (c *client) Leave() { c.run.do(func(*hub.Hub) { c.group.Leave() }) }
