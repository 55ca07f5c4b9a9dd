package write

import (
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"github.com/levada-sync/levada/internal/write/ledger"
	"github.com/levada-sync/levada/internal/write/sqlgen"
)

// Most of what a short write costs Postgres is its transaction. So the short batches of different clients share one, if
// their tables are inert. Nobody waits for company: a group is whoever has come while its first member waited for a place.
const (
	mostSharers     = 32
	mostSharedBytes = 4 << 10 // of one batch, by size
	// aloneTime is for how long a client whose batch has failed stays out of groups, since it would fail all their members.
	aloneTime = 10 * time.Second
	// sharers takes the turns of all groups as one user, so they have a few connections however many clients write.
	sharers = "\x00sharers"
)

func (b *batch) mayShare() bool { return b.bytes <= mostSharedBytes && b.ticket.MayShare() }

// sharing forms the groups. Any goroutine may use it.
type sharing struct {
	mu   sync.Mutex
	open *group // that others can still join, or nil
	cut  int    // from mostSharers, since groups have failed, as they do if they lock the same rows in different orders
}

type group struct {
	policy  *sqlgen.Policy
	ledger  uint32
	members []member // guarded by sharing.mu while the group is open
	done    chan struct{}
	took    time.Duration // set before done is closed, if it was saved
}

type member struct {
	*batch
	ctx context.Context
}

var errUnfit = errors.New("a member's socket has closed, or its write will be rejected")

// share saves a batch in a group, and returns how long that took. If that is 0 it may not have been saved.
func (w *Writer) share(ctx context.Context, b *batch, policy *sqlgen.Policy) (took time.Duration, members int) {
	g, leads := w.sharing.join(member{b, ctx}, policy)
	if g == nil {
		return 0, 0
	} else if leads {
		var statements []sqlgen.Statement
		r := w.pool.run(ctx, attempt{user: sharers, hopeful: true, schema: policy.Of, admit: func(a *attempt) (err error) {
			w.sharing.close(g)
			statements, err = g.compile()
			a.statements = runnable(statements...)
			return err
		}})
		w.sharing.close(g)
		if r.err == nil {
			g.took = r.took
		}
		w.sharing.learn(r.err == nil || noteActive(policy, statements, r))
		close(g.done)
	}
	<-g.done
	return g.took, len(g.members)
}

// compile fails for a member whose socket has closed, since that may be for a restore which its writes must not outlive.
func (g *group) compile() ([]sqlgen.Statement, error) {
	var tickets []ticket
	var writes []sqlgen.Write
	for _, m := range g.members {
		tickets, writes = append(tickets, m.ticket), append(writes, m.compilable()...)
	}
	statements, rejection := g.policy.Compile(opening(ledger.ClaimAll(tickets)), sqlgen.Manner{Hopeful: true, Shared: true}, writes...)
	if rejection != nil || slices.ContainsFunc(g.members, func(m member) bool { return m.ctx.Err() != nil }) {
		return nil, errUnfit
	}
	return statements, nil
}

// join returns no group while groups are small and the open one is full. The few connections of groups would not do then.
func (s *sharing) join(m member, policy *sqlgen.Policy) (g *group, leads bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	g = s.open
	full := g != nil && len(g.members) >= mostSharers-s.cut
	if full && s.cut > mostSharers/2 {
		return nil, false
	} else if leads = g == nil || full || g.policy != policy || g.ledger != m.ticket.Ledger; leads {
		g = &group{policy: policy, ledger: m.ticket.Ledger, done: make(chan struct{})}
	}
	s.open, g.members = g, append(g.members, m)
	return g, leads
}

func (s *sharing) close(g *group) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.open == g {
		s.open = nil
	}
}

func (s *sharing) learn(passed bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if passed {
		s.cut = max(s.cut-1, 0)
	} else {
		s.cut += (mostSharers - s.cut) / 2
	}
}
