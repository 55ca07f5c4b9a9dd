// Package admit decides when an arriving client gets the node's files, link and cores.
//
// It promises that a crowd of arrivals, however large, leaves the connected clients their share. It knows nothing of
// sockets' messages or of the engine's work. Any goroutine may call anything here.
package admit

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/levada-sync/levada/protocol"
)

const (
	// LeastRetry is the soonest that a client which was turned away comes back.
	LeastRetry = 250 * time.Millisecond
	mostRetry  = 15 * time.Second

	// FrontTurns is how near its turn a client must be for its record to be read. That is a sixth of what it costs, and
	// most of its memory, so doing it for a whole crowd at once would hold up the ticks and all who could be loading.
	FrontTurns = 8
	// ForUser keeps a user with many sockets from filling the line ahead of everyone else, or taking all the turns to load.
	ForUser = 4
	// Crowd is far more waiting clients than there are at ordinary times.
	Crowd = 64

	overloadReview = 100 * time.Millisecond

	slightlyBehind   = 300 * time.Millisecond // more than between two heartbeats
	farBehind        = 2 * time.Second
	backlogReview    = 10 * time.Millisecond
	longestGivingWay = 500 * time.Millisecond // for each turn, so that a full link still lets some in
)

// ErrOverloaded is what an overloaded node tells an arrival.
var ErrOverloaded = Overloaded(5*time.Second, "this node is too far behind to take more clients")

// Overloaded returns a refusal after which the client waits so long.
func Overloaded(retry time.Duration, format string, args ...any) *protocol.Error {
	err := protocol.Errorf(protocol.Overloaded, format, args...)
	err.RetryMS = retry.Milliseconds()
	return err
}

// Engine is what the line needs to know of the engine.
type Engine struct {
	Behind     time.Duration
	Overloaded bool
	Opening    int // views that are waiting to be opened
}

// Config is what a Line is made of.
type Config struct {
	Loading, Waiting int           // the most clients that may do each
	Turn             time.Duration // after which an idle engine is given another client
	Engine           func() Engine
	Backlogged       func() bool // connected clients' patches are queuing for the link, or for a core to send them
}

// Line lets only a few arriving clients load at once, in the order that they ask. However many arrive, a connected
// client's new query then waits behind the views of those few, and the engine sets the pace by finishing them.
type Line struct {
	cfg   Config
	front *semaphore.Weighted // places of those whose turn is near
	turns *semaphore.Weighted

	waiting   atomic.Int64
	behindOwn atomic.Int64 // those of the waiting that wait only for other sockets of their own user
	loading   atomic.Int64
	loadTime  atomic.Int64 // a running mean of how long a turn lasts
}

// NewLine returns an empty line.
func NewLine(cfg Config) *Line {
	return &Line{
		cfg: cfg, front: semaphore.NewWeighted(int64(FrontTurns * cfg.Loading)), turns: semaphore.NewWeighted(int64(cfg.Loading)),
	}
}

// User is one user's places in the line.
type User struct {
	joining chan struct{}       // has a place for each socket that is in line, or joining the engine
	loading *semaphore.Weighted // has one for each that has a turn to load
}

// NewUser returns a user that has taken no place.
func NewUser() *User {
	return &User{joining: make(chan struct{}, ForUser), loading: semaphore.NewWeighted(ForUser)}
}

// Joined gives back the user's place that Approach took.
func (u *User) Joined() { <-u.joining }

// Approach takes one of the user's places for joining, and then a place near the front, which stepAside gives back.
func (a *Line) Approach(ctx context.Context, user *User) (stepAside func(), refusal *protocol.Error) {
	a.behindOwn.Add(1)
	select {
	case user.joining <- struct{}{}:
		a.behindOwn.Add(-1)
	case <-ctx.Done():
		a.behindOwn.Add(-1)
		return nil, a.Refusal()
	}
	if a.front.Acquire(ctx, 1) != nil {
		user.Joined()
		return nil, a.Refusal()
	}
	return sync.OnceFunc(func() { a.front.Release(1) }), nil
}

// Counts returns how many clients wait, and how many are loading.
func (a *Line) Counts() (waiting, loading int64) { return a.waiting.Load(), a.loading.Load() }

// Enter takes a place in the line, which Leave gives back.
func (a *Line) Enter() *protocol.Error {
	if a.waiting.Add(1) > int64(a.cfg.Waiting) {
		a.Leave()
		return a.Refusal()
	}
	return nil
}

// Leave gives back the place that Enter took.
func (a *Line) Leave() { a.waiting.Add(-1) }

// Competing returns how many clients wait for the node. A few users with many sockets cannot make that look like a crowd.
func (a *Line) Competing() int64 { return a.waiting.Load() - a.behindOwn.Load() }

// Refusal tells a client to come back when half of the present line will have gone.
func (a *Line) Refusal() *protocol.Error {
	waiting := a.waiting.Load()
	line := time.Duration(waiting * a.loadTime.Load() / int64(a.cfg.Loading))
	return Overloaded(min(max(line/2, LeastRetry), mostRetry), "%d clients are waiting for this node", waiting)
}

// TakeTurn waits for a turn to load, and returns the function that ends it. One user has only a few at once.
func (a *Line) TakeTurn(ctx context.Context, user *User) (loaded func(), refusal *protocol.Error) {
	if user.loading.Acquire(ctx, 1) != nil {
		return nil, a.Refusal()
	}
	if a.turns.Acquire(ctx, 1) != nil {
		user.loading.Release(1)
		return nil, a.Refusal()
	}
	release := func() { a.turns.Release(1); user.loading.Release(1) }
	for a.cfg.Engine().Overloaded { // those who are here come first
		if !pause(ctx, overloadReview) {
			release()
			return nil, ErrOverloaded
		}
	}
	a.giveWay(ctx)
	a.loading.Add(1)
	t := &turn{line: a, start: time.Now(), release: release}
	t.mu.Lock()
	defer t.mu.Unlock()
	t.overdue = time.AfterFunc(a.cfg.Turn, t.review)
	return t.end, nil
}

// giveWay keeps a crowd of arrivals, which takes every core, from the moments in which connected clients are kept
// waiting. The few who come at ordinary times are not worth delaying.
func (a *Line) giveWay(ctx context.Context) {
	needed := func() bool {
		behind := a.cfg.Engine().Behind
		return a.Competing() > Crowd && (a.cfg.Backlogged() || behind > slightlyBehind && behind < farBehind)
	}
	for end := time.Now().Add(longestGivingWay); needed() && time.Now().Before(end) && pause(ctx, backlogReview); {
	}
}

type turn struct {
	line    *Line
	start   time.Time
	release func()

	mu      sync.Mutex
	overdue *time.Timer // nil once the turn has ended
}

// review ends a long turn if the engine has little to open: the group is slow, not the engine, and must not hold up
// the line.
func (t *turn) review() {
	a := t.line
	if a.cfg.Engine().Opening < a.cfg.Loading {
		t.end()
		return
	}
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.overdue != nil {
		t.overdue.Reset(a.cfg.Turn)
	}
}

func (t *turn) end() {
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.overdue == nil {
		return
	}
	t.overdue.Stop()
	t.overdue = nil
	a := t.line
	mean := a.loadTime.Load() // a sample lost to a race does no harm
	a.loadTime.Store(mean + (int64(time.Since(t.start))-mean)/16)
	a.loading.Add(-1)
	t.release()
}

// pause waits, and reports whether ctx is still alive.
func pause(ctx context.Context, d time.Duration) bool {
	if d > 0 {
		select {
		case <-time.After(d):
		case <-ctx.Done():
		}
	}
	return ctx.Err() == nil
}
