package gateway

import (
	"context"
	"errors"
	"io"
	"slices"
	"sync"
	"time"

	"github.com/levada-sync/levada/protocol"
)

// Bodies reads and decodes the bodies of HTTP requests within the bounds that a socket's messages have. It has a budget
// and turns of its own, since what it passes on is charged again as a message. The zero value is ready, for any
// goroutine.
type Bodies struct {
	bytes Budget
	once  sync.Once
	turns [3]chan struct{} // by the length of the body; each has an element while it is taken
}

// Sender is one user's part in some Bodies. The zero value is ready, for any goroutine.
type Sender struct {
	Budget
	once sync.Once
	turn chan struct{} // has an element while one of its bodies is decoded, or is next
}

// ErrLongBody says that a body is over its limit.
var ErrLongBody = errors.New("the body is too long")

// Read takes memory as the bytes come, and counts it against the user's budget, if there is a user, until release is
// called. Its error is ErrLongBody, a *protocol.Error if there is no memory, or the body's own.
func (b *Bodies) Read(body io.Reader, limit int, user *Budget) (text []byte, release func(), err error) {
	const leastBytes = 512
	taken := share{budget: &b.bytes, user: user}
	for err == nil && len(text) <= limit {
		n := min(limit+1-len(text), max(len(text), leastBytes), mostAtOnce)
		if !taken.grow(n) {
			taken.release()
			// A sender that is cut off while it writes may never read why.
			_, _ = io.CopyN(io.Discard, body, int64(limit-len(text)))
			return nil, nil, errNoMemory()
		}
		text = slices.Grow(text, n)
		for end := len(text) + n; len(text) < end && err == nil; text = text[:len(text)+n] {
			n, err = body.Read(text[len(text):end])
		}
	}
	if len(text) > limit {
		err = ErrLongBody
	}
	if err != io.EOF {
		taken.release()
		return nil, nil, err
	}
	return text, taken.handOver(), nil
}

// Decode runs some work on a body. Decoded JSON can be many times its text, so what the work keeps must be in
// proportion to the text, and large bodies take turns. A body waits only for those of about its length, and for one of
// each other user's. If it had a turn, it returns how long that took.
func (b *Bodies) Decode(ctx context.Context, text []byte, user *Sender, work func() error) (
	took time.Duration, err error,
) {
	if len(text) <= messageUnit {
		return 0, work()
	}
	b.once.Do(func() {
		for i := range b.turns {
			b.turns[i] = make(chan struct{}, 1)
		}
	})
	user.once.Do(func() { user.turn = make(chan struct{}, 1) })
	class := 0
	for most := 8 * messageUnit; len(text) > most && class < len(b.turns)-1; most *= 8 {
		class++
	}
	for _, turn := range []chan struct{}{user.turn, b.turns[class]} {
		select {
		case turn <- struct{}{}:
			defer func() { <-turn }()
		case <-ctx.Done():
			return 0, context.Cause(ctx)
		}
	}
	began := time.Now()
	err = work()
	return time.Since(began), err
}

// CountOps refuses the JSON of a write that has too many operations, and keeps nothing of it.
func CountOps(text []byte) error {
	var head struct{ Ops protocol.Count }
	if len(text) <= messageUnit {
		return nil
	} else if err := protocol.Decode(text, &head); err != nil {
		return err
	} else if head.Ops > maxOps {
		return errTooManyOps
	}
	return nil
}
