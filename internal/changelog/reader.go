package changelog

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/nats-io/nats.go"

	"github.com/levada-sync/levada/internal/row"
)

const (
	// maxLive bounds the live batches that wait for a reader. Further ones are dropped, and fetched later.
	maxLive = 512

	silence     = 1500 * time.Millisecond // after which a reader asks whether it has missed something
	fillPause   = 50 * time.Millisecond   // between fruitless attempts to fill a gap
	maxFill     = 20 * time.Millisecond   // of reading the stream, before a look at the live batches
	gapPatience = 3 * time.Second         // a tailer may be about to restore what the stream lost
	epochPause  = time.Second

	forgottenHeader = "Levada-Forgotten"
)

var (
	// ErrGap means that the log no longer has the commits that the reader needs next.
	ErrGap = errors.New("the log does not have what follows this copy")
	// ErrOtherEpoch means that some tailer, perhaps a stale one, is in another epoch. The reader can go on.
	ErrOtherEpoch = errors.New("the log carries another epoch")
)

// Reader gives the commits of one epoch in order.
type Reader struct {
	log          *Log
	epoch        string
	live         chan *nats.Msg
	subscription *nats.Subscription
	timer        *time.Timer
	chain        chain

	heard  uint64    // the latest version known to exist
	cursor uint64    // the next sequence to read, while the stream is what the reader reads
	fillAt time.Time // when to ask for what follows
	missed time.Time // when that last brought nothing
	gapAt  time.Time // since when the stream has shown a gap

	otherEpoch     bool
	otherEpochTold time.Time
}

// Read starts a reader of the commits after version. It keeps large transactions in dir.
func (l *Log) Read(epoch string, version uint64, dir string) (*Reader, error) {
	r := &Reader{
		log: l, epoch: epoch, live: make(chan *nats.Msg, maxLive), timer: time.NewTimer(0),
		chain: chain{dir: dir, version: version},
	}
	var err error
	if r.subscription, err = l.live.ChanSubscribe(liveSubject, r.live); err != nil {
		return nil, fmt.Errorf("log: %w", err)
	}
	return r, nil
}

// Close releases the reader.
func (r *Reader) Close() {
	r.subscription.Unsubscribe() // it fails only on a closed connection
	r.chain.dropSpool()
}

// Next waits for commits, through any outage, and returns as many as have come, up to a bound. If the last is a piece
// with More, the rest of its commit is already here. The reader never touches what it has returned.
// After any error but ErrOtherEpoch and the context's, the reader is of no more use.
func (r *Reader) Next(ctx context.Context) ([]row.Transaction, error) {
	for ctx.Err() == nil {
		for n := len(r.live); n > 0 && !r.chain.full(); n-- {
			r.receive(<-r.live)
		}
		if taken, err := r.chain.take(); err != nil {
			return nil, fmt.Errorf("reading back a large transaction: %w", err)
		} else if len(taken) > 0 {
			return taken, nil
		}
		now := time.Now()
		if r.otherEpoch && now.Sub(r.otherEpochTold) > epochPause {
			r.otherEpoch, r.otherEpochTold = false, now
			return nil, ErrOtherEpoch
		}
		if !now.Before(r.fillAt) {
			fill := r.fill
			if r.cursor == 0 && r.heard <= r.chain.version {
				fill = r.fillUntilLive
			}
			if err := fill(ctx); err != nil {
				return nil, err
			}
			continue
		}
		r.timer.Reset(r.fillAt.Sub(now))
		select {
		case message := <-r.live:
			r.receive(message)
		case <-r.timer.C:
		case <-ctx.Done():
		}
	}
	return nil, context.Cause(ctx)
}

// receive takes a live batch. One that is of no use now is dropped: the tailer still has it.
func (r *Reader) receive(message *nats.Msg) {
	b, _, err := parseBatch(message.Data)
	if err == nil && b.epoch != r.epoch {
		r.otherEpoch = true
		return
	}
	var f fit
	if err == nil && b.whole() {
		r.heard = max(r.heard, b.last)
		f, err = r.chain.offer(&b)
	}
	switch {
	case err != nil:
		r.log.logger.Warn("dropped a live batch", "error", err)
	case r.chain.version >= r.heard:
		r.cursor, r.gapAt, r.fillAt = 0, time.Time{}, time.Now().Add(silence)
	case f == beyond:
		r.fillAt = r.missed.Add(fillPause)
	}
}

// fillUntilLive is for when nothing is known to be missing. Silence often means that whoever is asked is frozen, and
// its successor's first batch must not wait for that answer.
func (r *Reader) fillUntilLive(ctx context.Context) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	filled := make(chan error)
	go func() { filled <- r.fill(ctx) }()
	select {
	case err := <-filled:
		return err
	case message := <-r.live:
		cancel()
		err := <-filled
		if !r.chain.full() {
			r.receive(message)
		}
		return err
	}
}

// fill fetches a little of what follows, so that it never keeps a live batch waiting for long.
func (r *Reader) fill(ctx context.Context) error {
	var progress bool
	var err error
	if r.cursor == 0 {
		progress, err = r.fillFromTailer(ctx)
	}
	if r.cursor != 0 || err != nil {
		progress, err = r.fillFromStream(ctx)
	}
	now := time.Now()
	switch {
	case progress:
		if err != nil {
			r.cursor = 0
		}
		return nil
	case errors.Is(err, ErrGap) && r.gapAt.IsZero():
		r.gapAt = now
	case errors.Is(err, ErrGap) && now.Sub(r.gapAt) > gapPatience:
		return err
	case err != nil:
		r.log.logger.Debug("cannot read the stream", "error", err)
	}
	if r.cursor, r.missed, r.fillAt = 0, now, now.Add(silence); err != nil || r.heard > r.chain.version {
		r.fillAt = now.Add(retryPause)
	}
	return nil
}

func (r *Reader) fillFromTailer(ctx context.Context) (progress bool, err error) {
	reply, err := r.log.fetch(ctx, recentSubject+r.epoch, r.chain.place().encode())
	if err != nil {
		return false, err
	}
	if reply.Header.Get(forgottenHeader) != "" {
		return false, errForgotten
	}
	if progress, err = r.join(reply.Data); !progress && len(reply.Data) > 0 {
		r.chain.dropSpool() // it is of some other commit than the tailer takes it for
	}
	return progress, err
}

func (r *Reader) fillFromStream(ctx context.Context) (progress bool, err error) {
	if r.cursor == 0 {
		if r.cursor, err = r.log.locate(ctx, r.epoch, r.chain.version); err != nil || r.cursor == 0 {
			r.cursor = 0
			return false, err
		}
	}
	// Were each small message a tick of its own, a node would gain on the tailer slowly or never.
	for began := time.Now(); !progress || !r.chain.full() && time.Since(began) < maxFill; {
		m, err := r.log.from(ctx, r.epoch, r.cursor)
		if err != nil {
			return progress, err
		}
		if m.sequence == 0 { // the tailer has the rest
			if r.cursor = 0; progress {
				return true, nil
			}
			return r.fillFromTailer(ctx)
		}
		r.cursor = m.sequence + 1
		more, err := r.join(m.data)
		if progress = progress || more; err != nil {
			return progress, err
		}
	}
	return true, nil
}

// join offers every batch of a fetched message. It returns ErrGap if they are damaged, or leave something out.
func (r *Reader) join(message []byte) (progress bool, _ error) {
	for len(message) > 0 && !r.chain.spool.complete() {
		b, rest, err := parseBatch(message)
		if err != nil || b.epoch != r.epoch {
			return progress, errors.Join(ErrGap, err)
		}
		switch f, err := r.chain.offer(&b); {
		case errors.Is(err, errDamaged), err == nil && f == beyond:
			return progress, errors.Join(ErrGap, err)
		case err != nil:
			r.log.logger.Error("cannot take a batch", "error", err)
			return progress, err
		case f == joined:
			progress, r.gapAt = true, time.Time{}
		}
		message = rest
	}
	return progress, nil
}
