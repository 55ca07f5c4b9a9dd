package write

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"time"

	"github.com/levada-sync/levada/internal/query"
	"github.com/levada-sync/levada/internal/redact"
	"github.com/levada-sync/levada/protocol"
)

const (
	backendTimeout  = 30 * time.Second
	backendRequests = 64 // at once, from one node
	maxAnswerBytes  = 1 << 20
)

// backend is the app's server for named mutators. docs/writes.md is its contract.
type backend struct {
	url, secret  string
	client       *http.Client
	all, patient semaphore // as in pool
	users        turns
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
	transport := http.DefaultTransport.(*http.Transport).Clone()
	transport.MaxIdleConnsPerHost = backendRequests
	return &backend{
		url: url, secret: secret,
		all: make(semaphore, backendRequests), patient: make(semaphore, backendRequests/2),
		client: &http.Client{
			Transport: transport, Timeout: backendTimeout,
			CheckRedirect: func(*http.Request, []*http.Request) error { return http.ErrUseLastResponse },
		},
	}
}

// run never reports a write as saved. A backend that says "done" has used the id, so that the rejection returned here
// finds it taken; and one that forgot to would otherwise run the same write again at every reconnect.
func (b *backend) run(ctx context.Context, t ticket, p pending, patient bool) outcome {
	first := b.patient
	if !patient {
		first = b.users.enter(p.user())
		defer b.users.leave(p.user())
	}
	if err := first.acquire(ctx); err != nil {
		return outcome{retry: err}
	}
	defer first.release()
	if err := b.all.acquire(ctx); err != nil {
		return outcome{retry: err}
	}
	defer b.all.release()

	answer, err := b.post(ctx, mutatorRequest{
		Mutator: p.write.Mutator, Args: p.write.Args, Claims: p.claims, Client: t.client, ID: t.id, Ticket: t.String(),
	})
	switch {
	case err != nil:
		return outcome{retry: fmt.Errorf("mutator backend: %w", err)}
	case answer.Outcome == "rejected":
		return outcome{rejection: protocol.Errorf(protocol.Mutator, "%s", answer.Message)}
	case answer.Outcome == "done":
		return outcome{rejection: unclaimed}
	}
	return outcome{retry: fmt.Errorf(`mutator backend: the outcome must be "done" or "rejected", not %q`, answer.Outcome)}
}

var unclaimed = protocol.Errorf(protocol.Mutator, "the backend answered done, but did not commit levada.claim(ticket)")

func (b *backend) post(ctx context.Context, body mutatorRequest) (answer mutatorAnswer, err error) {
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
	response, err := b.client.Do(request)
	if err != nil {
		return answer, err
	}
	defer response.Body.Close()
	if text, err = io.ReadAll(io.LimitReader(response.Body, maxAnswerBytes)); err != nil {
		return answer, err
	}
	if response.StatusCode != http.StatusOK {
		return answer, fmt.Errorf("%s answered %s", b.url, response.Status)
	}
	err = json.Unmarshal(text, &answer)
	return answer, err
}
