package changelog

import (
	"context"
	"math/rand/v2"
	"time"

	"github.com/nats-io/nats.go"
	"golang.org/x/sync/errgroup"

	"github.com/levada-sync/levada/internal/row"
)

// After a batch of this many commits the publisher does not pause: the slot's queue might fill meanwhile.
const backlog = 128

// run is one hold on the slot.
type run struct {
	database, epoch string
	start           uint64 // the slot's confirmed version
	next            func(context.Context) (row.Transaction, error)
	buffered        func() bool // next would not wait
	confirm         func(version uint64)
}

type publisher struct {
	log    *Log
	window *window
	packer packer
}

// publish carries a run's commits to the log until either fails.
func (l *Log) publish(ctx context.Context, r run, gap time.Duration) error {
	p := &publisher{log: l, window: newWindow()}
	p.packer = packer{epoch: r.epoch, run: rand.Uint64(), emit: p.emit, after: r.start, last: r.start}
	recent, err := l.bulk.Subscribe(recentSubject+r.epoch, p.serveRecent)
	if err != nil {
		return err
	}
	defer recent.Unsubscribe()

	s := &storer{log: l, database: r.database, epoch: r.epoch, window: p.window, confirm: r.confirm, confirmed: r.start}
	group, ctx := errgroup.WithContext(ctx)
	group.Go(func() error { return s.run(ctx) })
	group.Go(func() error { return l.awaitCutOff(ctx) })
	group.Go(func() error { return p.pump(ctx, r, gap) })
	return group.Wait()
}

// pump sends what has come, and then sleeps for the gap. So a commit in a quiet time goes at once, and in a busy one
// the commits gather without waking anybody.
func (p *publisher) pump(ctx context.Context, r run, gap time.Duration) error {
	for {
		taken := 0
		for ; taken == 0 || r.buffered(); taken++ {
			if err := p.window.waitForRoom(ctx); err != nil {
				return err
			}
			t, err := r.next(ctx)
			if err != nil {
				return err
			}
			p.packer.add(&t)
		}
		if p.packer.flush() && taken < backlog && !sleep(ctx, gap) {
			return ctx.Err()
		}
	}
}

// emit sends a batch beside the stream, not through it: its commits are already safe in Postgres.
func (p *publisher) emit(b batch) {
	p.window.add(b, time.Now())
	p.log.announce(&b)
}

// announce sends a batch to every reader. Parts would flood them, so for a large commit it sends only an empty batch
// that shows a gap, which each fills at its own pace.
func (l *Log) announce(b *batch) {
	if b.more {
		return
	}
	if b.part > 0 {
		b = &batch{epoch: b.epoch, run: b.run, after: b.last, last: b.last}
		b.seal(nil)
	}
	_ = l.live.Publish(liveSubject, b.encoded) // readers fetch what they miss
}

func (p *publisher) serveRecent(request *nats.Msg) {
	from, err := parsePlace(request.Data)
	if err != nil {
		return
	}
	reply := &nats.Msg{}
	if reply.Data, _, err = p.window.following(from); err != nil {
		reply.Header = nats.Header{forgottenHeader: {"true"}}
	}
	_ = request.RespondMsg(reply) // the reader asks again
}
