package write

import (
	"context"
	"math"
	"slices"
	"time"

	"github.com/levada-sync/levada/internal/write/ledger"
	"github.com/levada-sync/levada/internal/write/sqlgen"
	"github.com/levada-sync/levada/protocol"
)

// A client's waiting writes are first tried together: in one transaction, or at least in one request to the backend.
// That attempt only ever saves. Whatever stops it, the rest go to Writer.settle one by one, which alone rejects or retries.
const (
	firstReach = 8
	mostReach  = 64
	// batchTime is how long a batch should keep its connection and its locks, unless Postgres is slow.
	batchTime = 50 * time.Millisecond

	mostBatchBytes = 128 << 10 // by size, which also bounds the operations, and keeps their ids within one write's limit
)

// batch is some consecutive writes of a client, all of one kind.
type batch struct {
	ticket ticket // for all of them
	writes []pending
	bytes  int
	stuck  bool // it has had a connection to itself, and used up its time to wait for a lock
	plainCalls
}

// newBatch takes the first of the waiting writes, whose ticket is given, and up to reach in all.
func newBatch(t ticket, waiting []pending, reach int) *batch {
	b, first := &batch{ticket: t, bytes: waiting[0].bytes}, waiting[0].write
	for _, p := range waiting[1:min(len(waiting), reach)] {
		alike := isOrdinary(first) && isOrdinary(p.write) && (first.Mutator == "") == (p.write.Mutator == "")
		if !alike || b.bytes+p.bytes > mostBatchBytes || !b.ticket.Add(p.write) {
			break
		}
		b.bytes += p.bytes
	}
	b.writes = slices.Clone(waiting[:1+b.ticket.More])
	return b
}

func isOrdinary(w *protocol.Write) bool {
	return w.ID > 0 && w.ID <= math.MaxInt64 && w.Settled < w.ID && w.Unresolved == nil && (w.Mutator == "" || len(w.Ops) == 0) &&
		protocol.LongNumbers(w.Args) == nil // see withoutForeignIDs
}

// gainsNothing reports whether the batch is a single mutator, or has row operations that need a transaction of their own.
func (b *batch) gainsNothing(policy *sqlgen.Policy) bool {
	if b.writes[0].write.Mutator != "" {
		return len(b.writes) == 1
	}
	return slices.ContainsFunc(b.writes, func(p pending) bool { return !policy.SeemsInert(p.write) })
}

func (b *batch) compilable() []sqlgen.Write {
	writes := make([]sqlgen.Write, len(b.writes))
	for i, p := range b.writes {
		writes[i] = p.of(b.ticket.Client)
	}
	return writes
}

// stride is what a queue has learned from its batches.
type stride struct {
	reach      float64   // how many writes the next may have; at least 1
	aloneUntil time.Time // it may not share a transaction with other clients before then
}

// note keeps a client out of groups after a slow transaction, whether it had company or not. So whoever is slow stays out, and
// is charged for its own time, and whoever only had company that overran spends a small part of its time on that.
func (s *stride) note(took, deadline time.Duration) {
	if took > deadline {
		s.stayAlone(min(heavyFactor*took, aloneTime))
	}
}

// grow follows a write that ran by itself. It is slow, or batches that can never pass would double the work.
func (s *stride) grow() { s.reach = min(1.1*s.reach, mostReach) }

func (s *stride) stayAlone(d time.Duration) {
	if until := time.Now().Add(d); until.After(s.aloneUntil) {
		s.aloneUntil = until
	}
}

// together returns how many of a batch's writes it has saved, from the first.
func (w *Writer) together(ctx context.Context, b *batch, s *stride) (saved int) {
	first := b.writes[0]
	schema := first.schema()
	policy, err := w.policyFor(schema)
	mutates := first.write.Mutator != ""
	if err != nil || !isOrdinary(first.write) || first.hold != nil || b.bytes > mostBatchBytes || mutates && w.backend == nil {
		return 0
	}
	began := time.Now()
	b.ticket = w.renew(b.ticket, first.write, schema)
	atOnce := !mutates || w.mayMutateAtOnce(b, policy, s)
	if b.gainsNothing(policy) && (!mutates || !atOnce) {
		s.grow()
		return 0
	}
	if w.awaitLaunch(ctx, b.ticket, first) != nil || atOnce && w.payForBatch(ctx, b, 1) != nil {
		return 0
	}
	var worked time.Duration
	if !mutates {
		worked = w.saveTogether(ctx, b, policy, s)
	} else if atOnce {
		worked = w.mutateAtOnce(ctx, b, policy, s)
	}
	if worked > 0 {
		saved = len(b.writes)
	} else if b.gainsNothing(policy) {
		s.grow()
		return 0
	} else if mutates && w.payForBatch(ctx, b, len(b.writes)) == nil {
		saved, worked = w.mutateTogether(ctx, b, policy)
	}
	if saved == 0 && w.awaitsPostgres(first) {
		return 0
	} else if saved == 0 {
		s.reach = max(s.reach/4, 1)
		return 0
	}
	s.reach = max(min(2*s.reach, mostReach, float64(saved)*float64(w.sharing.deadline(ctx))/float64(worked)), 1)
	w.succeeded.note(began)
	w.saved.Add(int64(saved))
	return saved
}

// payForBatch first waits for room in the client's row of the ledger. A batch that failed for want of that would have the
// client's next writes go singly, and each of those logs the row again.
func (w *Writer) payForBatch(ctx context.Context, b *batch, commits int) error {
	for first := b.writes[0]; ; {
		err := w.logQuotas.payForRow(ctx, b.ticket, first.user(), commits)
		if err != error(ledger.ErrUnacknowledged) || !first.queue.awaitAck(ctx, &b.ticket) {
			return err
		}
	}
}

// saveTogether saves all of a batch's row operations and returns how long Postgres took, or returns 0. After a commit that
// is in doubt, the ledger tells each write whether it was saved.
func (w *Writer) saveTogether(ctx context.Context, b *batch, policy *sqlgen.Policy, s *stride) time.Duration {
	for _, p := range b.writes {
		if policy.Awaits(p.write.Ops) != nil {
			return 0
		}
	}
	if b.mayShare() && time.Now().After(s.aloneUntil) && w.logQuotas.charge(b.ticket.Owner, 0) <= 0 {
		part, slow := w.sharing.share(member{batch: b, ctx: ctx}, policy, s, w.saveGroup)
		blamed := time.Now().Before(s.aloneUntil)
		if s.note(slow, w.sharing.deadline(ctx)); part > 0 || blamed || w.awaitsPostgres(b.writes[0]) {
			return part
		}
	}
	for range 1 + mostActiveTables {
		if b.gainsNothing(policy) {
			return 0
		}
		statements, rejection := policy.Compile(claimOf(b.ticket), sqlgen.Manner{Hopeful: true}, b.compilable()...)
		if rejection != nil || ctx.Err() != nil {
			break
		}
		r := w.logQuotas.runPaced(ctx, b.ticket, attempt{
			statements: runnable(statements...), schema: policy.Of, user: b.writes[0].user(), hopeful: true,
		})
		if r.err == nil {
			s.note(r.took, w.sharing.deadline(ctx))
			return r.took
		} else if w.awaitsPostgres(b.writes[0]) {
			return 0
		} else if b.stuck = lockedOut(r.err); !noteActive(policy, statements, r) {
			break
		}
	}
	s.stayAlone(aloneTime)
	return 0
}

// mostActiveTables is how many tables one batch may find not to be inert.
const mostActiveTables = 2

// noteActive reports whether an attempt has failed only for a table that it took to be inert, and tells the policy.
func noteActive(policy *sqlgen.Policy, statements []sqlgen.Statement, r result) bool {
	active := raisedVerdict(r.err) == sqlgen.VerdictActive && r.failed < len(statements)
	if active {
		policy.NoteActive(statements[r.failed])
	}
	return active
}
