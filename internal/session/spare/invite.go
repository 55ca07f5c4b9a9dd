package spare

import (
	"context"
	"sync/atomic"
	"time"

	"github.com/levada-sync/levada/internal/session/watch"
	"github.com/levada-sync/levada/internal/sys/clock"
)

const (
	// A spare's handshake takes 0.6 ms, so invitations inviteGap apart cost another node a quarter of a core.
	inviteGap = 2500 * time.Microsecond
	// So many may be unanswered. On a slow network, more handshakes at once would look like a crowd.
	mostUnanswered, answerTime = 32, time.Second

	// The pause before an invitation doubles with each, up to mostDoublings times, and starts anew once a spare has
	// lasted for provenBeats.
	mostDoublings, provenBeats = 9, 20
)

// Cover is what a node knows of the spare of one of its own clients. The zero value is of a client that is never invited.
type Cover struct {
	by         atomic.Pointer[watch.Peer]
	since      atomic.Int64 // the uptime of its last change, or of the last invitation
	tries      atomic.Int32
	unanswered atomic.Bool
	doubtful   atomic.Bool // the last invitation has brought no spare, or its node has fallen silent
}

// pause returns how long after its last change the client is to be invited. It is most often so short that the client
// needs no quick heartbeat meanwhile, but one that leaves at once still costs nothing.
func (c *Cover) pause(beat time.Duration) time.Duration {
	first := beat / 6
	if c.doubtful.Load() {
		first = beat / 2 // a dial may be under way, or a crowd about to come
	}
	return first << min(c.tries.Load(), mostDoublings)
}

// Begin lets the client be invited.
func (c *Cover) Begin() { c.since.Store(int64(clock.Uptime())) }

// Begun reports whether Begin has been called.
func (c *Cover) Begun() bool { return c.since.Load() != 0 }

// Answer takes the node that the client says is watching, or nil.
func (c *Cover) Answer(by *watch.Peer) {
	if c.Begun() {
		c.Begin()
		if c.by.Store(by); by != nil {
			c.doubtful.Store(false)
		}
		c.unanswered.Store(false)
	}
}

// Watched reports whether another node would tell the client of this one's death.
func (c *Cover) Watched() bool { return c.by.Load().Watches() }

// Client is one of a node's own.
type Client interface {
	Cover() *Cover
	// Invite sends the client that message, unless it is still arriving or about to leave.
	Invite() bool
	// Rouse ends its rest, since nobody watches for it any more.
	Rouse()
}

// Inviter keeps a node's clients supplied with spares.
type Inviter[C Client] struct {
	Beat    time.Duration
	Clients func(into []C) []C
	HasRoom func() bool // whether a spare would be taken now, and cost no crowd anything

	Watched atomic.Int64 // how many clients had a spare at the last look

	latest [mostUnanswered]*Cover // that were invited; a ring
	sent   int
}

// Run invites until the context ends.
func (in *Inviter[C]) Run(ctx context.Context) {
	for all := []C(nil); clock.Sleep(ctx, in.Beat/12); clear(all) {
		if in.sent == 0 && !in.HasRoom() { // nobody has a spare to lose, or could get one
			continue
		}
		all = in.Clients(all[:0])
		due := in.review(all)
		// Each round is short, so that clients whose watcher has died are not kept waiting for the next.
		for began, i := time.Now(), 0; i < len(due) && time.Since(began) < in.Beat/3 && in.HasRoom(); i++ {
			in.invite(ctx, due[i])
			clock.Sleep(ctx, time.Until(began.Add(time.Duration(i+1)*inviteGap)))
		}
	}
}

// review rouses the clients whose watcher has gone, and returns those that are due an invitation, in the same slice.
func (in *Inviter[C]) review(all []C) (due []C) {
	now, watched := clock.Uptime(), int64(0)
	due = all[:0]
	for _, client := range all {
		c := client.Cover()
		by, since := c.by.Load(), time.Duration(c.since.Load())
		switch {
		case since == 0:
		case by.Watches():
			if watched++; now-since > provenBeats*in.Beat && c.tries.Load() > 0 {
				c.tries.Store(0)
			}
		case by != nil:
			if c.by.CompareAndSwap(by, nil) {
				c.Begin()
				c.doubtful.Store(true)
				client.Rouse()
			}
		case now-since >= c.pause(in.Beat):
			due = append(due, client)
		}
	}
	in.Watched.Store(watched)
	return due
}

func (in *Inviter[C]) invite(ctx context.Context, client C) {
	c, oldest := client.Cover(), &in.latest[in.sent%mostUnanswered]
	for o := *oldest; o != nil && o.unanswered.Load() && clock.Uptime()-time.Duration(o.since.Load()) < answerTime; {
		if !clock.Sleep(ctx, inviteGap) {
			return
		}
	}
	wasDoubtful := c.doubtful.Swap(true) // first, since the answer can come at once
	if c.unanswered.Store(true); client.Invite() {
		c.Begin()
		c.tries.Add(1)
		*oldest, in.sent = c, in.sent+1
	} else {
		c.doubtful.Store(wasDoubtful)
	}
}
