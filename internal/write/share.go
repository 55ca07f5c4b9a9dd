package write

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/levada-sync/levada/internal/write/ledger"
	"github.com/levada-sync/levada/internal/write/sqlgen"
)

// Most of what a short write costs Postgres is its transaction. So the short batches of different clients share one.
// A group is whoever has come while its first member waited for its turn. Nobody waits unless another client has only just
// written, and then for longer the slower Postgres is. So a slow commit grows the groups, and not the number of connections.
const (
	// A group that is not full begins so many times as long after the last as a transaction takes, up to longestGathering.
	gatherFactor     = 4
	longestGathering = 100 * time.Millisecond

	mostSharers     = 32
	mostSharedBytes = 4 << 10 // of one batch, by size
	// aloneTime is for how long a client whose batch has failed stays out of groups, since it would fail all their members.
	aloneTime  = 10 * time.Second
	mostReruns = 4 // of a group
	// longestShared bounds how long a group may last, however slow Postgres is.
	longestShared = 2 * time.Second
	// fewSharers is the size below which the connections of groups would do less than all of them do with single writes.
	fewSharers = 4
	// sharers takes the turns of all groups as one user, so they have a few connections however many clients write.
	sharers = "\x00sharers"
)

func (b *batch) mayShare() bool { return b.bytes <= mostSharedBytes && b.ticket.MayShare() }

func (b *batch) mayShareBackend() bool { return b.mayShare() && b.ticket.MayShareBackend() }

// sharing forms the groups of one kind of write. Any goroutine may use it.
type sharing struct {
	mu   sync.Mutex
	open *group // that others can still join, or nil
	cut  int    // from mostSharers, since groups have failed, as they do if they lock the same rows in different orders

	// These pace the groups of row operations.
	lastBegan time.Time
	lastAlone string        // the client that had the last to itself, or ""
	usualTime time.Duration // of those that were saved
	extraTime time.Duration // beyond batchTime, that they need lately whoever their members are
}

type group struct {
	policy  *sqlgen.Policy
	first   *batch
	members []member      // guarded by sharing.mu while the group is open
	posted  int           // by all of them
	cut     int           // as sharing's was when it began to form
	close   func()        // keeps others from joining
	closed  chan struct{} // is closed once no more can join
	done    chan struct{}

	// These are set before done is closed.
	took     time.Duration // if it was saved
	overran  time.Duration // if it gave up at its deadline, the last time
	suspects []*batch      // in whose write it did so, each time; nil for none
	culprit  *batch        // in one of whose writes it has failed, if that is known
	rejected bool          // the culprit would have failed alone too, and did not just wait for a lock or run out of time
	again    bool          // the others may well pass without the culprit, if there is one
	expelled []*batch      // the culprits of its earlier attempts, which are no members any more
}

type member struct {
	*batch
	ctx    context.Context
	posted int // the bytes that it adds to a request to the backend
}

var errUnfit = errors.New("a member's socket has closed, or its write will be rejected")

// share saves a batch in a group, and returns its part of the time that this took. If that is 0 it may not have been saved.
// It also returns how long the group took, if the batch may be to blame for that. The first member calls run, which reports
// whether groups may grow.
func (s *sharing) share(m member, policy *sqlgen.Policy, own *stride, run func(context.Context, *group) bool) (part, slow time.Duration) {
	g, leads := s.join(m, policy)
	if g == nil {
		return 0, 0
	} else if leads {
		s.lead(m.ctx, g, run)
	}
	switch <-g.done; {
	case slices.Contains(g.suspects, m.batch): // its own time will tell
		return 0, 0
	case g.culprit == m.batch || slices.Contains(g.expelled, m.batch):
		own.stayAlone(aloneTime)
		return 0, 0
	case g.took == 0:
		return 0, g.overran
	case len(g.members) == 1:
		return g.took + 1, g.took
	}
	return g.took/time.Duration(len(g.members)) + 1, 0 // it kept its deadline in Postgres, and the rest may be the node's own lateness
}

// lead runs a group, and runs it again without each member in whose write it has failed. If the others went alone, a Postgres
// that is slow, or a few writes that fail, would leave a busy node with more transactions than its connections can take.
func (s *sharing) lead(ctx context.Context, g *group, run func(context.Context, *group) bool) {
	defer close(g.done)
	for runs := 0; ; runs++ {
		passed := run(ctx, g)
		s.learn(g, passed, g.rejected || 0 < g.overran && g.overran <= longestShared)
		if g.close(); !g.rejected && !g.again || len(g.members) == 1 || runs == mostReruns {
			return
		}
		if g.culprit != nil {
			g.members = slices.DeleteFunc(g.members, func(m member) bool { return m.batch == g.culprit })
			g.expelled = append(g.expelled, g.culprit)
		}
		ctx = waitingSince(g.members[0].ctx, sinceOf(ctx))
		g.culprit, g.rejected, g.again, g.overran = nil, false, false, 0
	}
}

// gather waits for company.
func (s *sharing) gather(ctx context.Context, g *group) {
	s.mu.Lock()
	wait := time.Until(s.lastBegan.Add(min(gatherFactor*s.usualTime, longestGathering)))
	waits := wait > 0 && s.lastAlone != g.first.ticket.Client
	s.mu.Unlock()
	if waits {
		select {
		case <-time.After(wait):
		case <-g.closed:
		case <-ctx.Done():
		}
	}
}

// begin closes a group. It puts like writes side by side, since each change of table costs a statement.
func (s *sharing) begin(g *group) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.open == g {
		s.closeOpen()
	}
	slices.SortStableFunc(g.members, func(a, b member) int { return cmp.Compare(a.kind(), b.kind()) })
	if s.lastBegan, s.lastAlone = time.Now(), ""; len(g.members) == 1 {
		s.lastAlone = g.members[0].ticket.Client
	}
}

// kind is the same for batches that begin with the same verb on the same table.
func (b *batch) kind() string {
	for _, op := range b.writes[0].write.Ops {
		return strings.Join([]string{op.Insert, op.Update, op.Upsert, op.Delete}, " ")
	}
	return ""
}

func (s *sharing) noteTime(took time.Duration) {
	const memory = 8
	s.mu.Lock()
	defer s.mu.Unlock()
	s.usualTime += (min(took, longestGathering) - s.usualTime) / memory
	if took < (batchTime+s.extraTime)/4 {
		s.extraTime -= s.extraTime / memory
	}
}

// deadline is how long a transaction may last that others wait for. Those that have waited long gain nothing by its haste.
func (s *sharing) deadline(ctx context.Context) time.Duration {
	s.mu.Lock()
	defer s.mu.Unlock()
	return max(batchTime+s.extraTime, min(time.Since(sinceOf(ctx))/2, longestShared))
}

// noteOverrun follows a group that had some time. One overrun may be a slow member's, and the group runs again without that.
// A second shows that it is Postgres which is slow, so all groups get longer.
func (s *sharing) noteOverrun(g *group, had time.Duration) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if len(g.suspects) > 1 {
		s.extraTime = max(s.extraTime, min(2*had, longestShared)-batchTime)
	}
}

// saveGroup runs a group of row operations.
func (w *Writer) saveGroup(ctx context.Context, g *group) bool {
	var statements []sqlgen.Statement
	var deadline time.Duration
	w.sharing.gather(ctx, g)
	r := w.pool.run(ctx, attempt{user: sharers, hopeful: true, schema: g.policy.Of, admit: func(a *attempt) error {
		w.sharing.begin(g)
		var writes []sqlgen.Write
		for _, m := range g.members {
			writes = append(writes, m.compilable()...)
		}
		how := sqlgen.Manner{Hopeful: true, Shared: true}
		if deadline = cmp.Or(w.config.sharedFor, w.sharing.deadline(ctx)); len(g.members) > 1 {
			how.Deadline = deadline
		}
		statements, _ = g.policy.Compile(opening(ledger.ClaimAll(g.tickets())), how, writes...)
		if a.statements = runnable(statements...); statements == nil || g.hasLostMember() {
			g.blameUnfit(how)
			return errUnfit
		}
		return nil
	}})
	switch {
	case r.err == nil:
		g.took = r.took
		w.sharing.noteTime(r.took)
	case g.rejected:
		return false
	case r.failed < 0 && r.err != errUnfit: // there was no connection, which is nobody's fault
	case timedOut(r.err) && len(g.members) > 1: // the statement that ran out of time is only the likeliest to be the slow one
		if g.overran, g.again = max(r.took, deadline+1), true; r.failed < len(statements) {
			g.blame(statements[r.failed].Write)
		}
		g.suspects = append(g.suspects, g.culprit)
		w.sharing.noteOverrun(g, deadline)
		return false
	case noteActive(g.policy, statements, r):
	case len(statements) > r.failed && r.failed > 0 && statements[r.failed].Write > 0:
		g.blame(statements[r.failed].Write)
		g.rejected, g.again = !lockedOut(r.err), true
		return false
	default:
		if g.close(); len(g.members) == 1 {
			g.blame(1)
		}
		g.again = lockedOut(r.err)
		return false
	}
	return true
}

// hasLostMember reports whether a socket has closed. That may be for a restore, which its writes must not outlive.
func (g *group) hasLostMember() bool {
	return slices.ContainsFunc(g.members, func(m member) bool { return m.ctx.Err() != nil })
}

func (g *group) tickets() (tickets []ticket) {
	for _, m := range g.members {
		tickets = append(tickets, m.ticket)
	}
	return tickets
}

// blame takes the place of a write among all of the group's, from 1.
func (g *group) blame(write int) {
	for _, m := range g.members {
		if 0 < write && write <= len(m.writes) {
			g.culprit = m.batch
		}
		write -= len(m.writes)
	}
}

// blameUnfit looks for a member whose socket has closed, or whose writes cannot be compiled.
func (g *group) blameUnfit(how sqlgen.Manner) {
	for _, m := range g.members {
		if statements, _ := g.policy.Compile(claimOf(m.ticket), how, m.compilable()...); statements == nil || m.ctx.Err() != nil {
			g.culprit, g.rejected = m.batch, true
		}
	}
}

// join returns no group while groups are small and the open one is full. The few connections of groups would not do then.
func (s *sharing) join(m member, policy *sqlgen.Policy) (g *group, leads bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	g = s.open
	full := g != nil && (len(g.members) >= mostSharers-s.cut || g.posted+m.posted > mostMoreBytes)
	if full && mostSharers-s.cut < fewSharers {
		return nil, false
	} else if leads = g == nil || full || g.policy != policy || !g.first.ticket.SamePlace(m.ticket); leads {
		s.closeOpen()
		g = &group{policy: policy, first: m.batch, cut: s.cut, closed: make(chan struct{}), done: make(chan struct{})}
		g.close = func() { s.close(g) }
	}
	s.open, g.members, g.posted = g, append(g.members, m), g.posted+m.posted
	return g, leads
}

func (s *sharing) close(g *group) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.open == g {
		s.closeOpen()
	}
}

// closeOpen needs mu.
func (s *sharing) closeOpen() {
	if s.open != nil {
		close(s.open.closed)
		s.open = nil
	}
}

// forget follows an outage, after which all the groups of the backlog are formed before any can be learned from.
func (s *sharing) forget() {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.cut = 0
}

// learn halves the groups after a failure that their size may have caused. Single members' only keep them so small that half pass.
// Several groups often fail for one cause, such as a lock of a stalled process. So each halves only the size that it was formed under.
func (s *sharing) learn(g *group, passed, byMember bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	switch {
	case passed:
		s.cut = max(s.cut-1, 0)
	case byMember:
		s.cut = min(s.cut+1, mostSharers-1)
	default:
		s.cut = max(s.cut, g.cut+(mostSharers-g.cut)/2)
	}
}
