package changelog

import (
	"context"
	"math/rand/v2"
	"sync"
	"time"

	"github.com/nats-io/nats.go"
	"golang.org/x/sync/errgroup"

	"github.com/levada-sync/levada/internal/row"
)

// run is one hold on the slot.
type run struct {
	database, epoch string
	start           uint64 // the slot's confirmed version
	next            func(context.Context) (row.Transaction, error)
	confirm         func(version uint64)
}

// publisher sends a commit at once if it has sent nothing for gap, and otherwise with all others when gap is over.
type publisher struct {
	log    *Log
	window *window
	gap    time.Duration

	mu      sync.Mutex
	packer  packer
	flushed time.Time
	timer   *time.Timer // not nil while it is set
}

// publish carries a run's commits to the log until either fails.
func (l *Log) publish(ctx context.Context, r run, gap time.Duration) error {
	p := &publisher{log: l, window: newWindow(), gap: gap}
	p.packer = packer{epoch: r.epoch, run: rand.Uint64(), emit: p.emit, after: r.start, last: r.start}
	recent, err := l.bulk.Subscribe(recentSubject+r.epoch, p.serveRecent)
	if err != nil {
		return err
	}
	defer recent.Unsubscribe()
	defer p.flush()

	s := &storer{log: l, database: r.database, epoch: r.epoch, window: p.window, confirm: r.confirm, confirmed: r.start}
	group, ctx := errgroup.WithContext(ctx)
	group.Go(func() error { return s.run(ctx) })
	group.Go(func() error { return l.awaitCutOff(ctx) })
	group.Go(func() error {
		for {
			if err := p.window.waitForRoom(ctx); err != nil {
				return err
			}
			t, err := r.next(ctx)
			if err != nil {
				return err
			}
			p.add(&t)
		}
	})
	return group.Wait()
}

func (p *publisher) add(t *row.Transaction) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.packer.add(t); p.timer != nil || !p.packer.waiting() {
		return
	}
	if wait := p.gap - time.Since(p.flushed); wait > 0 {
		p.timer = time.AfterFunc(wait, p.flush)
		return
	}
	p.flushed = time.Now()
	p.packer.flush()
}

func (p *publisher) flush() {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.flushed, p.timer = time.Now(), nil
	p.packer.flush()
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
