package client

import (
	"errors"
	"time"

	"github.com/levada-sync/levada/protocol"
)

const (
	// A message of over wholeBytes goes in parts of partBytes.
	wholeBytes, partBytes = 16 << 10, 8 << 10
	// One part may always be unanswered, and more while they wait in the link for less than longestQueued.
	longestQueued = 250 * time.Millisecond

	// An uplink that is in use is looked at this often. It is given up after so many looks that find no sign of a receipt.
	lookGap      = 3 * time.Second
	mostUnheeded = 6
)

var errUnheard = errors.New("the node does not get the client's messages")

// uplink keeps a socket's messages in their order, and lets only a short time's worth of a long one into the link. So a fresh
// token never waits long behind it. protocol/README.md has the rules, under "Parts from the client".
type uplink struct {
	takesParts bool // the node does

	waiting  [][]byte
	begun    bool        // the first of them is the rest of a long message
	sentAt   []time.Time // of each unanswered part
	answered uint64
	spare    float64 // the window beyond one part
	// roundTrip is the least since a part last had the link to itself, or 0. A round trip can rise for good.
	roundTrip time.Duration

	unasked      bool // a write or a query has been sent since the last ask
	unaskedBytes int
	unheeded     int // looks
	timer        *time.Timer
}

func isAwaited(m protocol.Message) bool {
	switch m.(type) {
	case *protocol.Write, *protocol.Open:
		return true
	}
	return false
}

// watchUplink leaves a socket whose messages do not arrive. Its node's frames still come, so nothing else would.
func (c *Client) watchUplink(s *socket) {
	u := &s.uplink
	if u.timer != nil || !u.takesParts {
		return
	}
	u.timer = time.AfterFunc(lookGap, func() {
		c.tell(func(now time.Time) {
			if u.timer = nil; c.sockets[s.number] != s {
				return
			}
			if u.unheeded++; s.midway.Swap(false) || s.unapplied.Load() > 0 || len(u.sentAt) == 0 {
				u.unheeded = 0 // the receipt may be behind a long frame
			}
			if len(u.sentAt) == 0 && u.unasked && (u.answered == 0 || c.core.Status().Pending > 0) {
				u.ask(now, s.enqueue)
			}
			if u.unheeded >= mostUnheeded {
				c.core.GiveUp(now, s.number, errUnheard)
			} else if len(u.sentAt) > 0 {
				c.watchUplink(s)
			}
		})
	})
}

func (u *uplink) ask(now time.Time, send func(frame)) {
	text, _ := protocol.Marshal(&protocol.Ask{})
	u.sentAt, u.unasked, u.unaskedBytes = append(u.sentAt, now), false, 0
	send(frame{data: text})
}

func (u *uplink) stop() {
	if u.timer != nil {
		u.timer.Stop()
	}
}

// passes reports whether a message may overtake those that wait.
func passes(m protocol.Message) bool {
	switch m := m.(type) {
	case *protocol.Token, *protocol.Ping, *protocol.Watched:
		return true
	case *protocol.Got:
		return m.Settled == 0
	}
	return false
}

// got takes how many parts the node has read.
func (u *uplink) got(now time.Time, parts uint64) {
	u.unheeded = 0
	for ; u.answered < parts && len(u.sentAt) > 0; u.answered, u.sentAt = u.answered+1, u.sentAt[1:] {
		took := now.Sub(u.sentAt[0])
		if u.roundTrip == 0 || took < u.roundTrip {
			u.roundTrip = took
		}
		if took > u.roundTrip+longestQueued {
			u.spare = max(u.spare-0.5, 0)
		} else if u.begun {
			u.spare++
		}
	}
	if len(u.sentAt) == 0 {
		u.roundTrip = 0
	}
}

// pump sends what may go now.
func (u *uplink) pump(now time.Time, send func(frame)) {
	for len(u.waiting) > 0 {
		next := u.waiting[0]
		if !u.begun && (!u.takesParts || len(next) <= wholeBytes) {
			send(frame{data: next})
			if u.unaskedBytes += len(next); u.takesParts && u.timer != nil && u.unaskedBytes > wholeBytes {
				u.ask(now, send) // one question behind a long queue would be late on a slow link
			}
		} else if float64(len(u.sentAt)) >= 1+u.spare {
			return
		} else {
			n := min(len(next), partBytes)
			u.waiting[0], u.begun, u.sentAt = next[n:], n < len(next), append(u.sentAt, now)
			send(frame{protocol.AppendPart(nil, next[:n], !u.begun, true), true})
		}
		if !u.begun {
			u.waiting[0], u.waiting = nil, u.waiting[1:]
		}
	}
}
