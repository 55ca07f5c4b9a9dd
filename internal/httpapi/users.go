package httpapi

import (
	"context"
	"maps"
	"sync"
	"time"

	"golang.org/x/time/rate"

	"github.com/levada-sync/levada/internal/session/gateway"
	"github.com/levada-sync/levada/protocol"
)

// A socket's client keeps its own replica and makes its own answers. Here the node does both, outside the engine's
// scheduler, so each user has a bound on the memory and a pace for the work.
const (
	// A request may always retain smallBytes, and a user's only request whatever the budgets of its query allow.
	smallBytes, mostUserBytes, mostBytes = 64 << 10, 128 << 20, 512 << 20
	// A replica needs bytesPerRow for a row, besides the row's own bytes, and its answer bytesPerShown each time that it
	// has one.
	bytesPerRow, bytesPerShown = 150, 100
	// bytesPerStep is the price of a replica.Toll's step.
	bytesPerStep = 32
	// decodedFactor is how much more than its text a body may take once it has been read.
	decodedFactor = 8

	// The pace counts what a replica takes in, and the JSON. It is about a third of a core.
	bytesPerSecond, burstBytes = 32 << 20, 128 << 20
	bytesPerCoreSecond         = 3 * bytesPerSecond
	// mostWriters bounds a user's writes that run at once. The others wait.
	mostWriters = 32
)

// users has what each user takes. Any goroutine may use it.
type users struct {
	mostRequests int

	mu       sync.Mutex
	accounts map[string]*user
	retained int
	swept    time.Time
}

type user struct {
	requests, retained int       // guarded by users.mu
	flights            []*flight // oldest first; likewise
	queued             int       // writes that are about to have a flight; likewise
	bodies             gateway.Sender
	pace               *rate.Limiter
	writing            chan struct{} // has an element for each write that runs
}

// share is one request's part of what its user takes.
type share struct {
	users    *users
	account  string
	user     *user
	retained int
}

func (all *users) enter(account string) (*share, error) {
	all.mu.Lock()
	defer all.mu.Unlock()
	if time.Since(all.swept) > burstBytes/bytesPerSecond*time.Second {
		all.swept = time.Now()
		maps.DeleteFunc(all.accounts, func(_ string, u *user) bool {
			return u.requests == 0 && len(u.flights) == 0 && u.pace.Tokens() >= burstBytes
		})
	}
	u := all.accounts[account]
	if u == nil {
		u = &user{pace: rate.NewLimiter(bytesPerSecond, burstBytes), writing: make(chan struct{}, mostWriters)}
		if all.accounts == nil {
			all.accounts = map[string]*user{}
		}
		all.accounts[account] = u
	}
	if u.requests >= all.mostRequests {
		return nil, protocol.Errorf(tooMany, "this user has as many requests under way as one may (%d)", all.mostRequests)
	}
	u.requests++
	return &share{users: all, account: account, user: u}, nil
}

func (s *share) leave() {
	_ = s.retain(0) // which only gives back
	s.users.mu.Lock()
	defer s.users.mu.Unlock()
	s.user.requests--
}

// retain changes how many bytes the request keeps, unless there is no room for more.
func (s *share) retain(bytes int) error {
	all, u, more := s.users, s.user, bytes-s.retained
	all.mu.Lock()
	defer all.mu.Unlock()
	switch {
	case more <= 0 || bytes <= smallBytes:
	case u.retained+more > mostUserBytes && u.retained > s.retained:
		return protocol.Errorf(tooMany, "this user's requests that are under way have too many rows together")
	case all.retained+more > mostBytes && all.retained > s.retained:
		return protocol.Errorf(protocol.Overloaded, "this node has no memory for another large request")
	}
	s.retained, u.retained, all.retained = bytes, u.retained+more, all.retained+more
	return nil
}

// part is the memory that a request keeps for one purpose.
type part struct {
	share *share
	bytes int
}

// keep is retain for the part alone.
func (p *part) keep(bytes int) error {
	if bytes == p.bytes {
		return nil
	}
	err := p.share.retain(p.share.retained - p.bytes + bytes)
	if err == nil {
		p.bytes = bytes
	}
	return err
}

// stopped unwinds work that has no way to return an error.
type stopped struct{ err error }

func stopAt(err error) {
	if err != nil {
		panic(stopped{err})
	}
}

// untilStopped returns the error with which some work has called stopAt.
func untilStopped(work func()) (err error) {
	defer func() {
		switch cause := recover().(type) {
		case nil:
		case stopped:
			err = cause.err
		default:
			panic(cause)
		}
	}()
	work()
	return nil
}

// owe has the user's later work wait for some that has been done.
func (s *share) owe(bytes int) {
	if bytes > 0 {
		s.user.pace.ReserveN(time.Now(), min(bytes, burstBytes))
	}
}

// pay waits until the user's pace allows work on so many bytes. It fails once the context has ended.
func (s *share) pay(ctx context.Context, bytes int) error {
	for ; bytes > 0; bytes -= burstBytes {
		if wait := s.user.pace.ReserveN(time.Now(), min(bytes, burstBytes)).Delay(); wait > 0 {
			select {
			case <-time.After(wait):
			case <-ctx.Done():
				return context.Cause(ctx)
			}
		}
	}
	return context.Cause(ctx)
}
