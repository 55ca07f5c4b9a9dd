package write

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"github.com/levada-sync/levada/internal/write/ledger"
	"github.com/levada-sync/levada/internal/write/mutator"
	"github.com/levada-sync/levada/internal/write/sqlgen"
	"github.com/levada-sync/levada/protocol"
)

const (
	backendRequests = 64 // at once, from one node
	// hangingRequests is far below a backend's usual pool of 10 connections, which writes that hang would otherwise fill.
	hangingRequests = 2
	// backendGroups is below that too. A group waits for Postgres half of its time, so fewer leave the backend idle.
	backendGroups = 8
)

// backend is the app's server for named mutators. docs/writes.md is its contract.
type backend struct {
	*mutator.Client
	watchdog *watchdog
	quotas   *logQuotas
	answered latestStart  // of the writes that got an outcome; probes do not count
	timeouts atomic.Int64 // of requests
	hanging  *places      // a place for each write that is tried again after it hung outside Postgres
	spare    *places      // for those of them that are offered to the backend out of turn
	*places
	plain sync.Map // has the name of each mutator that the backend has last called so

	shapes mutator.Shapes
	stored storedStatements
}

// unknownColumn is a backend's rejection of a row that may only be newer than the backend.
type unknownColumn struct {
	mutator.UnknownField
	rejection *protocol.Error
}

func (u unknownColumn) Error() string {
	return fmt.Sprintf(`the mutator backend's schema lacks column %q of table %q: run "levada generate", and release the backend`,
		u.Column, u.Table)
}

// judgeUnknown makes a write wait for the backend's next release if the column is synced, since the client then had it from
// a node. Any other column is the write's own mistake, and no release would know it.
func (w *Writer) judgeUnknown(ctx context.Context, p pending, u unknownColumn) outcome {
	policy, err := w.policyFor(p.schema())
	if err != nil {
		return outcome{retry: err}
	}
	if u.IsSynced(policy.Schema) {
		return outcome{retry: u}
	}
	if err := w.history.confirm(ctx, p, policy); err != nil {
		return outcome{retry: err}
	}
	return outcome{rejection: u.rejection}
}

// confirmUnsynced returns nil if a write may do without some columns that its backend lacks, and otherwise why it must wait.
func (w *Writer) confirmUnsynced(ctx context.Context, p pending, policy *sqlgen.Policy, columns []mutator.NamedColumn) error {
	for _, c := range columns {
		if field := (mutator.UnknownField{Table: c.Table, Column: c.Column}); field.IsSynced(policy.Schema) {
			return errors.New(unknownColumn{UnknownField: field}.Error())
		}
	}
	return w.history.confirm(ctx, p, policy)
}

func newBackend(url, secret string) *backend {
	b := &backend{
		Client: mutator.NewClient(url, secret, backendRequests), hanging: newPlaces(hangingRequests), spare: newPlaces(backendRequests),
		places: newPlaces(backendRequests), watchdog: newWatchdog(nil), // which sees nothing, until a Writer gives its own
	}
	b.groups, b.quotas = backendGroups, new(logQuotas)
	return b
}

// keptAnswer is what a backend has said of a write that it ran behind others. It says nothing about another history or ledger.
type keptAnswer struct {
	mutator.Answer
	to ticket
}

// describeHinted leaves out the tables of a write's hints if the node cannot tell of them.
func (w *Writer) describeHinted(p pending) mutator.Tables {
	policy, err := w.policyFor(p.schema())
	var tables mutator.Tables
	if len(p.write.Hints)+len(p.write.Guessed) > 0 && err == nil {
		tables = w.describer.Describe(policy.Schema, p.write)
	}
	tables.Unsure = len(p.write.Guessed) > len("[]") && !p.named
	return tables
}

// confirmNames returns nil if the policy has the present name of each table in which a write has guessed rows. Until then the
// backend could not match those rows, and the writes that use their temporary ids would be rejected.
func (w *Writer) confirmNames(ctx context.Context, p pending, policy *sqlgen.Policy) error {
	for _, guessed := range protocol.GuessedRows(p.write.Guessed) {
		if absence := policy.Schema.Lacks[guessed.Table]; absence.Passing && policy.Schema.TableCalled(guessed.Table) == nil {
			return absence.Explain(fmt.Errorf("no table %q is synced", guessed.Table))
		}
	}
	return w.history.confirm(ctx, p, policy)
}

// run reports a write as saved only if the backend says that it has committed a ticket which fits no other database. Any
// other backend that says "done" has used the id, so that the rejection returned here finds it taken; and one that forgot to
// would otherwise run the same write again at every reconnect.
func (b *backend) run(ctx context.Context, t ticket, p pending, request mutator.Request, patient bool) outcome {
	var answer mutator.Answer
	var err error
	if kept := p.answer; kept != nil && kept.to.SamePlace(t) {
		answer = kept.Answer
	} else if answer, _, err = b.send(ctx, p, request, patient); err != nil {
		return outcome{retry: err}
	}
	switch {
	case answer.Outcome != "rejected" && answer.Committed > 0 && t.History != 0 && t.Ledger != 0:
		return outcome{}
	case answer.Outcome != "rejected" && answer.Declined:
		return outcome{retry: errDeclined}
	case answer.Outcome != "rejected":
		return outcome{rejection: unclaimed}
	case answer.Referral != nil:
		return outcome{retry: answer.Referral}
	case answer.Unfit:
		return outcome{rejection: protocol.Errorf(protocol.BadWrite, "%s", answer.Message)}
	}
	rejection := protocol.Errorf(protocol.Mutator, "%s", answer.Message)
	if answer.Unknown != nil {
		return outcome{retry: unknownColumn{*answer.Unknown, rejection}}
	}
	return outcome{rejection: rejection, mayLackTable: !answer.Refused}
}

func requestFor(t ticket, p pending, hinted mutator.Tables, guard *sqlgen.Guard) mutator.Request {
	t.Claims, t.FirstIDs = sqlgen.ClaimsText(p.claims), firstIDs(p.write, hinted.Called)
	request := mutator.NewRequest(p.write, p.claims, t.Client, t.String(), hinted)
	request.Guard = guard
	return request
}

// mostMoreBytes keeps a request for several writes below the 100 KB that frameworks commonly take.
const mostMoreBytes = 48 << 10

// mutateTogether posts a batch of mutators, each of which has its own transaction. It returns how many were saved, and in
// what time. The answer to the next, if the backend came to one, is left with that write.
func (w *Writer) mutateTogether(ctx context.Context, b *batch, policy *sqlgen.Policy) (saved int, worked time.Duration) {
	if b.ticket.History == 0 || b.ticket.Ledger == 0 || w.logQuotas.spend(ctx, b.ticket.Owner, 0) != nil {
		return 0, 0
	}
	var request mutator.Request
	bytes := 0
	for i, p := range b.writes {
		t := b.ticket
		t.ID, t.Origin = p.write.ID, ledger.OriginOf(p.write)
		t.LaunchBefore, t.Premise = p.launchBefore, p.premise
		t.Premise.Safe = w.config.SafeWrites.covers(p.write)
		var err error
		if t.Session, err = w.sessionCall(ctx, p, false); err != nil {
			break
		}
		guard, err := w.usualGuard(ctx, p, policy)
		if err != nil {
			break
		}
		next := requestFor(t, p, w.describeHinted(p), guard)
		text, err := json.Marshal(next)
		if bytes += len(text); err != nil || bytes > mostMoreBytes || sqlgen.CheckArgs(p.write.Args) != nil {
			break
		} else if i == 0 {
			request = next
		} else {
			request.More = append(request.More, string(text))
		}
	}
	if len(request.More) == 0 {
		return 0, 0
	}
	answer, took, err := w.backend.send(ctx, b.writes[0], request, false)
	if err != nil {
		return 0, 0
	}
	saved = max(min(answer.Committed, 1+len(request.More)), 0)
	if answer.Committed = 0; answer.Referral == nil && (saved == 0 || answer.Outcome == "rejected" && saved <= len(request.More)) {
		b.writes[saved].answer = &keptAnswer{answer, b.ticket}
	}
	return saved, took
}

// send posts a request once it has a place.
func (b *backend) send(
	ctx context.Context, p pending, body mutator.Request, patient bool,
) (answer mutator.Answer, took time.Duration, err error) {
	if p.earlier.hung {
		return b.sendHung(ctx, p, body)
	}
	return b.sendAmong(ctx, b.places, p, body, patient)
}

func (b *backend) sendAmong(
	ctx context.Context, among *places, p pending, body mutator.Request, patient bool,
) (answer mutator.Answer, took time.Duration, err error) {
	leave, err := among.take(ctx, p.user(), patient)
	if err != nil {
		return answer, 0, err
	}
	defer leave()
	answer, took, err = b.post(ctx, p.earlier, body)
	if b.quotas.chargeRows(p.owner, answer.Written, answer.Committed); answer.Plain {
		b.plain.Store(body.Mutator, true)
	} else {
		b.plain.Delete(body.Mutator)
	}
	return answer, took, err
}

// post posts a request under the watchdog's eyes.
func (b *backend) post(ctx context.Context, earlier shown, body mutator.Request) (answer mutator.Answer, took time.Duration, err error) {
	r := &request{watched: watched{began: time.Now(), seen: activity{claims: earlier.claims}}, client: body.Client}
	r.closely = earlier.suspect
	defer register(b.watchdog, b.watchdog.requests, r)()
	if r.closely {
		b.watchdog.rouse()
	}
	answer, err = b.Ask(ctx, body, func() mutator.Claim { return locked(b.watchdog, &r.claim) })
	if err != nil {
		return answer, 0, failedRequest{err, locked(b.watchdog, &r.seen), r.age()}
	}
	b.answered.note(r.began)
	return answer, r.age(), nil
}

var errDeclined = errors.New("the ledger declined the backend's claim, for a reason that has passed")

// judgeDeclined asks the ledger why it has declined a backend's claim. The mutator has not run, so it has no verdict.
func (w *Writer) judgeDeclined(ctx context.Context, t ticket, p pending, patient bool) outcome {
	r := w.pool.run(ctx, attempt{patient: patient, user: p.user(), history: t.History, statements: []statement{ofLedger(t.Rehearse())}})
	if raisedVerdict(r.err) == ledger.VerdictClaimable {
		return outcome{retry: errDeclined}
	}
	return judge(nil, r)
}

var unclaimed = protocol.Errorf(protocol.Mutator, "the backend answered done, but did not commit levada.claim(ticket)")
