package changelog

import (
	"context"
	"errors"
	"sync/atomic"
	"time"
)

const (
	keepaliveGap = 100 * time.Millisecond
	// While the first tailer is well, the second sends only keepalives, and those less often.
	standbyKeepaliveGap = 500 * time.Millisecond
	takeoverAfter       = 250 * time.Millisecond // how late the first tailer may be before the second sends its batches
	// A second tailer resigns once a first on its own machine has been on time for this long.
	handBackAfter = time.Second
	liveBurst     = 50 * time.Millisecond // of the subscribers' cost, that may be sent at once
)

var errRelieved = errors.New("the slot is now held on this machine, so a second tailer is of more use elsewhere")

// broadcaster sends the buffer's batches to every subscriber. It does not wait for them to be stored, since their
// commits are already safe in Postgres.
//
// It subscribes to the live batches itself, and takes that echo as the acknowledgement. So it never sends a batch that
// has come back, from itself or from another tailer, and after a failover it sends again those that have not.
type broadcaster struct {
	*publisher
	monitor  tailerMonitor
	logQuick atomic.Bool // the log's server has lately answered at once; only a second tailer asks

	selection *selection
	sent      uint64    // the latest version that was sent during this selection, or has come back
	parts     uint32    // how many parts of the next commit have been sent
	sentAt    time.Time // when anything was last sent
	paid      time.Time // when the servers will have delivered all that was sent
	needed    time.Time // when the first was last late
}

func (p *publisher) broadcast(ctx context.Context, seen uint64) error {
	a := &broadcaster{publisher: p}
	a.monitor.saw(p.epoch, "", seen)
	a.monitor.first.sentAt = time.Now()
	defer p.log.failover.listen(func(b *live) {
		if b.epoch == p.epoch {
			a.monitor.hear(b)
		}
	})()
	if p.second {
		go a.timeLog(ctx)
	}
	for timer := time.NewTimer(0); ctx.Err() == nil; {
		now, h := time.Now(), a.monitor.get()
		takingOver := !p.second || a.firstIsLate(&h, now)
		if p.second && a.relieved(&h, takingOver, now) {
			return errRelieved
		}
		if wait := a.step(&h, takingOver, now); wait > 0 {
			timer.Reset(min(wait, keepaliveGap/2))
			select {
			case <-p.buffer.unsent:
			case <-timer.C:
			case <-ctx.Done():
			}
		}
	}
	return ctx.Err()
}

// timeLog keeps logQuick. The server's answer waits behind whatever batches it has for this process.
func (a *broadcaster) timeLog(ctx context.Context) {
	for sleep(ctx, standbyKeepaliveGap) {
		n := a.log.failover.selection.Load()
		a.logQuick.Store(n.up.Load() && n.conn.FlushTimeout(keepaliveGap) == nil)
	}
}

// firstIsLate is false while the first tailer's commits keep coming through a log that is slow itself, however late. A
// second sender would make that worse.
func (a *broadcaster) firstIsLate(h *tailerStatus, now time.Time) bool {
	if now.Sub(h.first.delivered) < takeoverAfter && !a.logQuick.Load() {
		return false
	}
	lacked, ok := a.buffer.next(h.first.version)
	return now.Sub(h.first.sentAt) > takeoverAfter || ok && now.Sub(lacked.added) > takeoverAfter
}

func (a *broadcaster) relieved(h *tailerStatus, takingOver bool, now time.Time) bool {
	if takingOver && now.Sub(a.needed) > warnEvery {
		a.log.logger.Info("the slot's holder is late, so this second tailer speaks for it")
	}
	if takingOver {
		a.needed = now
	}
	return h.first.near && h.first.tenure != a.covers && now.Sub(a.needed) > handBackAfter
}

// step sends one batch or keepalive if any is due. Otherwise it returns how long it is until one will be.
func (a *broadcaster) step(h *tailerStatus, takingOver bool, now time.Time) (wait time.Duration) {
	if selection := a.log.failover.selection.Load(); selection != a.selection {
		a.selection, a.sent, a.parts = selection, a.start, 0
	}
	if !a.selection.up.Load() {
		return keepaliveGap
	}
	if a.parts == 0 { // readers stay with the tailer whose parts they have, even if another is done first
		a.sent = max(a.sent, h.version)
	}
	gap, version := standbyKeepaliveGap, uint64(0)
	if takingOver {
		gap, version = keepaliveGap, min(a.sent, a.buffer.last())
	}
	wait = a.sentAt.Add(gap).Sub(now)
	if next := a.due(takingOver); next != nil {
		if !a.paid.After(now) {
			a.send(next, now)
			end := positionAfter(next)
			a.sent, a.parts = max(a.sent, end.version), end.parts
			return 0
		}
		if wait > 0 {
			return min(wait, a.paid.Sub(now))
		}
	}
	if wait <= 0 {
		a.send(keepalive(a.epoch, a.tenure, version), now)
	}
	return wait
}

// due returns the batch to send next, or nil.
//
// Only the first tailer sends parts. Those of two cannot be joined, so a second one's would mostly be wasted. It sends a keepalive
// in their place, as does a first that has forgotten one. Each reader then sees a gap, and fetches the parts.
func (a *broadcaster) due(takingOver bool) *batch {
	if !takingOver {
		return nil
	}
	if part, ok := a.buffer.nextPart(position{a.sent, a.tenure, a.parts}); ok && !a.second {
		return &part.batch
	}
	switch next, ok := a.buffer.next(a.sent); {
	case !ok:
		return nil
	case next.whole():
		return &next.batch
	default:
		return keepalive(a.epoch, a.tenure, next.last)
	}
}

func (a *broadcaster) send(b *batch, now time.Time) {
	_ = a.selection.conn.PublishRequest(liveSubject, a.addresses[a.selection.index], b.encoded) // readers fetch what they miss
	a.sentAt, a.paid = now, later(a.paid, now.Add(-liveBurst)).Add(a.subscribers.cost(len(b.encoded)))
}

func keepalive(epoch string, tenure, version uint64) *batch {
	b := &batch{epoch: epoch, tenure: tenure, after: version, last: version}
	b.seal(nil)
	return b
}

func later(a, b time.Time) time.Time {
	if a.After(b) {
		return a
	}
	return b
}
