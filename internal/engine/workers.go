package engine

import (
	"runtime"
	"runtime/debug"
	"sync/atomic"
	"time"

	"github.com/levada-sync/levada/internal/group"
	"github.com/levada-sync/levada/internal/view"
)

const (
	// openingsAhead is how many openings each quick worker may have at once. More would keep it busy through a long
	// tick, but have more to catch up with, and keep ticks waiting while they join.
	openingsAhead = 64

	// The workers for users who stand out, and for those in debt, rest for so many times as long as they have worked.
	// They may put off some of it, so that one heavy user now and then does not wait.
	restFactor  = 4
	restAhead   = time.Second
	longestRest = 10 * time.Second
)

// pool is the workers of one kind.
type pool struct {
	work   chan *view.Opening
	out    int
	worked atomic.Int64  // since the loop last looked, without the pauses
	rested time.Duration // when it will have had all the rest that it has earned
}

func (p *pool) restLeft(now time.Duration) time.Duration { return p.rested - restAhead - now }

func (l *loop) startWorkers() {
	workers := [...]int{group.Quick: openers(), group.Costly: costlyOpeners(), group.Heavy: 1, group.Indebted: 1}
	places, all := workers, 0
	places[group.Quick] *= openingsAhead
	for _, n := range places {
		all += n
	}
	l.opened = make(chan *view.Opening, all)
	for kind, n := range workers {
		l.pools[kind].work = make(chan *view.Opening, places[kind])
		for range n {
			l.workers.Go(func() { l.open(group.Worker(kind)) })
		}
	}
}

// open is a worker. Go has no priorities, and lets a goroutine keep its core for 10 to 20 ms while others wait, so all
// but the quick ones keep going to the back of the queue.
func (l *loop) open(kind group.Worker) {
	debug.SetPanicOnFault(true)
	p, opener := &l.pools[kind], view.NewOpener(l.budget.View)
	var began time.Duration
	count := func() { p.worked.Add(int64(l.now() - began)) }
	if kind != group.Quick {
		opener.PauseWith(func() { count(); runtime.Gosched(); began = l.now() })
	}
	for o := range p.work {
		if l.stopped() {
			o.Abandon()
			continue
		}
		began = l.now()
		opener.Open(o)
		count()
		l.opened <- o
	}
}

func (l *loop) join(first *view.Opening) error {
	l.batch = append(l.batch[:0], first)
	for range len(l.opened) {
		l.batch = append(l.batch, <-l.opened)
	}
	defer clear(l.batch)
	err := l.hub.Opened(l.batch)
	for _, o := range l.batch {
		p := &l.pools[o.Worker]
		p.out--
		if group.Worker(o.Worker) >= group.Heavy {
			p.rested = max(p.rested, l.now()) + min(restFactor*time.Duration(p.worked.Swap(0)), longestRest)
		}
	}
	return err
}

func (l *loop) dispatch() {
	now := l.now()
	l.dispatched = now
	for kind := range group.Workers {
		for p := &l.pools[kind]; p.out < cap(p.work) && p.restLeft(now) <= 0; p.out++ {
			o := l.hub.NextOpening(kind)
			if o == nil {
				break
			}
			p.work <- o
		}
	}
	l.opening.Store(l.hub.Stats.Opening - l.hub.Stats.Parked)
}

// restLeft returns how long the loop may sleep for the sake of parked views.
func (l *loop) restLeft() time.Duration {
	least := time.Hour
	for kind := range l.pools {
		if p := &l.pools[kind]; l.hub.Stats.Parked > 0 && p.restLeft(l.dispatched) > 0 {
			least = min(least, p.restLeft(l.now()))
		}
	}
	return least
}
