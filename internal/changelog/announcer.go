package changelog

import (
	"context"
	"errors"
	"time"
)

const (
	pulseGap = 100 * time.Millisecond
	// While the first tailer is well, the second says only that it is there.
	presenceGap = 500 * time.Millisecond
	lateness    = 250 * time.Millisecond // of the first, after which the second speaks
	settled     = time.Second            // so long on time, a first on the second's machine relieves it
	liveBurst   = 50 * time.Millisecond  // of the audience's price, that may be sent at once
)

var errRelieved = errors.New("the slot is now held on this machine, so a second tailer is of more use elsewhere")

// announcer sends a window's batches to everyone, beside the stream: their commits are already safe in Postgres.
// It never sends what it has heard, from itself or from another tailer, and sends again what it has not.
type announcer struct {
	*publisher
	hearing hearing

	way    *way
	sent   uint64    // on this way, or heard
	spoke  time.Time // when anything was last sent
	paid   time.Time // when the audience will have had all that was
	needed time.Time // when the first was last late
}

func (p *publisher) announce(ctx context.Context, seen uint64) error {
	a := &announcer{publisher: p}
	a.hearing.saw(p.epoch, seen)
	a.hearing.first.spoke = time.Now()
	defer p.log.lanes.listen(func(b *live) {
		if b.epoch == p.epoch {
			a.hearing.hear(b)
		}
	})()
	for timer := time.NewTimer(0); ctx.Err() == nil; {
		now, h := time.Now(), a.hearing.get()
		speaking := !p.second || a.firstIsLate(&h, now)
		if p.second && a.relieved(&h, speaking, now) {
			return errRelieved
		}
		if wait := a.step(&h, speaking, now); wait > 0 {
			timer.Reset(min(wait, pulseGap/2))
			select {
			case <-p.window.unsent:
			case <-timer.C:
			case <-ctx.Done():
			}
		}
	}
	return ctx.Err()
}

// firstIsLate is false while the first's commits come, however late: then the servers are probably overloaded, and a
// second voice would make it worse.
func (a *announcer) firstIsLate(h *heard, now time.Time) bool {
	if now.Sub(h.first.delivered) < lateness {
		return false
	}
	lacked, ok := a.window.next(h.first.version)
	return now.Sub(h.first.spoke) > lateness || ok && now.Sub(lacked.added) > lateness
}

func (a *announcer) relieved(h *heard, speaking bool, now time.Time) bool {
	if speaking && now.Sub(a.needed) > warnEvery {
		a.log.logger.Info("the slot's holder is late, so this second tailer speaks for it")
	}
	if speaking {
		a.needed = now
	}
	return h.first.near && h.first.run != a.covers && now.Sub(a.needed) > settled
}

// step sends one batch or pulse if any is due, and otherwise says how long that will take.
func (a *announcer) step(h *heard, speaking bool, now time.Time) (wait time.Duration) {
	if way := a.log.lanes.way.Load(); way != a.way {
		a.way, a.sent = way, 0
	}
	if !a.way.up.Load() {
		return pulseGap
	}
	a.sent = max(a.sent, h.version)
	next, waiting := a.window.next(a.sent)
	gap, version := presenceGap, uint64(0)
	if speaking {
		gap, version = pulseGap, min(a.sent, a.window.last())
	}
	wait = a.spoke.Add(gap).Sub(now)
	if waiting && speaking {
		if !a.paid.After(now) {
			a.send(&next.batch, now)
			a.sent = next.last
			return 0
		}
		if wait > 0 {
			return min(wait, a.paid.Sub(now))
		}
	}
	if wait <= 0 {
		a.send(pulse(a.epoch, a.run, version), now)
	}
	return wait
}

// send spares the readers a large commit's parts, which would flood them. The pulse that stands for it shows a gap,
// which each fills in its turn.
func (a *announcer) send(b *batch, now time.Time) {
	if !b.whole() {
		b = pulse(b.epoch, b.run, b.last)
	}
	_ = a.way.conn.PublishRequest(liveSubject, a.addresses[a.way.index], b.encoded) // readers fetch what they miss
	a.spoke, a.paid = now, later(a.paid, now.Add(-liveBurst)).Add(a.audience.price(len(b.encoded)))
}

func pulse(epoch string, run, version uint64) *batch {
	b := &batch{epoch: epoch, run: run, after: version, last: version}
	b.seal(nil)
	return b
}

func later(a, b time.Time) time.Time {
	if a.After(b) {
		return a
	}
	return b
}
