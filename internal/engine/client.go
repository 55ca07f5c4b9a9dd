package engine

import (
	"encoding/json"
	"time"

	"github.com/levada-sync/levada/internal/engine/groups"
	"github.com/levada-sync/levada/internal/engine/rooms"
	"github.com/levada-sync/levada/internal/query"
	"github.com/levada-sync/levada/internal/session/gateway"
	"github.com/levada-sync/levada/protocol"
)

// client is the gateway's handle on a group.
type client struct {
	instance *instance
	group    *groups.Group
	drops    groups.Drops
}

// Join implements gateway.Engine.
func (e *Engine) Join(a gateway.Arrival) (gateway.Group, *protocol.Error) {
	in := e.instance.Load()
	if in == nil || in.schema.Load().Epoch.ID != a.Epoch {
		return nil, errStopped
	}
	if most := in.limits.Queries + max(3*in.limits.Queries, protocol.MaxUnanswered); len(a.Queries) > most {
		return nil, protocol.Errorf(protocol.TooLarge, "a hello may open at most %d queries", most)
	}
	c := &client{instance: in}
	arrival := groups.Arrival{
		Client: a.Client, User: a.User, Claims: a.Claims, Position: a.Position, Settled: a.Settled,
		Queries: a.Queries, Socket: a.Socket, Record: a.Record, Loaded: a.Loaded,
		Schema: a.Schema, Announced: a.Announced, Drops: &c.drops, Serial: a.Serial, Replica: a.Replica, Churn: a.Churn,
		Edits:  a.Edits,
		Unsent: a.Unsent, Lag: a.Lag, Succeeds: a.Succeeds,
		Loader: a.Loader, Post: func(f func()) { go in.do(func(*groups.Hub) { f() }) },
	}
	in.do(func(h *groups.Hub) { c.group = h.Join(arrival) })
	if c.group == nil {
		return nil, errStopped
	}
	return c, nil
}

func (c *client) Open(queries []protocol.Query) {
	c.instance.do(func(*groups.Hub) { c.group.Open(queries) })
}

func (c *client) Close(ids []uint32, heard time.Time) {
	at := heard.Sub(c.instance.started)
	c.drops.Posted(at + c.instance.config.Grace)
	c.instance.do(func(*groups.Hub) { c.group.Close(at, ids) })
	c.drops.Heard()
}

func (c *client) Overdue(by time.Duration) bool { return c.drops.Overdue(c.instance.now() - by) }

func (c *client) Refresh(claims query.Values) {
	c.instance.do(func(*groups.Hub) { c.group.Refresh(claims) })
}

func (c *client) WatchRoom(table string, key map[string]json.RawMessage, tell func(string, *protocol.Error)) (release func()) {
	var gate *rooms.Gate
	c.instance.do(func(*groups.Hub) { gate = c.group.WatchRoom(table, key, tell) })
	return func() { c.instance.do(func(*groups.Hub) { gate.Release() }) }
}

func (c *client) Leave() { c.instance.do(func(*groups.Hub) { c.group.Leave() }) }
