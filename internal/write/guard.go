package write

import (
	"context"
	"encoding/json"
	"errors"
	"maps"
	"net/http"
	"regexp"
	"slices"
	"sync"
	"time"

	"github.com/jackc/pgx/v5/pgconn"

	"github.com/levada-sync/levada/internal/row"
	"github.com/levada-sync/levada/internal/write/mutator"
	"github.com/levada-sync/levada/internal/write/sqlgen"
	"github.com/levada-sync/levada/protocol"
)

// A mutator that acts as its user is sent a sqlgen.Guard. Its backend only runs those statements. It refers the write back
// if it lacks some or one fails, and the node then judges that as it would a row write's attempt, and may send another guard.
const (
	mostStatements = 4096 // in Postgres
	mostReferrals  = 32   // of one attempt, besides those for new shapes
)

// storedStatements has the names of those that the node takes Postgres to have. Any goroutine may use it.
type storedStatements struct {
	mu    sync.Mutex
	names map[string]bool
}

func (s *storedStatements) lacking(texts map[string]string) map[string]string {
	s.mu.Lock()
	defer s.mu.Unlock()
	maps.DeleteFunc(texts, func(name, _ string) bool { return s.names[name] })
	return texts
}

func (s *storedStatements) add(texts map[string]string) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.names == nil || len(s.names) > mostStatements {
		s.names = map[string]bool{}
	}
	for name := range texts {
		s.names[name] = true
	}
}

func (s *storedStatements) forget() {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.names = nil
}

// guardFor returns a guard whose statements Postgres has.
func (w *Writer) guardFor(ctx context.Context, p pending, policy *sqlgen.Policy, shapes []string) (*sqlgen.Guard, error) {
	guard := policy.Guard(shapes, p.claims, p.manner)
	if texts := w.backend.stored.lacking(guard.Texts); len(texts) > 0 {
		list, _ := json.Marshal(texts) // cannot fail
		keep := statement{sql: "SELECT levada.keep_statements($1)", args: [][]byte{list}}
		if r := w.pool.run(ctx, attempt{user: p.user(), statements: []statement{w.history.expectLedger(), keep}}); r.err != nil {
			return nil, r.err
		}
		w.backend.stored.add(texts)
	}
	return guard, nil
}

// usualGuard is the guard of a first attempt.
func (w *Writer) usualGuard(ctx context.Context, p pending, policy *sqlgen.Policy) (*sqlgen.Guard, error) {
	return w.guardFor(ctx, p, policy, w.backend.shapes.Of(p.write.Mutator, time.Now()))
}

// runMutator has the backend run a write. A request that is too large is sent again with less: first without the shapes that
// other writes have needed, and then without the guessed rows. The mutator is then saved, though its rows match none.
func (w *Writer) runMutator(ctx context.Context, t ticket, p pending, schema *row.Schema, patient bool) outcome {
	policy, err := w.policyFor(schema)
	if err != nil {
		return outcome{retry: err}
	}
	if name, found := unstorableTable(p.write, policy.Schema); found {
		return w.confirmed(ctx, p, policy, outcome{rejection: protocol.Errorf(protocol.BadWrite, "no table %+.60q is synced", name)}, true)
	}
	p.manner.Patient = patient
	o := w.converse(ctx, t, p, policy, false)
	if p.answer = nil; tooLarge(o.retry) && len(w.backend.shapes.Of(p.write.Mutator, time.Now())) > 0 {
		o = w.converse(ctx, t, p, policy, true)
	}
	if shorter := *p.write; tooLarge(o.retry) && len(shorter.Guessed) > len("[]") {
		shorter.Guessed = []byte("[]")
		p.write = &shorter
		o = w.converse(ctx, t, p, policy, true)
	}
	if o.retry == errDeclined {
		return w.judgeDeclined(ctx, t, p, patient)
	}
	return o
}

func tooLarge(err error) bool {
	status, _ := errors.AsType[mutator.StatusError](err)
	return status.Status == http.StatusRequestEntityTooLarge
}

// converse posts a write, and again for as long as the backend refers it back. Lean requests have only the shapes that this
// write asks for, deflated if the backend can read that.
func (w *Writer) converse(ctx context.Context, t ticket, p pending, policy *sqlgen.Policy, lean bool) outcome {
	var shapes []string
	if !lean {
		shapes = w.backend.shapes.Of(p.write.Mutator, time.Now())
	}
	tried, lastFailed, deflates, unsynced := newTries(), "", false, []mutator.NamedColumn{}
	for referrals, needs := 0, 0; referrals < mostReferrals+needs; referrals++ {
		guard, err := w.guardFor(ctx, p, policy, shapes)
		if err != nil {
			return outcome{retry: err}
		}
		// A refusal otherwise takes two runs in one request, for which a proxy may not have waited.
		guard.Stepwise, guard.Wears = lastFailed != "" || p.earlier.hung || t.KeepsFailing, p.manner.MayUseStandIn()
		if guard.Wears {
			w.logQuotas.charge(t.Owner, standInBytes)
		}
		if err := w.logQuotas.spend(ctx, t.Owner, 0); err != nil {
			return outcome{retry: err}
		}
		request := requestFor(t, p, w.describeHinted(p), guard)
		if request.Unsynced = unsynced; deflates {
			request.Deflate()
		}
		o := w.backend.run(ctx, t, p, request, p.manner.Patient)
		referral, referred := errors.AsType[*mutator.Referral](o.retry)
		if !referred {
			return o
		}
		switch p.answer, deflates = nil, lean && referral.Inflates; {
		case referral.Failed != nil:
			if failed := "shape " + referral.Failed.Shape; failed != lastFailed { // a mutator need not make its operations in their shapes' order
				lastFailed, p.manner.FailedOp, p.manner.DoubtedOp = failed, 0, 0
			}
			if o, again := w.judgeFailure(ctx, &p, policy, guard, referral.Failed, tried); !again {
				return o
			}
		case referral.Names:
			if err := w.confirmNames(ctx, p, policy); err != nil {
				return outcome{retry: err}
			}
			p.named = true
		case len(referral.Columns) > 0:
			if err := w.confirmUnsynced(ctx, p, policy, referral.Columns); err != nil {
				return outcome{retry: err}
			}
			unsynced = append(unsynced, referral.Columns...)
		case referral.Lost:
			w.backend.stored.forget()
		case slices.Contains(shapes, referral.Needs) && request.Deflated != nil: // another backend, which could not read that
		case needs == mutator.MostShapes:
			return outcome{rejection: protocol.Errorf(protocol.Mutator, "a mutator may make %d kinds of operation as the user", needs)}
		default:
			if refusal := policy.Guard([]string{referral.Needs}, p.claims, p.manner).Refusals[referral.Needs]; refusal != nil {
				return w.confirmed(ctx, p, policy, outcome{rejection: ofShape(referral.Needs, refusal)}, refusal.Code == protocol.BadWrite)
			}
			w.backend.shapes.Add(p.write.Mutator, referral.Needs, time.Now())
			shapes, needs = append(shapes, referral.Needs), needs+1
		}
	}
	return outcome{retry: errors.New("the backend keeps referring the write to the node")}
}

// judgeFailure reports whether the mutator is to run again, in the write's new manner.
func (w *Writer) judgeFailure(
	ctx context.Context, p *pending, policy *sqlgen.Policy, guard *sqlgen.Guard, f *mutator.Failure, tried tries,
) (_ outcome, again bool) {
	statements := slices.Insert(guard.Statements[f.Shape], 0, sqlgen.Statement{}) // in the place of the claim
	if len(f.Verdicts) >= len(statements) {                                       // one past the last is the commit
		return outcome{retry: errors.New("the backend tells of a statement that it was not given")}, false
	}
	r := result{failed: 1}
	for _, verdict := range f.Verdicts {
		r.note(verdict, statements[r.failed].Partial)
	}
	r.err = &pgconn.PgError{
		SeverityUnlocalized: "ERROR", Code: f.Code, Message: f.Message, Routine: f.Routine, Where: f.Where,
		SchemaName: f.Schema, TableName: f.Table, ColumnName: f.Column, ConstraintName: f.Constraint,
	}
	if len(r.trespassed) > 0 || raisedVerdict(r.err) == sqlgen.VerdictRehearsed { // a mutator cannot go on without an insert
		return outcome{rejection: protocol.Errorf(protocol.Forbidden, "a trigger skipped an insert whose key is taken")}, false
	}
	o, misfit, again := w.revise(ctx, p, statements, r, tried)
	if again {
		return o, true
	} else if o.rejection != nil {
		o.rejection = ofShape(f.Shape, o.rejection)
	}
	return w.confirmed(ctx, *p, policy, o, misfit), false
}

var opNumber = regexp.MustCompile(`^op \d+: `)

// ofShape has a rejection name its operation by verb and table, since a number would mean nothing to the app.
func ofShape(shape string, why *protocol.Error) *protocol.Error {
	var s struct{ Verb, Table string }
	message := opNumber.ReplaceAllString(why.Message, "")
	if json.Unmarshal([]byte(shape), &s) == nil {
		message = s.Verb + " " + s.Table + ": " + message
	}
	return protocol.Errorf(why.Code, "%s", message)
}
