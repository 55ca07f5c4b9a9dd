package presence

import (
	"crypto/rand"
	"maps"
	"slices"
	"time"

	"github.com/levada-sync/levada/protocol"
)

// peers is a room's exchange with the same room on other nodes. Each node reports only its own members.
type peers struct {
	room   *room
	self   string // drawn anew each time that this node opens the room
	others map[string]*peer
	stop   func() // of the subscription; only Run touches it

	step    uint64
	toldAt  time.Time
	changed map[string]struct{} // the ids of this node's members, since then
	// What the next report has besides.
	all, ask bool
}

type peer struct {
	step    uint64
	heard   time.Time
	current bool // no report has been lost since its last whole one
}

// report is what goes over the Bus. One without news shows that its node is alive, and whether the last was lost.
type report struct {
	From    string   `json:"from"`
	Step    uint64   `json:"step"`
	All     bool     `json:"all,omitempty"` // the node has no other members
	Ask     bool     `json:"ask,omitempty"` // for a report with All, from each node
	Members []member `json:"members,omitempty"`
	Left    []string `json:"left,omitempty"`
}

func (p *peers) join(r *room) {
	*p = peers{room: r, self: rand.Text(), others: map[string]*peer{}, changed: map[string]struct{}{}, all: true, ask: true}
	p.onBus(func(bus Bus) { p.stop = bus.Subscribe(r.name, p.hear) })
}

func (p *peers) leave() { p.onBus(func(Bus) { p.stop() }) }

func (p *peers) onBus(call func(Bus)) {
	if rs := p.room.rooms; rs.config.Bus != nil {
		rs.forBus = append(rs.forBus, func() { call(rs.config.Bus) })
	}
}

// tell reports if there is news, or the last report is old. It returns the price of that.
func (p *peers) tell(now time.Time) time.Duration {
	defer clear(p.changed)
	if p.room.rooms.config.Bus == nil || len(p.changed) == 0 && !p.all && !p.ask && now.Sub(p.toldAt) < callGap {
		return 0
	}
	p.step++
	out, ids := report{From: p.self, Step: p.step, All: p.all, Ask: p.ask}, maps.Keys(p.changed)
	if p.all {
		ids = maps.Keys(p.room.members)
	}
	for id := range ids {
		if m := p.room.members[id]; m == nil {
			out.Left = append(out.Left, id)
		} else if m.from == "" {
			out.Members = append(out.Members, *m)
		} else if !p.all { // it has moved, and a third node may never hear from the one that has it now
			out.Left = append(out.Left, id)
		}
	}
	p.toldAt, p.all, p.ask = now, false, false
	text := encode(out)
	p.onBus(func(bus Bus) { bus.Publish(p.room.name, text) })
	return price(text)
}

func (p *peers) hear(text []byte) {
	var in report
	if protocol.Decode(text, &in) != nil || in.From == "" {
		return
	}
	r := p.room
	r.rooms.mu.Lock()
	defer r.rooms.mu.Unlock()
	other := p.others[in.From]
	if other == nil {
		other = new(peer)
		p.others[in.From] = other
	}
	if r.rooms.byName[r.name] != r || in.Step <= other.step { // it has come by another server too
		return
	}
	*other = peer{step: in.Step, heard: time.Now(), current: in.All || other.current && in.Step == other.step+1}
	if in.Ask || !other.current {
		p.all, p.ask = p.all || in.Ask, p.ask || !other.current
		r.mark()
	}
	p.take(&in)
}

func (p *peers) take(in *report) {
	r := p.room
	if in.All {
		p.forget(in.From, in.Members)
	}
	for _, id := range in.Left {
		if m := r.members[id]; m != nil && m.from == in.From {
			r.remove(m)
		}
	}
	before := len(r.members)
	for _, m := range in.Members {
		m.from = in.From
		r.put(m)
	}
	if len(r.members) > before {
		r.shed()
	}
}

func (p *peers) forget(node string, except []member) {
	for id, m := range p.room.members {
		if m.from == node && !slices.ContainsFunc(except, func(kept member) bool { return kept.ID == id }) {
			p.room.remove(m)
		}
	}
}

// sweep does not wait for the room's turn, or the members of an overloaded node would be taken for gone.
func (p *peers) sweep(now time.Time) {
	for node, other := range p.others {
		if now.Sub(other.heard) >= lease {
			delete(p.others, node)
			p.forget(node, nil)
		}
	}
	if now.Sub(p.toldAt) >= callGap {
		p.tell(now)
	}
}
