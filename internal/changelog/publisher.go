package changelog

import (
	"context"
	"math/rand/v2"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/levada-sync/levada/internal/row"
)

// The slot's queue must not fill while commits gather, so the publisher empties it this often, and does not pause at
// all after finding this many there.
const (
	drainInterval = 10 * time.Millisecond
	backlog       = 128
)

// tenure is one unbroken period in which this process reads a replication slot.
type tenure struct {
	database, epoch string
	history         uint64
	second          bool   // it only stands in for the first, and stores nothing
	covers          uint64 // the tenure of the first that a second began with
	start           uint64 // the slot's confirmed version
	seen            uint64 // the latest version known to have been published already
	next            func(context.Context) (row.Transaction, error)
	buffered        func() bool // next would not wait
	confirm         func(version uint64)
	pace            func(gap time.Duration) // if set, is tail.Tail.Pace
	stop            func()                  // if set, ends the reading of the slot
}

// publisher is the state that the goroutines of one tenure share.
type publisher struct {
	log       *Log
	epoch     string
	tenure    uint64
	second    bool
	covers    uint64
	start     uint64
	addresses []string // at which it answers fetches, one for each connection

	buffer         *sendBuffer
	subscribers    subscribers
	recent, stored fetchLimiter
}

// publish carries a tenure's commits to the log until either fails.
func (l *Log) publish(ctx context.Context, r tenure, gap time.Duration) error {
	p := &publisher{log: l, epoch: r.epoch, tenure: rand.Uint64(), second: r.second, covers: r.covers, start: r.start}
	p.buffer, p.recent.rate, p.stored.rate = newSendBuffer(), recentRate, storedRate
	for _, n := range l.failover.all {
		p.addresses = append(p.addresses, address(r.second, p.tenure, n))
	}
	group, ctx := errgroup.WithContext(ctx)
	if r.stop != nil { // at once, for GivesUpWithin: a connection that has failed can hold up the goroutines for seconds
		context.AfterFunc(ctx, r.stop)
	}
	l.failover.serve(ctx, func(n *serverConn) string { return p.addresses[n.index] }, p.answer)
	if !r.second {
		group.Go(func() error {
			// For readers that have heard no address yet.
			if subscription, err := l.general.Subscribe(recentSubject+r.epoch, p.answer); err == nil {
				defer subscription.Unsubscribe()
			}
			s := storer{log: l, database: r.database, epoch: r.epoch, buffer: p.buffer, confirm: r.confirm}
			s.confirmed = r.start
			return s.run(ctx)
		})
	}
	group.Go(func() error { return p.broadcast(ctx, r.seen) })
	group.Go(func() error { return p.subscribers.count(ctx, l) })
	group.Go(func() error { return l.awaitUnreachable(ctx) })
	group.Go(func() error { return p.pump(ctx, r, gap) })
	return group.Wait()
}

// pump packs what has come, and then sleeps. So a commit in a quiet time goes at once, and in a busy one the commits
// gather without waking anybody.
func (p *publisher) pump(ctx context.Context, r tenure, leastGap time.Duration) error {
	packer := packer{epoch: r.epoch, tenure: p.tenure, history: r.history, after: r.start, last: r.start}
	packer.emit = func(b batch) {
		p.buffer.add(b, time.Now())
		if r.second { // nobody will go on from its slot
			p.buffer.markStored(positionAfter(&b))
			r.confirm(b.last)
		}
	}
	for due := time.Now(); ; {
		taken := 0
		for ; r.buffered() || taken == 0 && !packer.waiting(); taken++ {
			if err := p.buffer.waitForRoom(ctx); err != nil {
				return err
			}
			t, err := r.next(ctx)
			if err != nil {
				return err
			}
			packer.add(&t)
		}
		now := time.Now()
		if !now.Before(due) && packer.flush() {
			gap := p.subscribers.gap()
			if r.pace != nil { // so this wait only joins fences that end together
				r.pace(gap)
				gap /= 2
			}
			due = now.Add(max(leastGap, gap))
		}
		if taken < backlog && !packer.large() && !sleep(ctx, min(due.Sub(now), drainInterval)) {
			return ctx.Err()
		}
	}
}
