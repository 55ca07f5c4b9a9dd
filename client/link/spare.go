package link

import (
	"time"

	"github.com/levada-sync/levada/protocol"
)

const (
	// A dial may be waiting for a dead machine, or for its turn in a crowd, and the client cannot tell which. So it is not given
	// up, which would lose its turn, but a spare races it after slowDial. A user who opens the app waits only slowFirstDial.
	slowDial, slowFirstDial = 3 * time.Second, 500 * time.Millisecond
	// spareRetry is the pause between spares that fail while the present socket stays silent.
	spareRetry = 400 * time.Millisecond
)

// spare is a second socket, to another node. It is dialed for one of three reasons.
//
// In a race, the present socket has been silent for suspiciously long. If the spare connects before the present socket
// speaks, it takes over. So a dead node is left early, while a client whose own network has stalled stays where it is.
//
// In a hand-over, the node has asked the client to move. The spare has the next node open the client's views, and takes
// over only when that is done. If it fails, the client stays until it is asked again. No race cuts it short: the next
// node would serve the client no sooner, and the present one may only be slow.
//
// To watch, the node has invited the client to keep a spare. That one is idle, and Live, until a race or a hand-over needs it.
type spare struct {
	socket
	racing    bool
	watches   bool          // it was dialed for that, and no hand-over has taken it
	patience  time.Duration // of one that is kept
	suspectAt time.Time     // when to start a race; zero if nothing is expected that soon
	failures  int           // of spares since the present socket was dialed, so that each tries another address
}

// isKept reports whether the spare is ready, and watching.
func (s *spare) isKept() bool { return s.phase == Live }

// mayTakeOver is false for a spare that its node still expects to stay idle.
func (s *spare) mayTakeOver() bool { return s.isKept() || s.phase != Waiting && !s.watches }

// trust notes that the present socket has spoken, which ends any race.
func (l *Link) trust(now time.Time) {
	if l.spare.racing && l.spare.isKept() {
		l.spare.racing, l.spare.deadline = false, now.Add(l.spare.patience)
	} else if l.spare.racing {
		l.dropSpare()
	}
	if l.spare.suspectAt = (time.Time{}); l.present.phase == Live {
		l.nodes.shunned, l.nodes.shunnedUntil = "", 0
	}
	if l.watch.rest == 0 {
		l.expectFrame(now)
	}
}

// Sent reports that the client has sent a message. The node then owes it a frame soon, even if it was idle.
func (l *Link) Sent(now time.Time) {
	if l.watch.rest > 0 {
		l.watch.rest, l.present.deadline = 0, Earliest(l.present.deadline, now.Add(l.patience()))
	}
	l.expectFrame(now)
}

func (l *Link) expectFrame(now time.Time) {
	if l.present.phase == Live && l.quickBeat > 0 && l.spare.suspectAt.IsZero() && !l.spare.racing {
		l.spare.suspectAt = now.Add(l.beat * 2 / 3) // a quick heartbeat takes under half of the long interval
	}
}

// suspect starts a race, or looks again after a hand-over that is under way.
func (l *Link) suspect(now time.Time) {
	if l.spare.phase != Waiting && !l.spare.watches && !l.spare.racing {
		l.spare.suspectAt = now.Add(spareRetry)
		return
	}
	l.nodes.shun(l.present.at)
	if !l.spare.mayTakeOver() {
		l.dropSpare()
		l.dialSpare(now, "")
	}
	if l.spare.suspectAt, l.spare.racing = (time.Time{}), true; l.spare.phase == Dialing {
		l.spare.deadline = l.spare.dialedAt.Add(protocol.DialTime)
		return
	}
	// One that is kept may be as dead as the present socket, if the client's own network has stalled.
	l.spare.deadline, l.out.SendSpare = now.Add(slowDial), &protocol.Ping{}
	l.send(now, &protocol.Ping{})
}

// move starts a hand-over, unless one is under way.
func (l *Link) move(now time.Time, m *protocol.Move) {
	if l.present.phase != Live || l.spare.phase != Waiting && !l.spare.watches {
		return
	}
	if l.unwatch(now); l.spare.isKept() && (m.Spare || Named(l.nodes.addrs, m.Try) == l.spare.at) {
		l.spare.watches, l.nodes.directed = false, true
		l.spareConnected(now)
		l.idleDials--
	} else {
		l.dropSpare()
		l.dialSpare(now, m.Try)
	}
}

// dialSpare goes to the present address only if there is no other. That one may be a load balancer's. Outside a race the
// client is still served, so a slow dial is given up, and the node's next request tries another address.
func (l *Link) dialSpare(now time.Time, try string) {
	at := l.nodes.suggested(l.present.at, try, 1+l.spare.failures%max(len(l.nodes.addrs)-1, 1))
	if l.present.phase == Dialing && !l.nodes.isShunning() || l.spare.watches && at != l.nodes.placed(l.present.at) {
		// One dead machine must not end both.
		at = l.nodes.offHost(at, host(l.Addr()))
	}
	l.spare.socket, l.out.DialSpare = l.nodes.newSocket(now, slowDial, at), l.nodes.addrs[at]
}

func (l *Link) spareConnected(now time.Time) {
	l.spare.phase, l.spare.deadline = Handshaking, now.Add(l.patience())
	if l.spare.racing {
		l.Leave(now, ErrSilent)
	} else {
		l.out.Prepare, l.out.SendToken = !l.spare.watches, l.spare.watches
	}
}

// HeardOnSpare takes a text frame that Heard did not accept.
func (l *Link) HeardOnSpare(now time.Time, number uint64, frame []byte) {
	if number != l.spare.number || l.spare.phase <= Dialing {
		return
	}
	message, _ := protocol.Unmarshal(frame)
	if _, refused := message.(*protocol.Error); refused || message == nil {
		l.spareFailed(now)
	} else if l.spare.watches {
		l.heardWatcher(now, message)
	} else if _, prepared := message.(*protocol.Prepared); !prepared {
		l.spare.deadline = now.Add(l.patience())
	} else {
		l.handedOver = true
		l.nodes.leave(l.present.at)
		l.promote(now, l.spare.socket)
	}
}

// promote puts the spare in the place of the present socket.
func (l *Link) promote(now time.Time, s socket) {
	l.dropSpare()
	l.present, l.spare, l.watch, l.out.Send = s, spare{}, watch{}, nil
	switch s.phase {
	case Live: // it may have broken unnoticed, so its node answers a hello at once
		l.spare.suspectAt, l.nodes.directed = now.Add(l.beat*2/3), true
		l.idleDials--
		fallthrough
	case Handshaking:
		l.beginHandshake(now)
	default:
		l.present.deadline = s.dialedAt.Add(protocol.DialTime)
		l.raceDialAfter(slowDial)
	}
}

// raceDialAfter plans no race once as many dials have been slow as there are addresses. The cause is then a crowd,
// whose dials races would double, and no single machine.
func (l *Link) raceDialAfter(wait time.Duration) {
	if l.slowDials < len(l.nodes.addrs) {
		l.spare.suspectAt = l.present.dialedAt.Add(wait)
	}
}

func (l *Link) spareFailed(now time.Time) {
	racing := l.spare.racing
	l.unwatch(now)
	l.dropSpare()
	l.spare.failures++
	if racing {
		l.spare.suspectAt = now.Add(spareRetry/2 + l.upTo(spareRetry))
	}
}

func (l *Link) dropSpare() {
	if l.spare.racing || l.present.phase == Dialing {
		l.spare.suspectAt = time.Time{}
	}
	l.spare.socket, l.spare.racing, l.spare.watches = socket{}, false, false
	l.out.DialSpare, l.out.Prepare, l.out.SendToken, l.out.SendSpare = "", false, false, nil
}
