package sim

import (
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/levada-sync/levada/client/core"
	"github.com/levada-sync/levada/internal/query"
	"github.com/levada-sync/levada/internal/query/compile"
	"github.com/levada-sync/levada/internal/query/permit"
	"github.com/levada-sync/levada/internal/row"
	"github.com/levada-sync/levada/lab/oracle/cases"
	"github.com/levada-sync/levada/lab/oracle/reference"
	"github.com/levada-sync/levada/protocol"
)

// simClient is a real client core, with its app and its disk.
type simClient struct {
	*world
	*Witness
	number int
	core   *core.Core
	node   *simNode // that it dials
	socket *socket
	token  string
	disk   []byte
	holds  []string // the labels of its rows, when those were last checked

	schema, announced *row.Schema // of its rows, and of the next patch

	open     []uint32
	closedAt map[uint32]time.Duration
	writes   []cases.Step // by id, from 1
	settled  uint64
}

func (w *world) addClient(number int, claims object) {
	c := &simClient{world: w, number: number, node: w.nodes[number%len(w.nodes)], token: Sign(claims)}
	w.clients = append(w.clients, c)
	c.start(core.New(c.config(), c.time()))
}

func (c *simClient) config() core.Config {
	return core.Config{Addrs: []string{"any"}, Rand: rand.New(rand.NewPCG(uint64(c.number), uint64(c.now)))}
}

func (c *simClient) time() time.Time { return time.Unix(1e9, 0).Add(c.now) }

func (c *simClient) start(state *core.Core) {
	c.core, c.Witness, c.closedAt = state, NewWitness(c.world.History), map[uint32]time.Duration{}
	c.core.SetToken(c.time(), c.token)
	c.act()
}

// act carries out the core's effects, and checks them.
func (c *simClient) act() {
	e := c.core.Take()
	reloads := func(s cases.Step) bool { return s.Do == cases.DoReload }
	if e.Save && (len(c.Knobs.Crashes) > 0 || slices.ContainsFunc(c.Steps, reloads)) {
		c.disk = c.core.Save()
	}
	if e.Hangup != nil {
		c.socket.cut = true
		if !errors.Is(e.Hangup, io.EOF) {
			cases.Fail(fmt.Sprintf("hangup: %.24s", e.Hangup), "client %d: %v", c.number, e.Hangup)
		}
	}
	for _, change := range e.Changed {
		c.Results[change.ID] = change.Result
	}
	for _, applied := range e.Applied {
		c.checkPatch(applied.Patch, e.Settled)
	}
	for _, m := range e.Send {
		c.Sent(m)
		c.socket.up = append(c.socket.up, m)
	}
	if e.Dial != "" {
		c.socket = &socket{
			world: c.world, client: c, witness: c.Witness, node: c.node, number: e.Socket, clientID: clientID(c.number),
			queries: map[uint32]*subscribed{},
		}
		for item, cells := range c.core.Confirmed() {
			c.socket.offered = append(c.socket.offered, namedRow{c.schema.Tables[item.Table].Name, cells})
		}
		c.sockets = append(c.sockets, c.socket)
		c.core.Connected(c.time(), e.Socket)
		c.act()
	}
}

func (c *simClient) tick() {
	if c.socket != nil {
		c.core.Receiving(c.time(), c.socket.number) // in place of beats
	}
	c.core.Tick(c.time())
	c.act()
}

func (c *simClient) receive(from *socket, f frame) {
	if !f.binary && from == c.socket {
		switch m, _ := protocol.Unmarshal(f.bytes); m := m.(type) {
		case *protocol.Welcome:
			c.announced = c.schemas[m.SchemaID]
		case *protocol.Schema:
			c.announced = c.schemas[m.ID]
		}
	}
	c.core.Receive(c.time(), from.number, f.bytes, f.binary)
	c.act()
}

func (c *simClient) checkPatch(p *protocol.Patch, outcomes []core.Outcome) {
	summary := fmt.Sprintf("client %d: patch from %d/%d to %d, first %v, claims %v, digest %d, %v, %d puts, %d deletes",
		c.number, p.FromVersion, p.FromStep, p.Version, p.First, p.Claims, p.Digest, p.Queries,
		p.PutCount, p.DeleteCount)
	c.log("%s", summary)
	fmt.Fprint(c.digest, c.now, summary)
	c.heard.add(p)
	for _, state := range p.Queries {
		c.checkEnding(state)
	}
	v := c.at(p.Version)
	for _, outcome := range outcomes {
		c.settled++
		if outcome.ID != c.settled || (outcome.Err != nil) != (c.writes[outcome.ID-1].Do == cases.DoReject) {
			cases.Fail("write", "client %d: write %d was settled as %+v", c.number, c.settled, outcome)
		}
		c.Counts["writes"]++
	}
	c.Applied(p)
	c.schema = c.announced
	if !c.migrates && (!p.First || p.ByContent || c.socket.loaded <= p.FromVersion) {
		c.checkPuts(p, v, c.schema, c.socket.confused)
	}
	c.checkVersion(v)
}

func (c *simClient) checkVersion(v *Version) {
	if last := v.ledger[clientID(c.number)].Last; last != c.settled {
		cases.Fail("write", "client %d has settled %d; version %d has %d", c.number, c.settled, v.number, last)
	}
	var held []string
	var statements []row.Row
	for item, cells := range c.core.Confirmed() {
		if item.Table == row.AggregateTable {
			statements = append(statements, cells)
			continue
		}
		t := c.Engine.Tables[item.Table]
		name := reference.HeldLabel(t, c.schema.Tables[item.Table], cells)
		held = append(held, name)
		isRow := func(r *cases.Record) bool { return r.Label == name || v.Piece(r, 0).Label == name }
		if c.migrates {
			if i := slices.IndexFunc(v.db[t.Name], isRow); i >= 0 {
				c.checkExtra(v, item.Table, cells, v.db[t.Name][i])
			}
		}
	}
	c.holds = slices.Clone(held)
	c.CheckRows(v, held)
	c.checkStatements(v, statements)
	if c.core.Status().Pending == 0 {
		c.CheckAnswers(v, c.open)
	}
}

// checkCurrent is for a client with nothing on its way to it.
func (c *simClient) checkCurrent(v *Version) {
	partial := slices.ContainsFunc(c.open, func(id uint32) bool { return c.Results[id].State == core.Partial })
	if partial || c.core.Status().Pending > 0 || c.Who.Text != Identify(c.token).Text {
		cases.Fail("stuck", "client %d still waits for a query, a write or its claims", c.number)
	}
	for _, id := range c.open {
		if reason := c.Results[id].Reason; reason != nil && reason.Code == protocol.Migrating {
			rules, _ := permit.RulesOf(v.engine)
			if _, err := compile.NewCompiler(v.engine, rules).Request(cases.Encode(c.Openings[id].Query), nil); err == nil {
				cases.Fail("stuck", "client %d: query %d still waits for a migration", c.number, id)
			}
		}
	}
	c.checkVersion(v)
}

func (c *simClient) openQuery(q, params object) {
	if _, err := query.Parse(c.Engine, cases.Encode(q)); errors.Is(err, query.ErrShape) {
		return
	}
	text, values := cases.Encode(q), cases.RawValues(params)
	if reference.HasAggregate(q) || reference.HasAssertion(q) { // its name is a hash of its bytes, and a simulated socket does not escape them as a real one does
		sent, _ := json.Marshal(protocol.Query{Query: text, Params: values})
		var received protocol.Query
		cases.Must(json.Unmarshal(sent, &received))
		text, values = received.Query, received.Params
	}
	id, err := c.core.Open(text, values)
	cases.Must(err)
	c.open, c.Openings[id] = append(c.open, id), NewOpening(q, params)
	c.act()
}

func (c *simClient) closeQuery(n int) {
	if len(c.open) == 0 {
		return
	}
	n %= len(c.open)
	c.core.Close(c.open[n])
	c.closedAt[c.open[n]] = c.now
	c.open = slices.Delete(c.open, n, n+1)
	c.act()
}

func (c *simClient) setClaims(claims object) {
	c.token = Sign(claims)
	c.core.SetToken(c.time(), c.token)
	c.act()
}

// reconnect loses whatever was on its way to the client.
func (c *simClient) reconnect(to *simNode) {
	c.node = to
	c.core.Disconnected(c.time(), c.socket.number, io.EOF)
	c.act()
}

func (c *simClient) reload(to *simNode) {
	state, err := core.New(c.config(), c.time()), error(nil)
	if c.disk != nil {
		state, err = core.Restore(c.config(), c.time(), c.disk)
	}
	cases.Must(err)
	open, before := c.open, c.Witness
	c.node, c.socket.cut, c.open = to, true, nil
	c.start(state)
	c.held = before.held
	for _, id := range open {
		c.openQuery(before.Openings[id].Query, before.Openings[id].Params)
	}
	c.Counts["reloads"]++
}

func (c *simClient) write(step cases.Step) {
	var ops []protocol.Op
	for _, op := range step.Ops {
		if op.Put != nil {
			ops = append(ops, protocol.Op{Upsert: op.Table, Row: cases.RawValues(op.Put)})
		} else {
			ops = append(ops, protocol.Op{Delete: op.Table, Row: cases.RawValues(op.Delete)})
		}
	}
	_, err := c.core.Write(ops)
	cases.Must(err)
	c.writes = append(c.writes, step)
	c.act()
}
