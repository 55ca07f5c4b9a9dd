//go:build cgo

package bridge

import (
	"context"
	"errors"
	"sync"
)

// tokens passes the host's tokens to the client's calls of Options.Token, of which only the latest counts.
type tokens struct {
	ask func() // has the host asked for one

	mu      sync.Mutex
	waiting chan string // of the latest call, while it waits
	given   string      // while none did
}

var errNoToken = errors.New("the app could not get a token")

func (t *tokens) next(ctx context.Context) (string, error) {
	answer := make(chan string, 1)
	t.mu.Lock()
	if t.waiting != nil {
		close(t.waiting)
	}
	if t.waiting = answer; t.given != "" {
		t.answer(t.given)
	} else {
		t.ask()
	}
	t.mu.Unlock()
	select {
	case token := <-answer:
		if token != "" {
			return token, nil
		}
	case <-ctx.Done():
		t.mu.Lock()
		defer t.mu.Unlock()
		if t.waiting == answer {
			t.waiting = nil
		}
	}
	return "", errNoToken
}

func (t *tokens) answer(token string) {
	t.waiting <- token
	t.waiting, t.given = nil, ""
}

// give takes a token, or "" for a failure. It reports whether the client has to be made to come for it.
func (t *tokens) give(token string) (unasked bool) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.waiting != nil {
		t.answer(token)
		return false
	}
	if token != "" {
		t.given = token
	}
	return token != ""
}
