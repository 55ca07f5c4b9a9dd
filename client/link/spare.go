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

// spare is a second socket, to another node. It is dialed for one of two reasons.
//
// In a race, the present socket has been silent for suspiciously long. If the spare connects before the present socket
// speaks, it takes over. So a dead node is left early, while a client whose own network has stalled stays where it is.
//
// In a hand-over, the node has asked the client to move. The spare has the next node open the client's views, and takes
// over only when that is done. If it fails, the client stays until it is asked again.
type spare struct {
	socket
	racing    bool
	suspectAt time.Time // when to start a race; zero if nothing is expected that soon
	failures  int       // of spares since the present socket was dialed, so that each tries another address
}

// trust notes that the present socket has spoken, which ends any race.
func (l *Link) trust(now time.Time) {
	if l.spare.racing {
		l.dropSpare()
	}
	if l.spare.suspectAt = (time.Time{}); l.present.phase == Live {
		l.nodes.shunned, l.nodes.shunnedUntil = "", 0
	}
	l.Sent(now)
}

// Sent reports that the client has sent a message. The node then owes it a frame soon, even if it was idle.
func (l *Link) Sent(now time.Time) {
	if l.present.phase == Live && l.quickBeat > 0 && l.spare.suspectAt.IsZero() && !l.spare.racing {
		l.spare.suspectAt = now.Add(l.beat * 2 / 3) // a quick heartbeat takes under half of the long interval
	}
}

// suspect starts a race. The spare of a hand-over joins it, and has won already if it is connected.
func (l *Link) suspect(now time.Time) {
	l.nodes.shun(l.present.at)
	l.spare.suspectAt, l.spare.racing = time.Time{}, true
	if l.spare.phase == Waiting {
		l.dialSpare(now, "")
	}
	if l.spare.phase == Dialing {
		l.spare.deadline = l.spare.dialedAt.Add(protocol.DialTime)
	} else {
		l.Leave(now, ErrSilent)
	}
}

// move starts a hand-over, unless one is under way.
func (l *Link) move(now time.Time, try string) {
	if l.present.phase == Live && l.spare.phase == Waiting {
		l.dialSpare(now, try)
	}
}

// dialSpare goes to the present address only if there is no other. That one may be a load balancer's. Outside a race the
// client is still served, so a slow dial is given up, and the node's next request tries another address.
func (l *Link) dialSpare(now time.Time, try string) {
	at := l.nodes.suggested(l.present.at, try, 1+l.spare.failures%max(len(l.nodes.addrs)-1, 1))
	if l.present.phase == Dialing && !l.nodes.isShunning() { // both would otherwise wait for one dead machine
		at = l.nodes.offHost(at, host(l.Addr()))
	}
	l.spare.socket, l.out.DialSpare = l.nodes.newSocket(now, slowDial, at), l.nodes.addrs[at]
}

func (l *Link) spareConnected(now time.Time) {
	l.spare.phase, l.spare.deadline = Handshaking, now.Add(l.patience())
	if l.spare.racing {
		l.Leave(now, ErrSilent)
	} else {
		l.out.Prepare = true
	}
}

// HeardOnSpare takes a text frame that Heard did not accept.
func (l *Link) HeardOnSpare(now time.Time, number uint64, frame []byte) {
	if number != l.spare.number || l.spare.phase != Handshaking {
		return
	}
	l.spare.deadline = now.Add(l.patience())
	switch message, _ := protocol.Unmarshal(frame); message.(type) {
	case *protocol.Prepared:
		l.handedOver = true
		l.nodes.leave(l.present.at)
		l.promote(now, l.spare.socket)
	case *protocol.Error, nil:
		l.spareFailed(now)
	}
}

// promote puts the spare in the place of the present socket.
func (l *Link) promote(now time.Time, s socket) {
	l.present, l.spare, l.out.Prepare = s, spare{}, false
	if s.phase == Handshaking {
		l.beginHandshake(now)
	} else {
		l.present.deadline, l.spare.suspectAt = s.dialedAt.Add(protocol.DialTime), s.dialedAt.Add(slowDial)
	}
}

func (l *Link) spareFailed(now time.Time) {
	racing := l.spare.racing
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
	l.spare.socket, l.spare.racing = socket{}, false
	l.out.DialSpare, l.out.Prepare = "", false
}
