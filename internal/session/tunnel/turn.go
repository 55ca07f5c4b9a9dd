package tunnel

import (
	"context"
	"sync/atomic"
)

// turn lets one request at a time use one direction of a tunnel. A later request ends the earlier one, which its client
// has given up, or which a proxy has kept open.
type turn struct {
	held   chan struct{} // has an element while the turn is taken
	latest atomic.Pointer[context.CancelFunc]
}

func newTurn() turn { return turn{held: make(chan struct{}, 1)} }

// run does some work with the turn. If the work's context ends meanwhile, interrupt is called before the turn is passed on.
func (t *turn) run(ctx context.Context, interrupt func(), work func(context.Context) error) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	if earlier := t.latest.Swap(&cancel); earlier != nil {
		(*earlier)()
	}
	defer t.latest.CompareAndSwap(&cancel, nil)
	select {
	case t.held <- struct{}{}:
		defer func() { <-t.held }()
	case <-ctx.Done():
		return ctx.Err()
	}
	interrupted := make(chan struct{})
	stop := context.AfterFunc(ctx, func() {
		interrupt()
		close(interrupted)
	})
	err := work(ctx)
	if !stop() {
		<-interrupted
	}
	return err
}
