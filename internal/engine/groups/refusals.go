package groups

import (
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"time"

	"github.com/levada-sync/levada/internal/engine/sched"
	"github.com/levada-sync/levada/internal/ivm"
	"github.com/levada-sync/levada/internal/query"
	"github.com/levada-sync/levada/internal/query/declare"
	"github.com/levada-sync/levada/internal/row"
	"github.com/levada-sync/levada/internal/row/zone"
	"github.com/levada-sync/levada/protocol"
)

// errOverloaded is wrapped by the refusals that say nothing against the query itself. Clients try those again.
var errOverloaded = errors.New("the node is overloaded")

var errNoMemory = fmt.Errorf("%w: its queries hold more memory than budget.node_mib allows, and this user's hold the most; "+
	"raise that setting or add a node", errOverloaded)

var errUserMemory = fmt.Errorf("%w: this user's queries take over four times budget.user_mib of its memory, with those "+
	"that have no answer yet; open fewer at once, or raise budget.user_mib", errOverloaded)

var errWithheldMemory = fmt.Errorf("%w: this user's queries that have no answer yet need several times budget.user_mib; "+
	"open fewer at once, or raise budget.user_mib", errOverloaded)

func tooManyQueries(most int) error {
	return fmt.Errorf("%w: a client may have %d queries open; close some, or raise budget.queries", ivm.ErrOverBudget, most)
}

func queriesWeighTooMuch(limit int) error {
	return fmt.Errorf("%w: this user's open queries, apart from their rows, take over %d bytes; close some, "+
		"or raise budget.user_mib, of which that is a sixteenth", ivm.ErrOverBudget, limit)
}

func userHasTooMuch(limit int) error {
	return fmt.Errorf("%w: this user's open queries together need over %d bytes, with those that have no answer yet; "+
		"close some, give them smaller limits, or raise budget.user_mib", ivm.ErrOverBudget, limit)
}

// deadline returns when a query that has waited since some time is refused. For a user who keeps to its share, the wait
// counts only from when the node was last full. That user's tasks have their turn, and a refusal would only have them done again.
func (u *user) deadline(h *Hub, since time.Duration) time.Duration {
	wait, full := h.config.Limits.Wait, h.waits.FullAt()
	if lately := full - wait/2; !u.HadDebt(lately) && !u.upkeep.HadDebt(lately) {
		since = max(since, full)
	}
	return since + wait
}

func (g *Group) waitedTooLong() error {
	h := g.hub
	reason := "the node has had more work than its cores can do; add cores or a node"
	if h.queue.Late() < time.Second {
		reason = "this user's queries take more work than the node has had to spare; levada explain shows what a query costs"
	}
	return fmt.Errorf("%w: the query has waited for %v, because %s", errOverloaded, h.config.Limits.Wait, reason)
}

// refuse tells the client that a query is refused.
func (g *Group) refuse(id uint32, err error) {
	if g.state == rehearsing {
		g.enqueue(sched.Background)
		return
	}
	state := protocol.QueryState{ID: id, State: protocol.Refused, Code: protocol.BadQuery, Message: err.Error()}
	var crash *sched.Panic
	switch {
	case errors.Is(err, errOverloaded), errors.Is(err, ivm.ErrFull), errors.As(err, new(*zone.Pending)):
		state.Code = protocol.Overloaded
	case errors.Is(err, ivm.ErrOverBudget), errors.Is(err, query.ErrShape):
		state.Code = protocol.OverBudget
	case errors.Is(err, declare.ErrUndeclared):
		state.Code = protocol.Undeclared
	case errors.Is(err, row.ErrMigrating):
		state.Code = protocol.Migrating
	case errors.As(err, &crash):
		slog.Error("a query could not be run, which is a bug; it is refused", "panic", crash.Cause, "stack", string(crash.Stack))
		state.Code, state.Message = protocol.Internal, "the node failed to run this query"
	}
	g.hub.refusals.add(state)
	g.hub.Stats.countRefusal(state.Code)
	g.patcher.addEnding(state, g.hub.now())
}

// refusals keeps the latest reasons for the operator, since otherwise only the client learns them.
type refusals []protocol.QueryState

func (r *refusals) add(state protocol.QueryState) {
	const kept = 8
	others := slices.DeleteFunc(*r, func(s protocol.QueryState) bool { return s.Message == state.Message })
	*r = append(others[max(0, len(others)+1-kept):], state)
}

// Refusals returns the latest refusals that differ in their reasons, the newest last.
func (h *Hub) Refusals() []protocol.QueryState { return slices.Clone(h.refusals) }
