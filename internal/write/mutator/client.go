package mutator

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"sync"
	"sync/atomic"
	"time"

	"github.com/levada-sync/levada/internal/sys/redact"
)

const (
	// Timeout is for how long an answer is awaited, from the start of the mutator's latest run.
	Timeout = 30 * time.Second
	// longestWait bounds that for a backend which keeps starting again.
	longestWait = 10 * Timeout
	// HedgeAfter is how long a request may go unanswered, with no sign of work in Postgres, before it is sent again.
	HedgeAfter = 3 * time.Second
	// MaxAnswerBytes is more than any answer may have.
	MaxAnswerBytes = 1 << 20

	dialTimeout = 3 * time.Second
	pingAfter   = 2 * time.Second
)

// ErrAnswerTooLong is the error for an answer of MaxAnswerBytes or more.
var ErrAnswerTooLong = errors.New("the answer is longer than 1 MiB")

// StatusError is an answer of the backend's with a status other than 200.
type StatusError struct {
	Status     int
	text       string
	InPostgres bool // the backend says that the mutator's time went to its statements
}

func (e StatusError) Error() string { return e.text }

// Client posts to one backend.
type Client struct {
	url, secret string
	pooled      *http.Client
	fresh       *http.Client // opens a new connection for each request

	heedsOptional atomic.Bool
	line          line
}

// line follows the order in which a backend answers.
type line struct {
	mu           sync.Mutex
	sent, latest int64     // the numbers of the last request, and of the latest of those that were answered
	moved        time.Time // when any was
}

func (l *line) join() (number int64) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.sent++
	return l.sent
}

func (l *line) answered(number int64) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.latest, l.moved = max(l.latest, number), time.Now()
}

// has reports whether a request seems to be waiting for its turn.
func (l *line) has(number int64) bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.latest < number && time.Since(l.moved) < HedgeAfter
}

// HeedsOptional reports whether the backend has said that it heeds Request.Optional.
func (c *Client) HeedsOptional() bool { return c.heedsOptional.Load() }

// NewClient returns a client that keeps up to so many connections open.
func NewClient(url, secret string, connections int) *Client {
	newClient := func(keepAlive bool) *http.Client {
		transport := http.DefaultTransport.(*http.Transport).Clone()
		transport.MaxIdleConnsPerHost, transport.DisableKeepAlives = connections, !keepAlive
		transport.DialContext = (&net.Dialer{Timeout: dialTimeout}).DialContext
		// All requests share an HTTP/2 connection, so a silent one must be closed, and not only left unused.
		transport.HTTP2 = &http.HTTP2Config{SendPingTimeout: pingAfter, PingTimeout: pingAfter}
		return &http.Client{
			Transport: transport, Timeout: longestWait,
			CheckRedirect: func(*http.Request, []*http.Request) error { return http.ErrUseLastResponse },
		}
	}
	return &Client{url: url, secret: secret, pooled: newClient(true), fresh: newClient(false)}
}

// Claim is what Postgres has shown of a request's write.
type Claim struct {
	Held  bool      // a transaction had it at the latest look
	Rerun time.Time // when it last passed from one transaction to another, if it has
}

// Ask posts a write, and hedges against a connection that has gone silent.
//
// HTTP cannot tell such a connection from a slow mutator, but Postgres can: a backend that is at work has claimed the
// write's id. If it has not, the request goes out again on a new connection, and the first answer counts. The ledger
// lets only one of the two take effect. But a request is only in line while the backend keeps answering those before it, and
// none after it. Sending all of those twice would double the line.
//
// A backend may need several runs to come to a rejection, which only its answer tells of. So each run that Postgres shows gets
// the full time.
func (c *Client) Ask(ctx context.Context, body Request, look func() Claim) (Answer, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	type reply struct {
		answer Answer
		err    error
	}
	post := func(client *http.Client) <-chan reply {
		replied := make(chan reply, 1)
		go func() {
			answer, err := c.post(ctx, client, body)
			replied <- reply{answer, err}
		}()
		return replied
	}
	number := c.line.join()
	original, hedge := post(c.pooled), (<-chan reply)(nil)
	for ticks, late := time.Tick(HedgeAfter), time.After(Timeout); ; {
		select {
		case <-late:
			left := time.Until(look().Rerun.Add(Timeout))
			if left <= 0 {
				return Answer{}, fmt.Errorf("no answer came in %v: %w", Timeout, context.DeadlineExceeded)
			}
			late = time.After(left)
		case r := <-original:
			if r.err == nil {
				c.line.answered(number)
			}
			return r.answer, r.err
		case r := <-hedge:
			if hedge = nil; r.err == nil {
				c.pooled.CloseIdleConnections() // whatever ended the original's has probably ended them all
				return r.answer, nil
			}
		case <-ticks:
			if hedge == nil && !c.line.has(number) && !look().Held {
				hedge = post(c.fresh)
			}
		}
	}
}

// Post posts a request once. The context must bound the wait.
func (c *Client) Post(ctx context.Context, body Request) (Answer, error) {
	return c.post(ctx, c.pooled, body)
}

func (c *Client) post(ctx context.Context, client *http.Client, body Request) (answer Answer, err error) {
	defer func() { err = redact.Error(err) }() // the URL may have a password or a key, and errors are logged
	text, err := json.Marshal(body)
	if err != nil {
		return answer, err
	}
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, c.url, bytes.NewReader(text))
	if err != nil {
		return answer, err
	}
	request.Header.Set("Authorization", "Bearer "+c.secret)
	request.Header.Set("Content-Type", "application/json")
	response, err := client.Do(request)
	if err != nil {
		return answer, err
	}
	defer response.Body.Close()
	if heeds := response.Header.Get("Levada-Heeds") == "optional"; heeds || response.StatusCode == http.StatusOK {
		c.heedsOptional.Store(heeds) // any other answer may be a proxy's
	}
	if text, err = io.ReadAll(io.LimitReader(response.Body, MaxAnswerBytes)); err != nil {
		return answer, err
	}
	if response.StatusCode != http.StatusOK {
		return answer, StatusError{
			Status: response.StatusCode, text: c.url + " answered " + response.Status,
			InPostgres: response.Header.Get("Levada-Time-In") == "postgres",
		}
	}
	if len(text) == MaxAnswerBytes {
		return answer, ErrAnswerTooLong
	}
	if err = json.Unmarshal(text, &answer); err == nil && answer.Outcome != "done" && answer.Outcome != "rejected" {
		err = fmt.Errorf(`the outcome must be "done" or "rejected", not %q`, answer.Outcome)
	}
	return answer, err
}
