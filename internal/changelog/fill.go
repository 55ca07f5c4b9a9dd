package changelog

import (
	"cmp"
	"context"
	"errors"
	"math/rand/v2"
	"time"
)

const (
	// After each fruitless attempt to fill a gap, the pause doubles between these.
	leastFillPause = 25 * time.Millisecond
	mostFillPause  = time.Second

	maxFill    = 20 * time.Millisecond // of reading the stream, before a look at the live batches
	gapTimeout = 3 * time.Second       // a tailer may be about to restore what the stream lost
)

var errRefused = errors.New("the tailer has asked this reader to wait")

// filling is the state of a reader that is fetching the batches of one gap.
type filling struct {
	fillAt    time.Time // when to ask for what follows
	notBefore time.Time // as a tailer has asked, or after a failure
	pause     time.Duration

	address string // of the tailer to ask; empty for whichever has the slot
	failed  string // the last address that did not answer
	rival   string // of another tailer, which has all of the commit whose parts are being fetched
	begun   bool   // the last request was granted

	missesParts bool // a live part has come that could not be joined

	cursor uint64    // the next sequence to read, while the stream is what the reader reads
	credit int       // bytes that the tailer still allows it to read there
	gapAt  time.Time // since when the stream has shown a gap
}

// noteGap chooses whom to ask, given a batch beyond the gap. A reader that holds parts stays with their tailer: asking
// two in turn would start the commit again each time.
func (r *Reader) noteGap(b *live, latest bool) {
	if spool := r.chain.spool; latest && (spool == nil || spool.tenure == b.tenure || r.address == "") {
		r.address = b.address
		if r.failed != "" && r.failed != b.address {
			r.failed, r.notBefore, r.pause = "", time.Time{}, 0
		}
	} else if latest && b.last > r.chain.version {
		r.rival = b.address
	}
	r.fillAt = r.notBefore
}

func (r *Reader) endFilling() {
	address := r.address
	r.filling = filling{fillAt: time.Now().Add(probeAfter), notBefore: r.notBefore}
	if r.chain.spool != nil {
		r.address = address
	}
}

// behind reports whether some tailer is known to have what the reader lacks.
func (r *Reader) behind() bool { return r.heard > r.chain.version || r.missesParts }

// fill fetches a little of what follows, so that it never keeps a live batch waiting for long.
func (r *Reader) fill(ctx context.Context) error {
	progress, err := r.fetch(ctx)
	now := time.Now()
	switch {
	case progress:
		r.pause, r.fillAt = 0, r.notBefore
		if err != nil {
			r.cursor, r.credit = 0, 0
		}
		if r.heard > 0 && r.chain.version >= r.heard && r.chain.spool == nil { // live batches bring the rest
			r.endFilling()
		}
		return nil
	case ctx.Err() != nil:
		return nil
	case errors.Is(err, errRefused):
		r.fillAt = r.notBefore
		return nil
	case errors.Is(err, ErrGap) && r.gapAt.IsZero():
		if r.gapAt = now; r.Lost != nil && r.Lost(ctx) {
			return err
		}
	case errors.Is(err, ErrGap) && now.Sub(r.gapAt) > gapTimeout:
		return err
	case err != nil:
		r.log.logger.Debug("cannot fill a gap", "error", err)
	}
	if !errors.Is(err, context.DeadlineExceeded) { // a slow stream must not be searched again
		r.cursor = 0
	}
	r.credit, r.begun, r.pause = 0, false, min(max(2*r.pause, leastFillPause), mostFillPause)
	r.notBefore = later(r.notBefore, now.Add(r.pause/2+rand.N(r.pause)))
	r.fillAt = r.notBefore
	if err == nil && r.heard <= r.chain.version {
		r.fillAt, r.missesParts = now.Add(probeAfter), false
	} else if err == nil && r.pause == mostFillPause && r.rival != "" { // a former primary's tailer can begin a commit, and never end it
		r.address, r.rival = r.rival, ""
	}
	return nil
}

// fetch asks a tailer first. It reads the stream only with that tailer's leave, or when no tailer answers.
func (r *Reader) fetch(ctx context.Context) (progress bool, err error) {
	if r.credit <= 0 {
		progress, err = r.fillFromTailer(ctx)
		_, heard := r.log.failover.best()
		switch {
		case progress || err == nil:
			r.cursor = 0
			return progress, err
		case errors.Is(err, errRefused), ctx.Err() != nil, errors.Is(err, context.DeadlineExceeded) && heard:
			return false, err
		}
		r.credit = streamGrant
	}
	return r.fillFromStream(ctx)
}

func (r *Reader) fillFromTailer(ctx context.Context) (progress bool, err error) {
	q := fetchRequest{from: r.chain.position(), begun: r.begun}
	if len(r.ahead) > 0 {
		q.through = r.ahead[0].after
	}
	address := cmp.Or(r.address, recentSubject+r.epoch)
	reply, err := r.log.fetch(ctx, address, q.encode())
	if err != nil {
		r.address, r.failed = "", address
		return false, err
	}
	wait, _ := time.ParseDuration(reply.Header.Get(waitHeader))
	r.notBefore, r.begun = time.Now().Add(wait), reply.Header.Get(refusedHeader) == ""
	switch {
	case !r.begun:
		return false, errRefused
	case reply.Header.Get(evictedHeader) != "":
		return false, errEvicted
	}
	if progress, err = r.join(reply.Data); !progress && len(reply.Data) > 0 {
		r.chain.dropSpool() // it is of some other commit than the tailer takes it for
	}
	return progress, err
}

func (r *Reader) fillFromStream(ctx context.Context) (progress bool, err error) {
	if r.cursor == 0 {
		if r.cursor, err = r.log.stream.locate(ctx, r.epoch, r.chain.version); err != nil || r.cursor == 0 {
			r.cursor = 0
			return false, err
		}
	}
	// Were each small message a tick of its own, a node would gain on the tailer slowly or never.
	for began := time.Now(); !progress || r.credit > 0 && !r.chain.full() && time.Since(began) < maxFill; {
		m, err := r.log.stream.from(ctx, r.epoch, r.cursor)
		if err != nil {
			return progress, err
		}
		if m.sequence == 0 { // the tailer has the rest
			r.cursor, r.credit = 0, 0
			return progress, nil
		}
		r.cursor, r.credit = m.sequence+1, r.credit-len(m.data)
		more, err := r.join(m.data)
		progress = progress || more
		if err != nil {
			return progress, err
		}
		if progress && len(r.ahead) > 0 && r.ahead[0].after <= r.chain.version {
			r.cursor, r.credit = 0, 0
		}
	}
	return true, nil
}

// join offers every batch of a fetched message. It returns ErrGap if they are damaged, or leave something out.
func (r *Reader) join(message []byte) (progress bool, _ error) {
	for len(message) > 0 && !r.chain.blocked() {
		b, rest, err := parseBatch(message)
		if err != nil || b.epoch != r.epoch {
			return progress, errors.Join(ErrGap, err)
		}
		switch f, err := r.chain.offer(&b); {
		case errors.Is(err, errDamaged), err == nil && f == afterGap:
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
