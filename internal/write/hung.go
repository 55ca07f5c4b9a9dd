package write

import (
	"context"
	"errors"
	"math/rand/v2"
	"net/http"
	"time"

	"github.com/levada-sync/levada/internal/write/mutator"
)

// sendHung posts a write that has hung before. Such writes take turns at a few places, so that they cannot fill the backend's
// pool. Only the backend knows whether that has more room, so a write is also offered to it while it waits for its turn.
func (b *backend) sendHung(ctx context.Context, p pending, body mutator.Request) (mutator.Answer, time.Duration, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	turn := make(chan error, 1)
	go func() {
		leave, err := b.hanging.take(ctx, p.user(), false)
		if turn <- err; err == nil {
			context.AfterFunc(ctx, leave)
		}
	}()
	offer := body
	offer.Optional = true
	for {
		select {
		case err := <-turn:
			if err != nil {
				return mutator.Answer{}, 0, err
			}
			return b.sendAmong(ctx, b.places, p, body, true)
		case <-time.After(slowestRetry/2 + rand.N(slowestRetry)):
		}
		if b.HeedsOptional() {
			answer, took, err := b.sendAmong(ctx, b.spare, p, offer, false)
			if status, _ := errors.AsType[mutator.StatusError](err); status.Status != http.StatusTooManyRequests {
				return answer, took, err
			}
		}
	}
}
