package write

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"net"
	"net/http"
	"sync/atomic"
	"time"

	"github.com/levada-sync/levada/internal/query"
	"github.com/levada-sync/levada/internal/redact"
	"github.com/levada-sync/levada/protocol"
)

const (
	backendTimeout  = 30 * time.Second
	backendRequests = 64 // at once, from one node
	// hedgeAfter is how long a request may go unanswered, with no sign of work in Postgres, before it is sent again.
	hedgeAfter     = 3 * time.Second
	maxAnswerBytes = 1 << 20
)

// backend is the app's server for named mutators. docs/writes.md is its contract.
type backend struct {
	url, secret string
	client      *http.Client
	fresh       *http.Client                       // opens a new connection for each request
	claimed     func(context.Context, ticket) bool // whether some transaction is running a write of that client
	answered    atomic.Int64                       // writes that got an outcome; probes do not count
	*places
}

type mutatorRequest struct {
	Mutator string          `json:"mutator"`
	Args    json.RawMessage `json:"args"`
	Claims  query.Values    `json:"claims"`
	Client  string          `json:"client"`
	ID      uint64          `json:"id"`
	Ticket  string          `json:"ticket"`
}

type mutatorAnswer struct {
	Outcome string `json:"outcome"`
	Message string `json:"message"`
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
		url: url, secret: secret, client: newClient(true), fresh: newClient(false),
		places:  newPlaces(backendRequests),
		claimed: func(context.Context, ticket) bool { return false },
	}
}

// run never reports a write as saved. A backend that says "done" has used the id, so that the rejection returned here
// finds it taken; and one that forgot to would otherwise run the same write again at every reconnect.
func (b *backend) run(ctx context.Context, t ticket, p pending, patient bool) outcome {
	leave, err := b.places.take(ctx, p.user(), patient)
	if err != nil {
		return outcome{retry: err}
	}
	defer leave()

	answer, err := b.ask(ctx, t, mutatorRequest{
		Mutator: p.write.Mutator, Args: p.write.Args, Claims: p.claims, Client: t.client, ID: t.id, Ticket: t.String(),
	})
	switch {
	case err != nil:
		return outcome{retry: fmt.Errorf("mutator backend: %w", err)}
	case answer.Outcome == "rejected":
		b.answered.Add(1)
		return outcome{rejection: protocol.Errorf(protocol.Mutator, "%s", answer.Message)}
	case answer.Outcome == "done":
		b.answered.Add(1)
		return outcome{rejection: unclaimed}
	}
	return outcome{retry: fmt.Errorf(`mutator backend: the outcome must be "done" or "rejected", not %q`, answer.Outcome)}
}

var unclaimed = protocol.Errorf(protocol.Mutator, "the backend answered done, but did not commit levada.claim(ticket)")

// ask posts a write, and hedges against a connection that has gone silent.
//
// HTTP cannot tell such a connection from a slow mutator, but Postgres can: a backend that is at work has claimed the
// write's id. If it has not, the request goes out again on a new connection, and the first answer counts. The ledger
// lets only one of the two take effect.
func (b *backend) ask(ctx context.Context, t ticket, body mutatorRequest) (mutatorAnswer, error) {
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
			if hedge == nil && !b.claimed(ctx, t) {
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
		return answer, statusError{response.StatusCode, b.url + " answered " + response.Status}
	}
	err = json.Unmarshal(text, &answer)
	return answer, err
}
