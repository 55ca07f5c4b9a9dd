package fetch

import (
	"context"
	"errors"
	"io"
	"net/http"
	"slices"
	"syscall"
	"time"

	"golang.org/x/time/rate"

	"github.com/levada-sync/levada/internal/follow/peer"
)

const (
	chunkSize = 256 << 10

	// A transfer starts at the usual rate, in bytes a second, and reviews that in each round.
	leastRate, usualRate, mostRate = 16 << 20, 100 << 20, 2 << 30
	transferRound                  = 100 * time.Millisecond
	// A timer is a millisecond late, and the time that it loses must not be lost to the transfer.
	transferBurst = 4 * chunkSize
)

// Strain is what a node's clients are short of.
type Strain struct {
	Cores     bool
	LinkWaits int64 // rises whenever their frames find the link backed up
}

// throttle gives a transfer what the source's disk, link and cores have to spare.
type throttle struct {
	limiter *rate.Limiter
	idle    func() bool
	strain  func() Strain
}

func newThrottle(config GiverConfig) throttle {
	t := throttle{rate.NewLimiter(usualRate, transferBurst), config.Idle, config.Strain}
	if t.idle == nil {
		t.idle = func() bool { return false }
	}
	if t.strain == nil {
		t.strain = func() Strain { return Strain{} }
	}
	return t
}

// round is what a transfer has met since its rate was last reviewed.
type round struct {
	bytes         int
	took, reading time.Duration // in all, and of that for the disk
	before, after Strain
}

// nextRate leaves half of the disk's time to the clients. Full cores do not keep a transfer below the usual rate, since
// another node is what they need.
func (r round) nextRate(now rate.Limit) rate.Limit {
	next := min(now, rate.Limit(float64(r.bytes)/r.took.Seconds())) * 3 / 2
	switch {
	case r.after.LinkWaits > r.before.LinkWaits:
		next /= 2
	case r.after.Cores:
		next = max(next/2, min(next, usualRate))
	default:
		next = max(next, min(now, usualRate)) // the receiver may only have paused
	}
	return max(min(next, rate.Limit(float64(r.bytes)/r.reading.Seconds()/2), mostRate), leastRate)
}

// transfer is the source's end of a connection. It gives up on a receiver that stalls.
type transfer struct {
	throttle
	ctx      context.Context
	to       io.Writer
	requests io.Reader
	control  *http.ResponseController
	sent     int64

	round
	began, returned time.Time // the round; the last Read or Write
}

func (t *transfer) Read(p []byte) (int, error) {
	t.control.SetReadDeadline(time.Now().Add(peer.StallTimeout))
	if err := t.ctx.Err(); err != nil {
		return 0, err
	}
	n, err := t.requests.Read(p)
	if t.returned = time.Now(); errors.Is(err, io.ErrUnexpectedEOF) || errors.Is(err, syscall.ECONNRESET) { // it has hung up, wanting no more
		err = io.EOF
	}
	return n, err
}

func (t *transfer) Write(p []byte) (written int, _ error) {
	if t.began.IsZero() {
		t.began, t.before = time.Now(), t.strain()
	} else {
		t.reading += time.Since(t.returned)
	}
	defer func() { t.returned = time.Now() }()
	for chunk := range slices.Chunk(p, chunkSize) {
		t.control.SetWriteDeadline(time.Now().Add(peer.StallTimeout))
		if err := t.await(len(chunk)); err != nil {
			return written, err
		}
		n, err := t.to.Write(chunk)
		if written, t.sent = written+n, t.sent+int64(n); err != nil {
			return written, err
		}
	}
	return written, t.control.Flush()
}

func (t *transfer) await(bytes int) error {
	if t.bytes, t.took = t.bytes+bytes, time.Since(t.began); t.took > transferRound {
		t.after = t.strain()
		t.limiter.SetLimit(t.nextRate(t.limiter.Limit()))
		t.round, t.began = round{before: t.after}, time.Now()
	}
	if t.idle() {
		return t.ctx.Err()
	}
	return t.limiter.WaitN(t.ctx, bytes)
}
