package gateway

import (
	"hash/maphash"
	"strconv"
	"sync"
	"sync/atomic"
	"time"

	"github.com/levada-sync/levada/internal/engine/patch"
	"github.com/levada-sync/levada/protocol"
)

// unpreparedQueries is how many queries a client may have opened between its prepare message and its hello, and still
// skip the admission queue. With more it waits again, or an empty prepare message would be a way around the queue.
const unpreparedQueries = 16

// preparation keeps the views of a client open while another node still serves it.
//
// The engine sees an ordinary group, under an id of its own, whose patches go nowhere. When the client's hello comes,
// its real group finds the same views already open, and so has its first patch within a tick. Only one socket of a
// client is ever sent patches, so a hand-over needs no rules beyond those of resuming.
type preparation struct {
	socket  *socket
	queries map[uint64]bool // by hashQuery
	patched atomic.Bool
	loaded  chan struct{} // closed at the first patch
	release func()        // lets the views go; any goroutine may call it, more than once
}

// prepare answers a prepare message, once the views of its queries are open.
func (c *arrival) prepare(m *protocol.Hello) error {
	if err := c.enter(); err != nil {
		return err
	}
	leave := sync.OnceFunc(c.place.Leave)
	defer func() { leave(); c.place = nil }()
	state, err := c.reach(m.Position, m.Line)
	if err != nil {
		return err
	}
	p := &preparation{socket: c.socket, queries: map[uint64]bool{}, loaded: make(chan struct{})}
	for _, q := range m.Queries {
		p.queries[hashQuery(q)] = true
	}
	_, announced := state.schemaFor((*protocol.Hello)(m))
	placeholder, err := c.joinPlaceholder(Arrival{
		Epoch: state.Epoch.ID, Client: c.placeholderID(), User: c.account(),
		Claims: c.who.Claims, Queries: m.Queries, Announced: announced,
		Socket: p, Record: func(*patch.Record) {}, Gone: c.socket.ctx.Done(), Serial: c.serial,
	})
	if leave(); err != nil {
		return err
	}
	p.release, c.prepared = sync.OnceFunc(placeholder.Leave), p
	c.server.sessions.countJoin(c.account())
	select {
	case <-p.loaded:
	case <-c.socket.ctx.Done():
		return errGone
	case <-time.After(c.server.cfg.patience.queue):
		return c.server.admission.Refusal()
	}
	c.server.counters.prepared.Add(1)
	c.socket.Send(&protocol.Prepared{})
	return nil
}

func (c *arrival) placeholderID() string { return "prepared-" + strconv.FormatUint(c.serial, 10) }

// joinPlaceholder waits for admission like any other arrival.
func (c *arrival) joinPlaceholder(a Arrival) (Group, error) {
	stay := c.server.waitingList.add(c.socket, false) // its client is being served meanwhile, so others go first
	defer stay()
	if err := c.approach(); err != nil {
		return nil, err
	}
	a.Loaded = c.place.Loaded
	err := c.takeTurn()
	if stay(); err != nil {
		a.Loaded()
		return nil, err
	}
	placeholder, refusal := c.server.cfg.Engine.Join(a)
	if refusal != nil {
		a.Loaded()
		return nil, refusal
	}
	return placeholder, nil
}

// covers reports whether the views of a hello are open already, but for a few. The receiver may be nil.
func (p *preparation) covers(hello *protocol.Hello) bool {
	if p == nil {
		return false
	}
	missing := 0
	for _, q := range hello.Queries {
		if !p.queries[hashQuery(q)] {
			missing++
		}
	}
	p.queries = nil
	return missing <= unpreparedQueries
}

var querySeed = maphash.MakeSeed()

func hashQuery(q protocol.Query) uint64 {
	sum := maphash.Bytes(querySeed, q.Query)
	for name, value := range q.Params {
		sum += maphash.String(querySeed, name+"="+string(value))
	}
	return sum
}

// Busy is true after the first patch, so that the engine makes no more.
func (p *preparation) Busy() bool { return p.patched.Load() }

func (p *preparation) SendPatch([]byte, bool) {
	if !p.patched.Swap(true) {
		close(p.loaded)
	}
}

// Send passes on only an error, such as the end of an epoch, which the client's hello would meet too.
func (p *preparation) Send(m protocol.Message) {
	if reason, ok := m.(*protocol.Error); ok {
		p.socket.Close(reason)
	}
}
