package core

import (
	"encoding/json"
	"fmt"
	"maps"
	"slices"

	"github.com/levada-sync/levada/client/replica"
	"github.com/levada-sync/levada/protocol"
)

// State says how far a query's rows can be trusted.
type State uint8

// The states.
const (
	// Partial rows are the answer on whatever the replica happens to hold.
	Partial State = iota
	// Complete rows are Postgres's answer at the replica's version, with pending writes on top.
	Complete
	// Refused has no rows. It is final unless its reason is protocol.Migrating; to try again, open the query again.
	Refused
)

func (s State) String() string { return [...]string{"partial", "complete", "refused"}[s] }

// Result is what a query shows. It is never changed.
type Result struct {
	State  State
	Reason *protocol.Error // of a refusal
	Rows   []replica.Row
}

// Change is a query's new result.
type Change struct {
	ID     uint32
	Result Result
}

type queries struct {
	open    map[uint32]*openQuery
	lastID  uint32
	unsent  []uint32 // open, and unknown to the present socket
	closing []uint32 // closed, and open on the present socket
}

type openQuery struct {
	protocol.Query
	size     int
	result   Result
	compiled *replica.Query // nil if it does not fit the schema; the node will say why
	stale    bool           // it must be compiled again
	changed  bool           // its result must be reported
}

// maxBodyBytes leaves room in a message for its type and its numbers.
const maxBodyBytes = protocol.MaxMessageBytes - 256

// Open starts a query. Its first result, from the rows already held, is in the next Effects.
// Queries opened between two calls of Take share a message, and so a patch when they can.
func (c *Core) Open(text json.RawMessage, params replica.Values) (id uint32, err error) {
	qs := &c.queries
	q := &openQuery{Query: protocol.Query{ID: qs.lastID + 1, Query: text, Params: params}, stale: true, changed: true}
	if q.size, err = measure(q.Query); err != nil {
		return 0, fmt.Errorf("query: %w", err)
	}
	qs.lastID = q.ID
	qs.open[q.ID], qs.unsent = q, append(qs.unsent, q.ID)
	return q.ID, nil
}

// measure refuses what would make a node close the socket.
func measure(body any) (int, error) {
	text, err := json.Marshal(body)
	if len(text) > maxBodyBytes {
		return 0, protocol.Errorf(protocol.TooLarge, "%d bytes is over the limit of %d", len(text), maxBodyBytes)
	}
	return len(text), err
}

// Close ends a query. Its rows stay in the replica for the node's grace period.
func (c *Core) Close(id uint32) {
	qs := &c.queries
	q := qs.open[id]
	if q == nil {
		return
	}
	delete(qs.open, id)
	if i := slices.Index(qs.unsent, id); i >= 0 {
		qs.unsent = slices.Delete(qs.unsent, i, i+1)
	} else if q.alive() {
		qs.closing = append(qs.closing, id)
	}
}

// alive returns the queries for a hello.
func (qs *queries) alive() (list []protocol.Query) {
	for _, id := range slices.Sorted(maps.Keys(qs.open)) {
		if q := qs.open[id]; q.alive() {
			list = append(list, q.Query)
		}
	}
	return list
}

func (c *Core) sendQueries() {
	qs := &c.queries
	if len(qs.closing) > 0 {
		c.send(&protocol.Close{IDs: qs.closing})
	}
	var message *protocol.Open
	size := 0
	for _, id := range qs.unsent {
		q := qs.open[id]
		if size += q.size + 1; message == nil || size > maxBodyBytes {
			message, size = new(protocol.Open), q.size
			c.send(message)
		}
		message.Queries = append(message.Queries, q.Query)
	}
	qs.unsent, qs.closing = nil, nil
}

func (qs *queries) recompile() {
	for _, q := range qs.open {
		q.stale = true
	}
}

// receive takes the states in a patch.
func (qs *queries) receive(p *protocol.Patch) {
	if p.First {
		for id, q := range qs.open {
			if !slices.ContainsFunc(p.Queries, func(s protocol.QueryState) bool { return s.ID == id }) {
				q.enter(Partial, nil)
			}
		}
	}
	for _, s := range p.Queries {
		switch q := qs.open[s.ID]; {
		case q == nil:
		case s.State == protocol.Complete:
			q.enter(Complete, nil)
		case s.State == protocol.Refused:
			q.enter(Refused, &protocol.Error{Code: s.Code, Message: s.Message})
		default:
			q.enter(Partial, nil)
		}
	}
}

func (q *openQuery) enter(state State, reason *protocol.Error) {
	if q.alive() && (q.result.State != state || reason != nil && *reason != *q.result.Reason) {
		q.stale = q.stale || q.result.State == Refused
		q.result.State, q.result.Reason, q.changed = state, reason, true
	}
}

// alive reports whether the node keeps the query.
func (q *openQuery) alive() bool {
	return q.result.State != Refused || q.result.Reason.Code == protocol.Migrating
}

// refreshAnswers runs again the queries that a changed row could concern, and reports those whose result differs.
func (c *Core) refreshAnswers() {
	for id, q := range c.queries.open {
		if q.result.State == Refused {
			q.result.Rows = nil
		} else if c.replica != nil {
			c.refreshAnswer(q)
		}
		if q.changed {
			c.out.Changed, q.changed = append(c.out.Changed, Change{id, q.result}), false
		}
	}
	slices.SortFunc(c.out.Changed, func(a, b Change) int { return int(a.ID) - int(b.ID) })
	if c.replica != nil {
		c.replica.Forget()
	}
}

func (c *Core) refreshAnswer(q *openQuery) {
	if q.stale {
		q.compiled, _ = c.replica.Compile(q.Query.Query, q.Params, c.claims)
	} else if q.compiled == nil || !c.replica.Affects(q.compiled) {
		return
	}
	var rows []replica.Row
	if q.compiled != nil {
		rows = c.replica.Answer(q.compiled)
	}
	q.changed = q.changed || !replica.Equal(rows, q.result.Rows)
	q.result.Rows, q.stale = rows, false
}
