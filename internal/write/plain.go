package write

import (
	"context"
	"encoding/json"
	"slices"
	"time"

	"github.com/levada-sync/levada/internal/write/ledger"
	"github.com/levada-sync/levada/internal/write/mutator"
	"github.com/levada-sync/levada/internal/write/sqlgen"
)

// A mutator is plain if its backend says so: it uses only the operations of its transaction, on inert tables, and waits for
// nothing else. It cannot tell that a transaction has other writes, so plain mutators share one as row operations do.

// slowGroup is the time beyond which groups of mutators shrink, unless they have waited far longer for their turn. Each
// statement is a round trip, and Postgres may be far away.
const slowGroup = 5 * batchTime

// plainCalls is what a request for one transaction needs of a batch.
type plainCalls struct {
	calls    []string
	sessions []string // as Ticket.Session
}

// mutateAtOnce saves all of a batch's mutators in one transaction and returns how long that took, or returns 0.
func (w *Writer) mutateAtOnce(ctx context.Context, b *batch, policy *sqlgen.Policy, s *stride) time.Duration {
	m := member{batch: b, ctx: ctx}
	for _, p := range b.writes {
		request := mutator.NewRequest(p.write, p.claims, b.ticket.Client, "", w.describeHinted(p))
		request.Origin, request.FirstIDs, request.JWT = ledger.OriginOf(p.write), firstIDs(p.write, nil), string(sqlgen.ClaimsText(p.claims))
		var err error
		if request.Guard, err = w.usualGuard(ctx, p, policy); err != nil {
			return 0
		}
		text, err := json.Marshal(request)
		session, doubt := w.sessionCall(ctx, p, false)
		if m.posted += len(text) + len(session); err != nil || doubt != nil || m.posted > mostMoreBytes || sqlgen.CheckArgs(p.write.Args) != nil {
			return 0
		}
		if b.calls = append(b.calls, string(text)); session != nil && !slices.Contains(b.sessions, string(session)) {
			b.sessions = append(b.sessions, string(session))
		}
	}
	if b.mayShareBackend() {
		part, _ := w.plainSharing.share(m, policy, s, w.mutateGroup)
		return part
	}
	began, alone := time.Now(), &group{policy: policy, first: b, members: []member{m}, close: func() {}}
	if w.mutateGroup(ctx, alone); alone.took == 0 {
		s.stayAlone(min(heavyFactor*time.Since(began), aloneTime))
	}
	return alone.took
}

func (w *Writer) mayMutateAtOnce(b *batch, policy *sqlgen.Policy, s *stride) bool {
	return b.ticket.History != 0 && b.ticket.Ledger != 0 && time.Now().After(s.aloneUntil) && (len(b.writes) > 1 || b.mayShareBackend()) &&
		!slices.ContainsFunc(b.writes, func(p pending) bool {
			return !w.backend.isPlain(p.write.Mutator) || !policy.LocksSession(p.claims)
		})
}

// mutateGroup posts a group of plain mutators, unless that has only one write.
func (w *Writer) mutateGroup(ctx context.Context, g *group) bool {
	first, user := g.first, sharers
	if !first.mayShareBackend() {
		user = first.writes[0].user()
	}
	leave, err := w.backend.places.take(ctx, user, false)
	if err != nil {
		return true
	}
	defer leave()
	g.close()
	waited := time.Since(sinceOf(ctx))
	request, sessions := mutator.Request{Client: first.ticket.Client}, []string{}
	for _, m := range g.members {
		request.Together, sessions = append(request.Together, m.calls...), append(sessions, m.sessions...)
	}
	if len(request.Together) == 1 || g.hasLostMember() {
		return true
	}
	request.Tickets = ledger.Together(g.tickets(), sessions, g.policy.SessionTables())
	answer, took, err := w.backend.post(ctx, shown{}, request)
	if err == nil && answer.Together {
		g.took = took + 1
	}
	g.blame(answer.Culprit)
	return g.took > 0 && took < max(slowGroup, min(waited/2, longestShared))
}

func (b *backend) isPlain(name string) bool {
	_, plain := b.plain.Load(name)
	return plain
}
