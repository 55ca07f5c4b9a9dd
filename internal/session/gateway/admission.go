package gateway

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/levada-sync/levada/protocol"
)

const (
	leastRetry = 250 * time.Millisecond
	mostRetry  = 15 * time.Second

	// frontTurns is how near its turn a client must be for its record to be read. That is a sixth of what it costs, and
	// most of its memory, so doing it for a whole crowd at once would hold up the ticks and all who could be loading.
	frontTurns = 8

	copyReview     = 20 * time.Millisecond
	overloadReview = 100 * time.Millisecond
	overloadRetry  = 5 * time.Second

	crowd            = 64                     // of waiting clients
	slightlyBehind   = 300 * time.Millisecond // more than between two heartbeats
	backlogReview    = 10 * time.Millisecond
	longestGivingWay = 500 * time.Millisecond // for each turn, so that a full link still lets some in
)

var errOverloaded = overloaded(overloadRetry, "this node is too far behind to take more clients")

// admission lets only a few arriving clients load at once, in the order that they ask. However many arrive, a connected
// client's new query then waits behind the views of those few, and the engine sets the pace by finishing them.
type admission struct {
	engine     Engine
	limits     Limits
	patience   patience
	front      *semaphore.Weighted // places of those whose turn is near
	turns      *semaphore.Weighted
	looking    *semaphore.Weighted // held by the one client that looks whether the node has a copy yet
	backlogged func() bool         // connected clients' patches are queuing for the link, or for a core to send them

	waiting   atomic.Int64
	behindOwn atomic.Int64 // those of the waiting that wait only for other sockets of their own user
	loading   atomic.Int64
	loadTime  atomic.Int64 // a running mean of how long a turn lasts
}

func newAdmission(cfg Config, backlogged func() bool) *admission {
	return &admission{
		engine: cfg.Engine, limits: cfg.Limits, patience: cfg.patience, backlogged: backlogged,
		front: semaphore.NewWeighted(int64(frontTurns * cfg.Limits.Loading)),
		turns: semaphore.NewWeighted(int64(cfg.Limits.Loading)), looking: semaphore.NewWeighted(1),
	}
}

// enter takes a place in the line, which leave gives back.
func (a *admission) enter() *protocol.Error {
	if a.waiting.Add(1) > int64(a.limits.Waiting) {
		a.leave()
		return a.refusal()
	}
	return nil
}

func (a *admission) leave() { a.waiting.Add(-1) }

// competing returns how many clients wait for the node. A few users with many sockets cannot make that look like a crowd.
func (a *admission) competing() int64 { return a.waiting.Load() - a.behindOwn.Load() }

// HasCrowd reports whether far more clients are waiting to be loaded than do at ordinary times.
func (s *Server) HasCrowd() bool {
	return s.admission.competing()+s.tlsLine.length() > crowd
}

// refusal tells a client to come back when half of the present line will have gone.
func (a *admission) refusal() *protocol.Error {
	waiting := a.waiting.Load()
	line := time.Duration(waiting * a.loadTime.Load() / int64(a.limits.Loading))
	return overloaded(min(max(line/2, leastRetry), mostRetry), "%d clients are waiting for this node", waiting)
}

// takeTurn waits for a turn to load, and returns the function that ends it. One user has only a few at once.
func (a *admission) takeTurn(ctx context.Context, user *userQuota) (loaded func(), refusal *protocol.Error) {
	if user.loading.Acquire(ctx, 1) != nil {
		return nil, a.refusal()
	}
	if a.turns.Acquire(ctx, 1) != nil {
		user.loading.Release(1)
		return nil, a.refusal()
	}
	release := func() { a.turns.Release(1); user.loading.Release(1) }
	for a.engine.State().Overloaded { // those who are here come first
		if !pause(ctx, overloadReview) {
			release()
			return nil, errOverloaded
		}
	}
	a.giveWay(ctx)
	a.loading.Add(1)
	t := &turn{admission: a, start: time.Now(), release: release}
	t.mu.Lock()
	defer t.mu.Unlock()
	t.overdue = time.AfterFunc(a.patience.turn, t.review)
	return t.end, nil
}

// giveWay keeps a crowd of arrivals, which takes every core, from the moments in which connected clients are kept
// waiting. The few who come at ordinary times are not worth delaying.
func (a *admission) giveWay(ctx context.Context) {
	needed := func() bool {
		behind := a.engine.State().Behind
		return a.competing() > crowd && (a.backlogged() || behind > slightlyBehind && behind < farBehind)
	}
	for end := time.Now().Add(longestGivingWay); needed() && time.Now().Before(end) && pause(ctx, backlogReview); {
	}
}

type turn struct {
	admission *admission
	start     time.Time
	release   func()

	mu      sync.Mutex
	overdue *time.Timer // nil once the turn has ended
}

// review ends a long turn if the engine has little to open: the group is slow, not the engine, and must not hold up
// the line.
func (t *turn) review() {
	a := t.admission
	if a.engine.State().Opening < a.limits.Loading {
		t.end()
		return
	}
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.overdue != nil {
		t.overdue.Reset(a.patience.turn)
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
	a := t.admission
	mean := a.loadTime.Load() // a sample lost to a race does no harm
	a.loadTime.Store(mean + (int64(time.Since(t.start))-mean)/16)
	a.loading.Add(-1)
	t.release()
}

// epochCheck shares one question to Postgres among all the clients that were waiting when it was asked. An older answer
// will not do: the client may come from an epoch that began since.
type epochCheck struct {
	ask      func(ctx context.Context, epoch string) (walEnd uint64, err error)
	patience time.Duration

	lock   *semaphore.Weighted // guards the rest
	id     string
	asked  time.Time
	walEnd uint64
	err    error
}

func newEpochCheck(cfg Config) *epochCheck {
	return &epochCheck{ask: cfg.ConfirmEpoch, patience: cfg.patience.epoch, lock: semaphore.NewWeighted(1)}
}

func (e *epochCheck) confirm(ctx context.Context, id string) (walEnd uint64, err error) {
	arrived := time.Now()
	if err := e.lock.Acquire(ctx, 1); err != nil {
		return 0, err
	}
	defer e.lock.Release(1)
	if e.id != id || !e.asked.After(arrived) {
		// Others will use the answer, so it must not depend on this client staying.
		ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), e.patience)
		defer cancel()
		e.id, e.asked = id, time.Now()
		e.walEnd, e.err = e.ask(ctx, id)
	}
	return e.walEnd, e.err
}
