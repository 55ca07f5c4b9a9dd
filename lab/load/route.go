package load

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/levada-sync/levada/client/core"
	"github.com/levada-sync/levada/lab/measure"
	"github.com/levada-sync/levada/protocol"
)

// A thin device picks nodes and waits between tries as the Go client does, so that a crash looks the same to both.
const (
	firstPatience = 4800 * time.Millisecond
	firstBackoff  = 100 * time.Millisecond
	maxBackoff    = 5 * time.Second
	provenAfter   = time.Second
	staleMS       = 2000
	headStart     = time.Second
)

// route is a thin device's choice of node. The user's lock guards it.
type route struct {
	user      *user
	addrs     []string // shuffled; the first is the present one
	failures  int
	directed  bool
	patience  time.Duration
	liveSince time.Time

	probeAt    time.Time
	rival      string
	answeredAt time.Time
	rivalNews  time.Time
}

func newRoute(u *user) route {
	plan := u.crowd.plan
	r := route{user: u, addrs: core.Order(plan.Nodes, u.random), patience: firstPatience}
	if plan.FirstShare > 0 {
		at := slices.Index(r.addrs, plan.Nodes[0])
		if u.random.Float64() >= plan.FirstShare {
			at++
		}
		r.turnTo(at)
	}
	return r
}

func (r *route) turnTo(i int) { r.addrs = slices.Concat(r.addrs[i:], r.addrs[:i]) }

// run connects again and again, until ctx ends or a node says to stop.
func (t *thin) run(ctx context.Context) {
	defer close(t.done)
	for {
		reason := t.serve(ctx)
		if ctx.Err() != nil {
			return
		}
		pause, again := t.hangUp(reason)
		if !again || !measure.Sleep(ctx, pause) {
			return
		}
	}
}

func (t *thin) serve(ctx context.Context) error {
	s, err := t.route.dial(ctx)
	if err != nil {
		return err
	}
	defer s.close()
	defer context.AfterFunc(ctx, s.close)()
	t.greet(s)
	for take := t.take; err == nil; {
		err = s.receive(take)
	}
	return err
}

// dial gives up a device's first try if the next node says sooner that it is ready.
func (r *route) dial(ctx context.Context) (*socket, error) {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	if r.failures == 0 && len(r.addrs) > 1 {
		next := r.addrs[1]
		defer time.AfterFunc(core.DoubtAfter, func() {
			if r.ask(next).Ready {
				cancel(core.ErrSilent)
			}
		}).Stop()
	}
	s, err := dialSocket(ctx, &r.user.line, r.addrs[0], r.patience)
	if err != nil {
		err = cmp.Or(context.Cause(ctx), err)
	}
	return s, err
}

// hangUp does what the end of a socket calls for, and says how long to wait.
func (t *thin) hangUp(reason error) (pause time.Duration, again bool) {
	u, r := t.user, &t.route
	u.mu.Lock()
	defer u.mu.Unlock()
	u.lost(reason, u.crowd.clock.Now())
	if t.live && time.Since(r.liveSince) >= provenAfter {
		r.failures = 0
	}
	again, next := true, 1
	stay, after := t.live && describe(reason) != core.ErrSilent.Error(), time.Duration(0)
	if e, ok := errors.AsType[*protocol.Error](reason); ok {
		after = time.Duration(e.RetryMS) * time.Millisecond
		stay = e.Action == protocol.Resync || e.Code == protocol.Slow || e.Code == protocol.WriteGap ||
			e.Code == protocol.TokenExpired
		if e.Action == protocol.Resync {
			u.replica.forget()
			u.crowd.miss(measure.Resynced, u.crowd.clock.Now(), e.Code)
		}
		if e.Code == protocol.LedgerBehind || e.Code == protocol.ClientExpired {
			t.newGroup(e.Code)
		}
		r.directed = r.directed || e.Try != ""
		again, next = e.Action != protocol.Stop, max(next, core.Named(r.addrs, e.Try))
	}
	if errors.Is(reason, core.ErrMoved) {
		r.turnTo(slices.Index(r.addrs, r.rival))
	} else if !stay {
		r.turnTo(next)
	}
	t.socket, t.node, t.live, t.deferred, r.rival = nil, nil, false, nil, ""
	backoff := min(firstBackoff<<min(r.failures, 16), maxBackoff)
	r.failures++
	return after + time.Duration(u.random.Int64N(int64(max(backoff, after/2)))), again
}

// news is when a node that is so far behind now last heard from Postgres.
func news(behindMS int64) time.Time {
	return time.Now().Add(-time.Duration(behindMS) * time.Millisecond)
}

// beat returns ErrMoved if a rival, well before this beat, had much later news.
func (r *route) beat(behindMS int64) error {
	if r.rival != "" && time.Since(r.answeredAt) >= headStart {
		if r.rivalNews.Sub(news(behindMS)).Milliseconds() >= staleMS {
			return core.ErrMoved
		}
		r.rival = ""
	}
	if behindMS > staleMS && len(r.addrs) > 1 && time.Now().After(r.probeAt) {
		gap := time.Second + rand.N(4*time.Second)
		addr := r.addrs[1+rand.N(len(r.addrs)-1)]
		r.probeAt = time.Now().Add(gap)
		time.AfterFunc(gap, func() { r.probe(addr) })
	}
	return nil
}

func (r *route) ask(addr string) (answer protocol.Readiness) {
	if response, err := r.user.crowd.prober.Get("http://" + addr + "/ready"); err == nil {
		defer response.Body.Close()
		_ = json.NewDecoder(response.Body).Decode(&answer) // a node that cannot say so is not ready
	}
	return answer
}

func (r *route) probe(addr string) {
	answer := r.ask(addr)
	if !answer.Ready {
		return
	}
	r.user.mu.Lock()
	defer r.user.mu.Unlock()
	if r.rival == "" {
		r.rival, r.answeredAt, r.rivalNews = addr, time.Now(), news(answer.BehindMS)
	}
}
