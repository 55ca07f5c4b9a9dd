package engine

import (
	"runtime/debug"
	"time"

	"github.com/levada-sync/levada/internal/group"
	"github.com/levada-sync/levada/internal/view"
)

const (
	// openingsAhead is how many openings each quick worker may have at once. More would keep it busy through a long
	// tick, but have more to catch up with, and keep ticks waiting while they join.
	openingsAhead = 64

	// After each opening, the worker for users in debt rests for so many times as long. If it finds none, it takes a
	// nap, since looking goes through all users who have parked views.
	restFactor  = 4
	longestRest = 10 * time.Second
	nap         = 10 * time.Millisecond
)

// pool is the workers of one kind.
type pool struct {
	work chan *view.Opening
	out  int
}

func (l *loop) startWorkers() {
	workers := [...]int{group.Quick: openers(), group.Costly: costlyOpeners(), group.Indebted: 1}
	places := workers
	places[group.Quick] *= openingsAhead
	l.opened = make(chan *view.Opening, places[group.Quick]+places[group.Costly]+places[group.Indebted])
	for kind, n := range workers {
		work := make(chan *view.Opening, places[kind])
		l.pools[kind].work = work
		for range n {
			l.workers.Go(func() { l.open(work) })
		}
	}
}

func (l *loop) open(work <-chan *view.Opening) {
	debug.SetPanicOnFault(true)
	opener := view.NewOpener(l.budget.View)
	for o := range work {
		if l.stopped() {
			o.Abandon()
			continue
		}
		opener.Open(o)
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
		switch {
		case o == l.indebted:
			l.pools[group.Indebted].out--
			l.indebted, l.restUntil = nil, l.now()+min(restFactor*(l.now()-l.indebtedAt), longestRest)
		case o.Thorough:
			l.pools[group.Costly].out--
		default:
			l.pools[group.Quick].out--
		}
	}
	return err
}

func (l *loop) dispatch() {
	for kind := range group.Indebted {
		for l.give(kind) != nil {
		}
	}
	if l.hub.Stats.Parked > 0 && l.indebted == nil && l.now() >= l.restUntil {
		l.indebted, l.indebtedAt, l.restUntil = l.give(group.Indebted), l.now(), l.now()+nap
	}
	l.opening.Store(l.hub.Stats.Opening - l.hub.Stats.Parked)
}

// give hands a pool its next opening, if there is one and it has room.
func (l *loop) give(kind group.Worker) (o *view.Opening) {
	if p := &l.pools[kind]; p.out < cap(p.work) {
		if o = l.hub.NextOpening(kind); o != nil {
			p.out++
			p.work <- o
		}
	}
	return o
}

// restLeft returns how long the loop may sleep for the sake of parked views.
func (l *loop) restLeft() time.Duration {
	if l.hub.Stats.Parked == 0 || l.indebted != nil {
		return time.Hour
	}
	return l.restUntil - l.now()
}
