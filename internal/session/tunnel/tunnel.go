package tunnel

import (
	"context"
	"errors"
	"net"
	"os"
	"slices"
	"sync/atomic"
	"time"

	"github.com/levada-sync/levada/internal/session/gateway"
)

const (
	// mostUnconfirmed bounds the bytes that a tunnel keeps for its client. A response ends there, or once it has
	// enoughForResponse and nothing more is waiting, so that the next request confirms them.
	mostUnconfirmed, enoughForResponse = 256 << 10, 32 << 10
	// gatherTime lets frames that follow each other closely share a response.
	gatherTime = 2 * time.Millisecond
	// A waiting request has room for a heartbeat or a small patch, and doubles that as bytes come.
	leastRoom = 512
)

// tunnel is one connection to the gateway, with a count of the bytes that have passed each way. It has no goroutine: the
// client's requests move the bytes. While none does, the gateway sees a socket that is busy, and merges its patches.
type tunnel struct {
	pipe     gateway.Pipe
	expiry   *time.Timer
	requests atomic.Int32 // that are being answered

	reading turn // for the body of a send
	sending turn
	taken   uint64 // bytes that the gateway has read; belongs to the request with that turn

	receiving   turn
	confirmed   atomic.Uint64 // bytes that the client is known to have; written with that turn
	unconfirmed []byte        // those that follow; belongs to the request with that turn
}

var errOutOfStep = errors.New("the request's offset is not one that the client can be at")

// send gives the gateway those bytes that it has not had, for as long as it reads them within the deadline. They begin at
// an offset. It returns how many the gateway has had in all.
func (t *tunnel) send(ctx context.Context, at uint64, bytes []byte, deadline time.Time) (taken uint64, err error) {
	err = t.sending.run(ctx, func() { _ = t.pipe.SetWriteDeadline(past) }, func(ctx context.Context) (err error) {
		_ = t.pipe.SetWriteDeadline(deadline)
		if at <= t.taken && t.taken-at < uint64(len(bytes)) && ctx.Err() == nil {
			var n int
			n, err = t.pipe.Write(bytes[t.taken-at:])
			t.taken += uint64(n)
		}
		taken = t.taken
		return unlessTimeout(err)
	})
	return taken, err
}

// response is where a tunnel's bytes go.
type response interface {
	// write sends the bytes at once, unless they are the last.
	write(bytes []byte, last bool) error
	// interrupt ends a write that is blocked. Another goroutine calls it.
	interrupt()
}

// asked is when a response is to end.
type asked struct {
	streaming bool // otherwise it ends once it has any bytes
	deadline  time.Time
	most      int // bytes
}

// receive writes the bytes from an offset on.
func (t *tunnel) receive(ctx context.Context, from uint64, a asked, w response) error {
	if from < t.confirmed.Load() { // a late copy of an earlier request must not take the turn
		return errOutOfStep
	}
	interrupt := func() {
		_ = t.pipe.SetReadDeadline(past)
		w.interrupt()
	}
	return t.receiving.run(ctx, interrupt, func(ctx context.Context) error {
		had := from - t.confirmed.Load()
		if had > uint64(len(t.unconfirmed)) {
			return errOutOfStep
		}
		t.confirmed.Store(from)
		t.unconfirmed = append([]byte(nil), t.unconfirmed[had:]...)
		for written, err := 0, t.gather(ctx); ; {
			n := min(len(t.unconfirmed), a.most)
			if n == 0 && err != nil {
				return err
			}
			enough := n >= min(enoughForResponse, a.most) || n > 0 && !a.streaming
			last := err != nil || enough || ctx.Err() != nil || !time.Now().Before(a.deadline)
			if w.write(t.unconfirmed[written:n], last) != nil || last {
				return nil
			}
			written = n
			if err = t.read(ctx, a.deadline); err == nil && (!a.streaming || len(t.unconfirmed) == cap(t.unconfirmed)) {
				err = t.gather(ctx)
			}
		}
	})
}

// gather reads for as long as the gateway has something more at once.
func (t *tunnel) gather(ctx context.Context) error {
	for n, end := -1, time.Now().Add(8*gatherTime); n < len(t.unconfirmed) && time.Now().Before(end); {
		n = len(t.unconfirmed)
		if err := t.read(ctx, time.Now().Add(gatherTime)); err != nil {
			return err
		}
	}
	return nil
}

// read adds what the gateway writes next, unless the tunnel is full. To add nothing by the deadline is no error.
func (t *tunnel) read(ctx context.Context, deadline time.Time) error {
	n := len(t.unconfirmed)
	if _ = t.pipe.SetReadDeadline(deadline); ctx.Err() != nil || n >= mostUnconfirmed {
		return nil
	}
	if cap(t.unconfirmed)-n < leastRoom {
		t.unconfirmed = slices.Grow(t.unconfirmed, max(n, leastRoom))
	}
	more, err := t.pipe.Read(t.unconfirmed[n:min(cap(t.unconfirmed), mostUnconfirmed)])
	t.unconfirmed = t.unconfirmed[:n+more]
	return unlessTimeout(err)
}

var past = time.Unix(1, 0)

func unlessTimeout(err error) error {
	if err == nil || errors.Is(err, os.ErrDeadlineExceeded) {
		return nil
	}
	return net.ErrClosed
}
