package write

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"regexp"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"github.com/levada-sync/levada/internal/query"
	"github.com/levada-sync/levada/internal/row"
	"github.com/levada-sync/levada/internal/sys/redact"
	"github.com/levada-sync/levada/internal/write/ledger"
	"github.com/levada-sync/levada/internal/write/sqlgen"
	"github.com/levada-sync/levada/protocol"
)

const (
	backendTimeout  = 30 * time.Second
	backendRequests = 64 // at once, from one node
	// hangingRequests is far below a backend's usual pool of 10 connections, which writes that hang would otherwise fill.
	hangingRequests = 2
	// hedgeAfter is how long a request may go unanswered, with no sign of work in Postgres, before it is sent again.
	hedgeAfter     = 3 * time.Second
	maxAnswerBytes = 1 << 20
)

// backend is the app's server for named mutators. docs/writes.md is its contract.
type backend struct {
	url, secret string
	client      *http.Client
	fresh       *http.Client // opens a new connection for each request
	watchdog    *watchdog
	answered    latestStart  // of the writes that got an outcome; probes do not count
	timeouts    atomic.Int64 // of requests
	hanging     *places      // a place for each write that is tried again after it hung outside Postgres
	*places
}

type mutatorRequest struct {
	Mutator string          `json:"mutator"`
	Args    json.RawMessage `json:"args"`
	Claims  query.Values    `json:"claims"`
	Client  string          `json:"client"`
	ID      uint64          `json:"id"`
	Ticket  string          `json:"ticket"`
	Exact   string          `json:"exact,omitempty"`

	Hints map[string]protocol.Hint `json:"hints,omitempty"`
	hintedTables

	// More has the requests for the client's next writes, each as a JSON text. A backend may go on to those.
	More []string `json:"more"`
}

// hintedTables is what the node itself knows of the tables in a write's hints.
type hintedTables struct {
	// Synced has the columns that are synced, or are missing only for the moment. A backend can then tell a column that is
	// newer than itself from one that is gone.
	Synced map[string][]string    `json:"synced,omitempty"`
	Spare  map[string]spareFields `json:"spare,omitempty"`
}

// describeHinted leaves out a table of which it cannot tell.
func (w *Writer) describeHinted(p pending) hintedTables {
	if len(p.write.Hints) == 0 {
		return hintedTables{}
	}
	policy, err := w.policyFor(p.schema())
	if err != nil {
		return hintedTables{}
	}
	synced, spare := map[string][]string{}, map[string]spareFields{}
	for name, hint := range p.write.Hints {
		t := policy.Schema.Table(name)
		if t == nil || len(hint.Unchanged)+len(hint.Related) == 0 {
			continue
		}
		spare[name] = w.spare.of(policy.Schema)[name]
		for _, c := range t.Columns {
			if c.Name != "" {
				synced[name] = append(synced[name], c.Name)
			}
		}
		for column, absence := range t.Lacks {
			if absence.Passing {
				synced[name] = append(synced[name], column)
			}
		}
	}
	return hintedTables{synced, spare}
}

var sixteenDigits = regexp.MustCompile(`\d{16}`)

// exact repeats the claims and the arguments as a string, if they have a number that a double may not hold. A JavaScript
// framework rounds such a number before the backend's own code sees the request.
func exact(p pending) string {
	fields := map[string]any{"claims": p.claims, "args": p.write.Args}
	if p.write.Bigints {
		fields["bigints"] = true
	}
	text, _ := json.Marshal(fields) // post reports the same error
	if !sixteenDigits.Match(text) {
		return ""
	}
	tokens := json.NewDecoder(bytes.NewReader(text))
	tokens.UseNumber()
	for token, err := tokens.Token(); err == nil; token, err = tokens.Token() {
		if n, ok := token.(json.Number); ok && !strings.ContainsAny(string(n), ".eE") && sixteenDigits.MatchString(string(n)) {
			return string(text)
		}
	}
	return ""
}

type mutatorAnswer struct {
	Outcome string `json:"outcome"`
	Message string `json:"message"`
	// Refused says that the mutator or a constraint has judged the write, and that nothing has merely failed.
	Refused bool `json:"refused,omitempty"`
	// Unknown is set if the reason for a rejection is a row with a column that the backend's schema lacks.
	Unknown *unknownField `json:"unknown,omitempty"`
	// Committed is how many writes the backend has claimed and committed, from the first. A rejection is of the next.
	Committed int `json:"committed,omitempty"`

	took time.Duration
	to   ticket // set if it is kept for later. It says nothing about another history or ledger.
}

// unknownField is a field of a row that the backend's schema lacks.
type unknownField struct {
	Table, Column string
	Known         []string // the columns that the backend has, if it says so
}

// mayBe reports whether the field can stand for a column. An app may call page_count pageCount, but if the backend has that
// column already, then no release would help.
func (f unknownField) mayBe(column string) bool {
	bare := func(name string) string { return strings.ToLower(strings.ReplaceAll(name, "_", "")) }
	return column == f.Column || f.Known != nil && bare(column) == bare(f.Column) && !slices.Contains(f.Known, column)
}

// isSynced reports whether the field can stand for a column that is synced, or is missing only for the moment.
func (f unknownField) isSynced(schema *row.Schema) bool {
	if t := schema.Table(f.Table); t != nil {
		if slices.ContainsFunc(t.Columns, func(c row.Column) bool { return c.Name != "" && f.mayBe(c.Name) }) {
			return true
		}
		for name, absence := range t.Lacks {
			if absence.Passing && f.mayBe(name) {
				return true
			}
		}
	}
	return schema.Lacks[f.Table].Passing
}

// unknownColumn is a backend's rejection of a row that may only be newer than the backend.
type unknownColumn struct {
	unknownField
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
	if u.isSynced(policy.Schema) {
		return outcome{retry: u}
	}
	if err := w.confirm(ctx, p, policy); err != nil {
		return outcome{retry: err}
	}
	return outcome{rejection: u.rejection}
}

func newBackend(url, secret string) *backend {
	newClient := func(keepAlive bool) *http.Client {
		transport := http.DefaultTransport.(*http.Transport).Clone()
		transport.MaxIdleConnsPerHost, transport.DisableKeepAlives = backendRequests, !keepAlive
		transport.DialContext = (&net.Dialer{Timeout: connectTimeout}).DialContext
		// All requests share an HTTP/2 connection, so a silent one must be closed, and not only left unused.
		transport.HTTP2 = &http.HTTP2Config{SendPingTimeout: suspectAfter, PingTimeout: suspectAfter}
		return &http.Client{
			Transport: transport, Timeout: backendTimeout,
			CheckRedirect: func(*http.Request, []*http.Request) error { return http.ErrUseLastResponse },
		}
	}
	return &backend{
		url: url, secret: secret, client: newClient(true), fresh: newClient(false), hanging: newPlaces(hangingRequests),
		places: newPlaces(backendRequests), watchdog: newWatchdog(nil), // which sees nothing, until a Writer gives its own
	}
}

// run reports a write as saved only if the backend says that it has committed a ticket which fits no other database. Any
// other backend that says "done" has used the id, so that the rejection returned here finds it taken; and one that forgot to
// would otherwise run the same write again at every reconnect.
func (b *backend) run(ctx context.Context, t ticket, p pending, hinted hintedTables, patient bool) outcome {
	answer := p.answer
	if answer == nil || answer.to.History != t.History || answer.to.Ledger != t.Ledger {
		got, err := b.send(ctx, p, requestFor(t, p, hinted), patient)
		if err != nil {
			return outcome{retry: err}
		}
		answer = &got
	}
	switch {
	case answer.Outcome != "rejected" && answer.Committed > 0 && t.History != 0 && t.Ledger != 0:
		return outcome{}
	case answer.Outcome != "rejected":
		return outcome{rejection: unclaimed}
	}
	rejection := protocol.Errorf(protocol.Mutator, "%s", answer.Message)
	if answer.Unknown != nil {
		return outcome{retry: unknownColumn{*answer.Unknown, rejection}}
	}
	return outcome{rejection: rejection, mayLackTable: !answer.Refused}
}

func requestFor(t ticket, p pending, hinted hintedTables) mutatorRequest {
	return mutatorRequest{
		Mutator: p.write.Mutator, Args: p.write.Args, Claims: p.claims, Client: t.Client, ID: t.ID, Ticket: t.String(),
		Exact: exact(p), Hints: p.write.Hints, hintedTables: hinted, More: []string{},
	}
}

// mostMoreBytes keeps a request for several writes below the 100 KB that frameworks commonly take.
const mostMoreBytes = 48 << 10

// mutateTogether posts a batch of mutators, each of which has its own transaction. It returns how many were saved, and in
// what time. The answer to the next, if the backend came to one, is left with that write.
func (w *Writer) mutateTogether(ctx context.Context, b *batch) (saved int, worked time.Duration) {
	if b.ticket.History == 0 || b.ticket.Ledger == 0 {
		return 0, 0
	}
	var request mutatorRequest
	bytes := 0
	for i, p := range b.writes {
		t := b.ticket
		t.ID, t.Origin, t.FirstIDs = p.write.ID, ledger.OriginOf(p.write), firstIDs(p.write)
		next := requestFor(t, p, w.describeHinted(p))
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
	answer, err := w.backend.send(ctx, b.writes[0], request, false)
	if err != nil {
		return 0, 0
	}
	saved = max(min(answer.Committed, 1+len(request.More)), 0)
	if answer.Committed, answer.to = 0, b.ticket; saved == 0 || answer.Outcome == "rejected" && saved <= len(request.More) {
		b.writes[saved].answer = &answer
	}
	return saved, answer.took
}

// send posts a request once it has a place, under the watchdog's eyes.
func (b *backend) send(ctx context.Context, p pending, body mutatorRequest, patient bool) (mutatorAnswer, error) {
	if p.earlier.hung {
		leave, err := b.hanging.take(ctx, p.user(), false)
		if err != nil {
			return mutatorAnswer{}, err
		}
		defer leave()
	}
	leave, err := b.places.take(ctx, p.user(), patient)
	if err != nil {
		return mutatorAnswer{}, err
	}
	defer leave()

	r := &request{watched: watched{began: time.Now(), seen: activity{claims: p.earlier.claims}}, client: body.Client}
	r.closely = p.earlier.suspect
	defer register(b.watchdog, b.watchdog.requests, r)()
	if r.closely {
		b.watchdog.rouse()
	}
	answer, err := b.ask(ctx, r, body)
	if err != nil {
		return answer, failedRequest{err, locked(b.watchdog, &r.seen), r.age()}
	}
	b.answered.note(r.began)
	answer.took = r.age()
	return answer, nil
}

var errAnswerTooLong = errors.New("the answer is longer than 1 MiB")

var unclaimed = protocol.Errorf(protocol.Mutator, "the backend answered done, but did not commit levada.claim(ticket)")

// ask posts a write, and hedges against a connection that has gone silent.
//
// HTTP cannot tell such a connection from a slow mutator, but Postgres can: a backend that is at work has claimed the
// write's id. If it has not, the request goes out again on a new connection, and the first answer counts. The ledger
// lets only one of the two take effect.
func (b *backend) ask(ctx context.Context, sent *request, body mutatorRequest) (mutatorAnswer, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	type reply struct {
		answer mutatorAnswer
		err    error
	}
	post := func(client *http.Client) <-chan reply {
		replied := make(chan reply, 1)
		go func() {
			answer, err := b.post(ctx, client, body)
			replied <- reply{answer, err}
		}()
		return replied
	}
	original, hedge := post(b.client), (<-chan reply)(nil)
	for ticks := time.Tick(hedgeAfter); ; {
		select {
		case r := <-original:
			return r.answer, r.err
		case r := <-hedge:
			if hedge = nil; r.err == nil {
				b.client.CloseIdleConnections() // whatever ended the original's has probably ended them all
				return r.answer, nil
			}
		case <-ticks:
			if hedge == nil && !locked(b.watchdog, &sent.claimed) {
				hedge = post(b.fresh)
			}
		}
	}
}

func (b *backend) post(ctx context.Context, client *http.Client, body mutatorRequest) (answer mutatorAnswer, err error) {
	defer func() { err = redact.Error(err) }() // the URL may have a password or a key, and errors are logged
	text, err := json.Marshal(body)
	if err != nil {
		return answer, err
	}
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, b.url, bytes.NewReader(text))
	if err != nil {
		return answer, err
	}
	request.Header.Set("Authorization", "Bearer "+b.secret)
	request.Header.Set("Content-Type", "application/json")
	response, err := client.Do(request)
	if err != nil {
		return answer, err
	}
	defer response.Body.Close()
	if text, err = io.ReadAll(io.LimitReader(response.Body, maxAnswerBytes)); err != nil {
		return answer, err
	}
	if response.StatusCode != http.StatusOK {
		return answer, statusError{
			status: response.StatusCode, text: b.url + " answered " + response.Status,
			inPostgres: response.Header.Get("Levada-Time-In") == "postgres",
		}
	}
	if len(text) == maxAnswerBytes {
		return answer, errAnswerTooLong
	}
	if err = json.Unmarshal(text, &answer); err == nil && answer.Outcome != "done" && answer.Outcome != "rejected" {
		err = fmt.Errorf(`the outcome must be "done" or "rejected", not %q`, answer.Outcome)
	}
	return answer, err
}
