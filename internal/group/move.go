package group

import (
	"time"

	"github.com/levada-sync/levada/internal/query"
	"github.com/levada-sync/levada/internal/resume"
	"github.com/levada-sync/levada/internal/row"
	"github.com/levada-sync/levada/protocol"
)

// Move is a group between two hubs of one node, which share a clock. It is a resume that the client never hears of.
type Move struct {
	arrival Arrival
	held    movedRows
	closed  []closing
	churn   int

	record, recordsPaid time.Duration
}

// movedRows is the replica of a group that moves. Its keys say what to delete, and its whole rows what to put.
type movedRows struct {
	resume.Held
	keys protocol.Items
	rows resume.KeySet
}

func (m *movedRows) Has(t *row.Table, r row.Row, _ uint64) bool {
	return m.Held.Has(t, r, 0) && m.rows.Claim(t.ID, r)
}

type closing struct {
	id      uint32
	expires time.Duration
}

// MoveOut takes a group out of the hub and leaves its socket open. It returns nil unless the client has heard all that
// there is to say, and all its queries are complete under the latest schema. The other hub must have that too.
func (h *Hub) MoveOut(g *Group) *Move {
	if g.ended || g.hasNews() || g.frozen != nil || g.waiting > 0 || h.partway || h.lingers(g) {
		return nil
	}
	m := h.pack(g)
	for id := range g.replica.held() {
		table := uint32(h.views.Rows.Header(id).Table)
		m.held.keys = m.held.keys.Append(table, h.keyOf(g, id))
		m.held.rows.Add(table, h.views.Rows.Bytes(id))
	}
	h.Leave(g)
	return m
}

// pack returns all of a move but the rows.
func (h *Hub) pack(g *Group) *Move {
	m := &Move{churn: g.replica.churn, record: g.clock.record, recordsPaid: g.recordsPaid, arrival: Arrival{
		Client: g.client, User: g.user.name, Claims: g.claims, Position: g.position,
		Socket: g.socket, Record: g.record, Loaded: func() {}, Schema: g.schema, Announced: g.announced,
		Drops: g.drops, Serial: g.serial,
	}}
	m.arrival.Queries = append(h.Queries(g), g.sleepers()...)
	for _, s := range g.closed {
		m.closed = append(m.closed, closing{s.id, s.expires})
	}
	return m
}

// Prepare does the part of moving in that needs no Hub. It must be called once, on any goroutine.
func (m *Move) Prepare(c *query.Compiler) {
	m.held.rows.Sort()
	m.held.Held, m.arrival.Held = resume.ByKeys(m.held.keys, 0), &m.held
	user := c.For(m.arrival.Claims)
	for i := range m.arrival.Queries {
		m.arrival.Queries[i].Compile(user)
	}
}

// MoveIn serves a group from where the other hub left it. It is held there until its views are open.
func (h *Hub) MoveIn(now time.Duration, m *Move) (*Group, error) {
	if h.groups[m.arrival.Client] != nil { // it has connected again meanwhile
		m.Abandon(protocol.Errorf(protocol.Unavailable, "this group has two sockets"))
		return Ended(), nil
	}
	g, err := h.join(now, m.arrival, true)
	g.replica.churn, g.clock.record, g.recordsPaid = m.churn, m.record, m.recordsPaid
	for _, c := range m.closed {
		h.close(g, c.id, c.expires)
	}
	return g, err
}

// Abandon closes the socket of a group that no hub will take.
func (m *Move) Abandon(reason *protocol.Error) {
	m.arrival.Socket.Send(reason)
	m.arrival.Loaded()
}

// loading reports whether the client waits for its socket's first patch, which has all its queries. A group that has
// only moved waits for those that it had complete.
func (g *Group) loading() bool { return g.arriving != nil && !g.arriving.moved }

// Ended returns a group that every hub ignores.
func Ended() *Group { return &Group{ended: true} }
