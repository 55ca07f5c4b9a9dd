package changelog

import (
	"context"
	"errors"
	"fmt"
	"sync/atomic"
	"time"

	"github.com/levada-sync/levada/internal/row"
)

const (
	// maxLive bounds the live batches that wait for a reader, and maxAhead the bytes of those that wait beyond a gap.
	// Others are dropped, and fetched later.
	maxLive  = 512
	maxAhead = 8 << 20
	// maxBacklog bounds the bytes that AppendBacklog adds.
	maxBacklog = 16 << 20

	probeAfter = 1500 * time.Millisecond // after which a reader asks whether it has missed something
	epochPause = time.Second
)

var (
	// ErrGap means that the log no longer has the commits that the reader needs next.
	ErrGap = errors.New("the log does not have what follows this copy")
	// ErrOtherEpoch means that some tailer, perhaps a stale one, is in another epoch. The reader can go on.
	ErrOtherEpoch = errors.New("the log carries another epoch")
	// ErrAbandoned means that the pieces which NextEarly has given will not be continued. Their commit may come again.
	ErrAbandoned = errors.New("a large commit has broken off")
)

// Reader gives the commits of one epoch in order.
type Reader struct {
	// Lost, if set, reports that no tailer can restore a gap after the last commit that Next gave, so that is not awaited.
	Lost func(context.Context) bool
	// Taken, if set, is told of each whole commit that came live: when it was made, and how long it has waited for the reader.
	Taken func(committed time.Time, waited time.Duration)

	log     *Log
	epoch   string
	live    chan *live
	dropped atomic.Int64
	stop    func()
	timer   *time.Timer
	chain   chain

	heard uint64 // the latest version known to exist
	// announced is the version of the latest live batch, even if that waits or was dropped. Awaited is what it was when Next began.
	announced atomic.Uint64
	awaited   uint64
	// ahead is the live batches that came after a gap. Keeping them means that the gap does not grow while the reader
	// waits to fill it.
	ahead     []*live
	aheadSize int
	filling

	putOff error // that AppendBacklog has met, for Next to return

	otherEpoch     bool
	otherEpochTold time.Time
}

// Read starts a reader of the commits after version. It keeps large transactions in dir.
//
// If version is a commit's, committed says when that was made, and the reader refuses to continue any other commit of
// the same version: it reports ErrGap. For a snapshot's version, committed is zero.
func (l *Log) Read(epoch string, version uint64, committed time.Time, dir string) *Reader {
	r := &Reader{
		log: l, epoch: epoch, live: make(chan *live, maxLive), timer: time.NewTimer(0),
		chain: chain{dir: dir, memory: spoolMemory, version: version},
	}
	if !committed.IsZero() {
		r.chain.time = committed.UnixMicro()
	}
	r.stop = l.failover.listen(func(b *live) {
		if b.epoch == epoch && !b.more {
			r.announced.Store(b.last)
		}
		select {
		case r.live <- b:
		default:
			r.dropped.Add(1)
		}
	})
	return r
}

// History names a lifetime of the Postgres server whose history has every commit that Next has returned.
func (r *Reader) History() uint64 { return r.chain.history }

// Close releases the reader.
func (r *Reader) Close() {
	r.stop()
	r.chain.dropSpool()
}

// Next waits for commits, through any outage, and returns as many as have come, up to a bound. If the last is a piece
// with More, the rest of its commit is already here. The reader never touches what it has returned.
// After any error but ErrOtherEpoch and the context's, the reader is of no more use.
func (r *Reader) Next(ctx context.Context) ([]row.Transaction, error) {
	return r.next(ctx, r.chain.blocked)
}

// NextEarly is Next, but also gives the pieces of a commit whose last part has yet to come. It needs a reader that started at
// a commit, or has given one.
func (r *Reader) NextEarly(ctx context.Context) ([]row.Transaction, error) {
	return r.next(ctx, func() bool { return r.chain.spool.hasPiece() })
}

// Early reports whether pieces have been given of a commit whose last part has yet to come.
func (r *Reader) Early() bool {
	return r.chain.spool != nil && r.chain.spool.given && !r.chain.spool.ended
}

// AtLargeCommit reports whether the next commit is one that comes in parts, and has begun to.
func (r *Reader) AtLargeCommit() bool { return len(r.chain.ready) == 0 && r.chain.spool != nil }

// Starved reports whether NextEarly would wait for a tailer.
func (r *Reader) Starved() bool { return len(r.live) == 0 && !r.behind() && !r.chain.spool.hasPiece() }

func (r *Reader) next(ctx context.Context, enoughParts func() bool) ([]row.Transaction, error) {
	if err := r.await(ctx, enoughParts); err != nil {
		return nil, err
	}
	taken, err := r.chain.take()
	if err != nil {
		return nil, fmt.Errorf("reading back a large transaction: %w", err)
	}
	return taken, nil
}

// await returns once the chain has whole commits, or enough parts of a large one.
func (r *Reader) await(ctx context.Context, enoughParts func() bool) error {
	r.awaited = r.announced.Load()
	if err := r.putOff; err != nil {
		r.putOff = nil
		return err
	}
	for ctx.Err() == nil {
		r.joinAhead()
		for n := len(r.live); n > 0 && !r.chain.full(); n-- {
			r.receive(<-r.live)
		}
		if r.chain.abandoned {
			return ErrAbandoned
		} else if len(r.chain.ready) > 0 || enoughParts() {
			return nil
		}
		now := time.Now()
		if r.otherEpoch && now.Sub(r.otherEpochTold) > epochPause {
			r.otherEpoch, r.otherEpochTold = false, now
			return ErrOtherEpoch
		}
		if !now.Before(r.fillAt) {
			fill := r.fill
			if r.cursor == 0 && !r.behind() {
				fill = r.fillUntilLive
			}
			if err := fill(ctx); err != nil {
				return err
			}
			continue
		}
		r.timer.Reset(r.fillAt.Sub(now))
		select {
		case b := <-r.live:
			r.receive(b)
		case <-r.timer.C:
		case <-ctx.Done():
		}
	}
	return context.Cause(ctx)
}

// AppendBacklog adds to what Next has just returned the later commits that are known to exist. It stops when nothing has
// come for as long as its patience, and before a large commit, whose first pieces would keep clients from seeing all the rest.
func (r *Reader) AppendBacklog(ctx context.Context, taken []row.Transaction, patience time.Duration) []row.Transaction {
	known, before := max(r.heard, r.chain.version, r.awaited), r.chain.takenSize
	goesOn := func() bool {
		c := &r.chain
		return (len(c.ready) > 0 || c.version < known) && !taken[len(taken)-1].More && (len(c.ready) > 0 || c.spool == nil) &&
			c.takenSize-before < maxBacklog
	}
	for goesOn() {
		ctx, cancel := context.WithTimeout(ctx, patience)
		err := r.await(ctx, func() bool { return r.chain.spool != nil })
		if err != nil && err != context.Cause(ctx) {
			r.putOff = err
		}
		if cancel(); err != nil || len(r.chain.ready) == 0 {
			break
		}
		taken = append(taken, r.chain.takeReady()...)
	}
	return taken
}

// receive takes a live batch. One that the reader already has is not decoded.
func (r *Reader) receive(b *live) {
	if b.epoch != r.epoch {
		r.otherEpoch = true
		return
	}
	if !b.follows(r.chain.version) {
		return
	}
	latest := b.last >= r.heard
	r.heard = max(r.heard, b.last)
	if !b.whole() {
		r.receivePart(b, latest)
	} else if r.offer(b) == afterGap {
		r.keepAhead(b)
		r.noteGap(b, latest)
	}
	r.joinAhead()
	if !r.behind() {
		r.endFilling()
	}
}

// receivePart takes a live part only if that wastes none that the reader has. It has any other fetched.
func (r *Reader) receivePart(b *live, latest bool) {
	switch spool := r.chain.spool; {
	case spool.holds(&b.batch) && b.part < spool.parts:
	case (spool == nil || spool.holds(&b.batch)) && r.offer(b) == joined:
		r.address, r.pause, r.missesParts = b.address, 0, false
	default:
		r.missesParts = true
		r.noteGap(b, latest)
	}
}

func (r *Reader) offer(b *live) fit {
	before := len(r.chain.ready)
	f, err := r.chain.offer(&b.batch)
	if err != nil {
		r.log.logger.Warn("dropped a live batch", "error", err)
	}
	for i, waited := before, time.Since(b.arrived); r.Taken != nil && i < len(r.chain.ready); i++ {
		r.Taken(r.chain.ready[i].Time, waited)
	}
	return f
}

func (r *Reader) keepAhead(b *live) {
	if n := len(r.ahead); b.keepalive() || n > 0 && b.last <= r.ahead[n-1].last {
		return
	}
	r.ahead, r.aheadSize = append(r.ahead, b), r.aheadSize+len(b.encoded)
	for r.aheadSize > maxAhead {
		r.shiftAhead()
	}
}

func (r *Reader) joinAhead() {
	for len(r.ahead) > 0 && r.ahead[0].after <= r.chain.version && !r.chain.full() {
		r.offer(r.shiftAhead())
	}
}

func (r *Reader) shiftAhead() *live {
	b := r.ahead[0]
	r.ahead[0], r.ahead, r.aheadSize = nil, r.ahead[1:], r.aheadSize-len(b.encoded)
	return b
}

// fillUntilLive asks whether anything was missed, and gives up on the answer when a new live batch comes. A silence
// often means that the tailer is frozen, and its successor's first batch must not wait for that request's timeout.
func (r *Reader) fillUntilLive(ctx context.Context) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	filled, version := make(chan error), r.chain.version
	go func() { filled <- r.fill(ctx) }()
	for {
		select {
		case err := <-filled:
			return err
		case b := <-r.live:
			if b.epoch == r.epoch && !b.follows(version) {
				continue
			}
			cancel()
			err := <-filled
			if !r.chain.full() {
				r.receive(b)
			}
			return err
		}
	}
}
