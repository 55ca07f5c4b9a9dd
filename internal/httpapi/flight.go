package httpapi

import (
	"context"
	"net/http"
	"slices"
	"sync/atomic"
	"time"
)

// A write is its key, and not its request. It runs on when its caller leaves, so that it can come to an outcome that
// takes longer than a request may wait, such as being given up, and so that its client can be used again. A repeat
// waits for it.

// unattendedTime is how long a write runs with no request waiting for it, unless another needs its place.
const unattendedTime = time.Minute

// caller is what a write keeps of its request.
type caller struct {
	from           *http.Request // for its addresses
	token, account string
}

// flight is a write that runs, and has one of its user's places.
type flight struct {
	key    string // empty for a barrier
	cancel context.CancelFunc
	sent   atomic.Bool

	// These are guarded by users.mu.
	waiting   int         // requests
	expiry    *time.Timer // while none is
	cancelled bool        // for its place

	done    chan struct{} // closed once the rest is set
	outcome outcome
	err     error
}

// submit has a write settled, which must be harmless to repeat. After an error, sent says whether it may be saved.
func (s *Server) submit(ctx context.Context, q *request, write *submission) (o outcome, sent bool, err error) {
	from := caller{q.Request, q.token, q.account}
	return q.fly(ctx, write.Key, func(ctx context.Context, sent *atomic.Bool) (outcome, error) {
		return s.deliver(ctx, from, write, sent)
	})
}

// fly runs a write as a flight. A repeat has its own once the earlier has ended, since its own token must be judged.
func (s *share) fly(ctx context.Context, key string, run func(context.Context, *atomic.Bool) (outcome, error)) (
	o outcome, sent bool, err error,
) {
	if earlier := s.attend(key); earlier != nil {
		if err := s.await(ctx, earlier); err != nil {
			return o, true, err
		}
		sent = earlier.sent.Load()
	}
	if err := s.takePlace(ctx); err != nil {
		return o, sent, err
	}
	f := s.launch(key, run)
	if err := s.await(ctx, f); err != nil {
		return o, true, err // if it has not been sent, it soon will be
	}
	return f.outcome, sent || f.sent.Load(), f.err
}

// attend returns the flight that has a key, if there is one, to be awaited.
func (s *share) attend(key string) *flight {
	s.users.mu.Lock()
	defer s.users.mu.Unlock()
	for _, f := range s.user.flights {
		if key != "" && f.key == key && !f.cancelled {
			if f.waiting++; f.expiry != nil {
				f.expiry.Stop()
			}
			return f
		}
	}
	return nil
}

func (s *share) takePlace(ctx context.Context) error {
	s.changeQueue(+1)
	select {
	case s.user.writing <- struct{}{}:
		return nil
	case <-ctx.Done():
		s.changeQueue(-1)
		return context.Cause(ctx)
	}
}

func (s *share) changeQueue(by int) {
	s.users.mu.Lock()
	defer s.users.mu.Unlock()
	s.user.queued += by
	s.user.makePlaces()
}

// makePlaces ends the oldest flights that nobody waits for, until the queued writes have places. It is called with
// users.mu.
func (u *user) makePlaces() {
	lacking := u.queued - mostWriters
	for _, f := range u.flights {
		if !f.cancelled {
			lacking++
		}
	}
	for _, f := range u.flights {
		if lacking > 0 && f.waiting == 0 && !f.cancelled {
			f.cancelled, lacking = true, lacking-1
			f.cancel()
		}
	}
}

// launch starts a flight in the place that the request has taken. The request's memory passes to it.
func (s *share) launch(key string, run func(context.Context, *atomic.Bool) (outcome, error)) *flight {
	ctx, cancel := context.WithCancel(context.Background())
	f := &flight{key: key, cancel: cancel, waiting: 1, done: make(chan struct{})}
	own := &share{users: s.users, user: s.user, retained: s.retained}
	s.users.mu.Lock()
	defer s.users.mu.Unlock()
	s.user.flights, s.user.queued, s.retained = append(s.user.flights, f), s.user.queued-1, 0
	go func() {
		f.outcome, f.err = run(ctx, &f.sent)
		own.land(f)
	}()
	return f
}

// await waits for the end of a flight that the request has launched or attends.
func (s *share) await(ctx context.Context, f *flight) error {
	select {
	case <-f.done:
		return nil
	case <-ctx.Done():
	}
	s.users.mu.Lock()
	defer s.users.mu.Unlock()
	if f.waiting--; f.waiting == 0 {
		f.expiry = time.AfterFunc(unattendedTime, f.cancel)
		s.user.makePlaces()
	}
	return context.Cause(ctx)
}

// land ends a flight, whose share this is.
func (s *share) land(f *flight) {
	_ = s.retain(0) // which only gives back
	s.users.mu.Lock()
	defer s.users.mu.Unlock()
	s.user.flights = slices.DeleteFunc(s.user.flights, func(other *flight) bool { return other == f })
	if f.cancel(); f.expiry != nil {
		f.expiry.Stop()
	}
	<-s.user.writing
	close(f.done)
}
