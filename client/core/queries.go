package core

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"
	"unicode/utf8"

	"github.com/levada-sync/levada/client/link"
	"github.com/levada-sync/levada/client/replica"
	"github.com/levada-sync/levada/internal/query"
	"github.com/levada-sync/levada/protocol"
)

// State says how far a query's rows can be trusted.
type State uint8

// The states.
const (
	// Partial rows are the answer on whatever the replica happens to hold. If the result has a Reason, the node was too
	// busy for the query, and the client is trying it again.
	Partial State = iota
	// Complete rows are Postgres's answer at the replica's version, with pending writes on top.
	Complete
	// Refused has no rows. While the query stays open, it becomes Complete by itself once the cause has passed.
	Refused
)

func (s State) String() string { return [...]string{"partial", "complete", "refused"}[s] }

// Result is what a query shows. It is never changed.
type Result struct {
	State  State
	Reason *protocol.Error // why it is Refused, or why it is still Partial
	Rows   []replica.Row
}

// Change is a query's new result.
type Change struct {
	ID     uint32
	Result Result
}

type queries struct {
	driver       *driver
	synced       *syncedRows     // on which they are answered
	undeclared   *openQuery      // the last that was refused as such, until it is complete
	outdated     *protocol.Error // as in Status
	misfit       *protocol.Error // the first refusal as protocol.OldSchema, since the schema last changed
	retryRefused bool            // as in Config

	// open is keyed by the id that Open returned. The node knows a query by that id until the query is tried again.
	open   map[uint32]*openQuery
	byWire map[uint32]*openQuery // the same queries, by the id that the node last knew them by
	// patched says that the states are true of the replica. Until then, any query may have been complete in an earlier run.
	patched bool
	lastID  uint32
	unsent  []uint32 // open, and unknown to the present socket
	waiting []uint32 // open, refused, and not yet tried again
	closing []uint32 // closed, and open on the present socket; these are the node's ids

	inherited []asked // from the last run, until a first patch
}

// A refused query is tried again after a random delay that doubles each time, between these bounds. The delay does
// not start anew when the query completes, so one that the node keeps evicting cannot make a tight loop.
const (
	firstRetryDelay = 250 * time.Millisecond
	maxRetryDelay   = 10 * time.Second
	// A node must run a query to find it over its budget, so the delay is then so many times as long, and as much again for
	// each query that waits already. Otherwise the retries use up the user's share of the node, and its other queries go last.
	overBudgetFactor    = 3
	maxOverBudgetFactor = 60
	// Each query that is already waiting adds this, so that a client retries about ten a second at most.
	retrySpacing = 100 * time.Millisecond
)

type openQuery struct {
	protocol.Query
	handle    uint32 // its key in queries.open
	size      int
	result    Result
	compiled  *replica.Query // nil if it does not fit the schema; the node will say why
	stale     bool           // it must be compiled again
	changed   bool           // its result must be reported
	retries   int
	forgotten bool      // the node has refused it and does not keep it
	retryAt   time.Time // set while it is in queries.waiting

	asked   *asked // once it has been stored
	knows   *replica.Knows
	given   replica.Values // the program's params, if those that are sent may have been converted
	preload bool           // its rows are not listed
	inDoubt bool           // the answer depends on something that the pending writes leave unknown
}

// These leave room in a message for its type and its numbers.
const (
	maxBodyBytes  = protocol.MaxMessageBytes - 256
	maxWriteBytes = protocol.MaxWriteBytes - 256
)

// Open starts a query. Its first result, from the rows already held, is in the next Effects.
// Queries opened between two calls of Take share a message, and so a patch when they can.
func (c *Core) Open(text json.RawMessage, params replica.Values) (id uint32, err error) {
	qs := &c.queries
	q := &openQuery{Query: protocol.Query{ID: qs.lastID + 1, Query: query.WithAssertions(text), Params: params}, stale: true, changed: true}
	if q.size, err = measure(q.Query, maxBodyBytes); err != nil {
		return 0, fmt.Errorf("query: %w", err)
	}
	qs.lastID, q.handle = q.ID, q.ID
	qs.open[q.ID], qs.byWire[q.ID], qs.unsent = q, q, append(qs.unsent, q.ID)
	return q.ID, nil
}

// SetPriority gives the query that has just been opened a protocol.Query's priority.
func (c *Core) SetPriority(id uint32, priority int32) {
	q := c.queries.open[id]
	if q.Priority = priority; priority != 0 {
		q.size += len(`,"priority":-2147483648`)
	}
}

// Preload has the query that has just been opened bring its rows, and list none.
func (c *Core) Preload(id uint32) { c.queries.open[id].preload = true }

// maxJSONDepth is how deeply a node's decoder lets a message be nested.
const maxJSONDepth = 10_000

// measure refuses what would make a node close the socket.
func measure(body any, limit int) (int, error) {
	text, err := json.Marshal(body)
	if len(text) > limit {
		return 0, protocol.Errorf(protocol.TooLarge, "its JSON has %d bytes, with two for each of a []byte, and may have %d", len(text), limit)
	}
	if err != nil {
		return 0, err
	}
	// json.Marshal passes on a RawMessage as it is, and counts its depth alone. A message adds up to two levels.
	if !utf8.Valid(text) {
		return 0, errors.New("its JSON is not UTF-8")
	}
	if len(text) > maxJSONDepth && !json.Valid(slices.Concat([]byte("[["), text, []byte("]]"))) {
		return 0, errors.New("its JSON is nested too deeply")
	}
	return len(text), nil
}

// Close ends a query. Its rows stay in the replica for the node's grace period.
func (c *Core) Close(id uint32) {
	qs := &c.queries
	q := qs.open[id]
	if q == nil {
		return
	}
	delete(qs.open, id)
	delete(qs.byWire, q.ID)
	qs.waiting = slices.DeleteFunc(qs.waiting, func(other uint32) bool { return other == id })
	if i := slices.Index(qs.unsent, id); i >= 0 {
		qs.unsent = slices.Delete(qs.unsent, i, i+1)
	} else if q.alive() {
		qs.closing = append(qs.closing, q.ID)
	}
}

// forHello returns the queries for a hello, and the ids of those that must follow it.
func (qs *queries) forHello() (list []protocol.Query, rest []uint32) {
	room, bytes := protocol.MaxUnanswered, 0
	for _, id := range slices.Sorted(maps.Keys(qs.open)) {
		q := qs.open[id]
		answered := q.result.State == Complete
		switch {
		case !q.alive():
		case room == 0 && !answered, bytes+q.size > protocol.MaxHelloBytes/2: // the other half is for the replica
			rest = append(rest, id)
		default:
			if list, bytes = append(list, q.Query), bytes+q.size; !answered {
				list[len(list)-1].MayLoad = qs.patched || !qs.synced.showsAnyOf(q.Query.Query)
				room--
			}
		}
	}
	return qs.withInherited(list, room, protocol.MaxHelloBytes/2-bytes), rest
}

// room returns how many of the unsent queries may be sent now.
func (qs *queries) room() int {
	if len(qs.unsent) == 0 || len(qs.open) <= protocol.MaxUnanswered {
		return len(qs.unsent)
	}
	room := protocol.MaxUnanswered + len(qs.unsent)
	for _, q := range qs.open {
		if q.alive() && q.result.State != Complete {
			room--
		}
	}
	return min(max(room, 0), len(qs.unsent))
}

func (qs *queries) send() {
	if len(qs.closing) > 0 {
		qs.driver.send(&protocol.Close{IDs: qs.closing})
	}
	var message *protocol.Open
	size, room := 0, qs.room()
	for _, id := range qs.unsent[:room] {
		q := qs.open[id]
		if size += q.size + 1; message == nil || size > maxBodyBytes {
			message, size = new(protocol.Open), q.size
			qs.driver.send(message)
		}
		message.Queries = append(message.Queries, q.Query)
	}
	qs.unsent, qs.closing = qs.unsent[room:], nil
}

func (qs *queries) recompile() {
	qs.misfit = nil
	for _, id := range slices.Sorted(maps.Keys(qs.open)) {
		q := qs.open[id]
		q.stale, q.changed = true, q.changed || q.knows != nil
		qs.convertParams(q)
	}
}

func (qs *queries) complete() (all []*replica.Query) {
	for _, q := range qs.open {
		compiled := q.compiled
		if q.stale || qs.synced.replica.Outdated(compiled) {
			compiled, _ = qs.synced.replica.Compile(q.Query.Query, q.Params, qs.synced.claims)
		}
		if compiled != nil && q.result.State == Complete {
			all = append(all, compiled)
		}
	}
	return all
}

// empty follows the loss of the replica.
func (qs *queries) empty() {
	for _, q := range qs.open {
		q.stale, q.changed, q.result.Rows = true, true, nil
	}
}

// receiveStates takes the states in a patch.
func (qs *queries) receiveStates(p *protocol.Patch) {
	if p.First {
		qs.patched = true
		qs.closeInherited()
		for id, q := range qs.byWire {
			if !slices.ContainsFunc(p.Queries, func(s protocol.QueryState) bool { return s.ID == id }) {
				q.awaitAnswer()
			}
		}
	}
	for _, s := range p.Queries {
		switch q := qs.byWire[s.ID]; {
		case q == nil || !q.alive():
		case s.State == protocol.Complete:
			q.enter(Complete, nil)
			if qs.undeclared == q {
				qs.undeclared, qs.outdated = nil, nil
			}
		case s.State == protocol.Refused:
			qs.receiveRefusal(q, &protocol.Error{Code: s.Code, Message: s.Message})
		default:
			q.awaitAnswer()
		}
	}
}

// receiveRefusal plans the next try, whatever the reason: a migration, a declaration, other claims, fewer rows or another
// node may each cure it. The node itself tries again only what it has refused as protocol.Migrating.
func (qs *queries) receiveRefusal(q *openQuery, reason *protocol.Error) {
	if reason.Code == protocol.Undeclared && qs.undeclared != q {
		qs.undeclared, qs.outdated = q, cmp.Or(qs.outdated, reason)
	}
	if reason.Code == protocol.Overloaded && qs.retryRefused {
		q.enter(Partial, reason)
	} else {
		q.enter(Refused, reason)
	}
	if q.forgotten = reason.Code != protocol.Migrating; !q.forgotten || !qs.retryRefused {
		return
	}
	delay := min(firstRetryDelay<<min(q.retries, 16), maxRetryDelay)
	if reason.Code == protocol.OverBudget {
		delay *= time.Duration(min(overBudgetFactor*(1+len(qs.waiting)), maxOverBudgetFactor))
	}
	delay = qs.driver.between(delay/2, delay) + time.Duration(len(qs.waiting))*retrySpacing
	q.retries, q.retryAt, qs.waiting = q.retries+1, qs.driver.now.Add(delay), append(qs.waiting, q.handle)
}

// retry opens again the waiting queries whose time has come. An id serves one opening only, so each gets a new one.
func (qs *queries) retry() {
	qs.waiting = slices.DeleteFunc(qs.waiting, func(handle uint32) bool {
		q := qs.open[handle]
		if !qs.driver.due(q.retryAt) {
			return false
		}
		qs.reopen(q)
		return true
	})
}

func (qs *queries) reopen(q *openQuery) {
	delete(qs.byWire, q.ID)
	qs.lastID++
	q.ID, q.retryAt, q.forgotten = qs.lastID, time.Time{}, false
	qs.byWire[q.ID], qs.unsent = q, append(qs.unsent, q.handle)
}

// nextRetry is zero if no query waits.
func (qs *queries) nextRetry() (next time.Time) {
	for _, handle := range qs.waiting {
		next = link.Earliest(next, qs.open[handle].retryAt)
	}
	return next
}

func (q *openQuery) enter(state State, reason *protocol.Error) {
	old := q.result.Reason
	sameReason := reason == old || reason != nil && old != nil && *reason == *old
	if q.alive() && (q.result.State != state || !sameReason) {
		q.stale = q.stale || q.result.State == Refused || q.compiled != nil && q.compiled.HasStatements
		q.result.State, q.result.Reason, q.changed = state, reason, true
	}
}

// awaitAnswer leaves a refusal shown while the query is tried again, so that the screen does not flicker.
func (q *openQuery) awaitAnswer() {
	if q.retries == 0 || q.result.Reason == nil {
		q.enter(Partial, nil)
	}
}

// shown is the result as the app gets it.
func (q *openQuery) shown() Result {
	if q.result.State == Complete && q.inDoubt {
		return Result{State: Partial, Rows: q.result.Rows}
	}
	return q.result
}

// alive reports whether the node keeps the query, or is about to be sent it.
func (q *openQuery) alive() bool { return !q.forgotten }

// refreshAnswers runs again the queries that a changed row could concern, and reports those whose result differs.
func (qs *queries) refreshAnswers() {
	uncertain := false
	if qs.synced.replica != nil {
		qs.synced.replica.CompleteQueries = qs.complete
		uncertain = qs.synced.replica.HasUncertainRead()
	}
	for id, q := range qs.open {
		if q.result.State == Refused {
			q.result.Rows = nil
		} else if qs.synced.replica != nil {
			qs.refreshAnswer(q)
			inDoubt := q.compiled != nil && !q.preload && (uncertain || qs.synced.replica.InDoubt(q.compiled, q.result.Rows))
			q.changed, q.inDoubt = q.changed || inDoubt != q.inDoubt, inDoubt
		}
		if q.changed {
			qs.driver.out.Changed, q.changed = append(qs.driver.out.Changed, Change{id, qs.fitted(q, q.shown())}), false
		}
	}
	slices.SortFunc(qs.driver.out.Changed, func(a, b Change) int { return int(a.ID) - int(b.ID) })
	if qs.synced.replica != nil {
		qs.synced.replica.Forget()
	}
}

func (qs *queries) refreshAnswer(q *openQuery) {
	before := q.result.Rows
	if q.stale || qs.synced.replica.Outdated(q.compiled) {
		before = nil
		q.compiled, _ = qs.synced.replica.Compile(q.Query.Query, q.Params, qs.synced.claims)
	} else if q.compiled == nil || q.preload || !qs.synced.replica.Affects(q.compiled) {
		return
	}
	var rows []replica.Row
	if q.compiled != nil && !q.preload {
		q.compiled.Complete = q.result.State == Complete
		rows = qs.synced.replica.Answer(q.compiled, before)
	}
	q.changed = q.changed || !replica.Equal(rows, q.result.Rows)
	q.result.Rows, q.stale = rows, false
}
