// Package link decides which node a client is connected to: when to dial, how long to back off, when silence means
// that the node is dead, and how to move to another node without a gap. It knows nothing of queries or rows.
//
// A Link has one present socket, which carries the protocol, and at times a spare one that may take its place
// (spare.go, watch.go). It has no clock, connection or goroutine: events and the time go in, and Effects come out. One goroutine
// at a time may use it.
package link

import (
	"errors"
	"math"
	"math/rand/v2"
	"time"

	"github.com/levada-sync/levada/protocol"
)

const (
	defaultBeat  = 3 * time.Second // until a welcome says otherwise
	firstBackoff = 100 * time.Millisecond
	maxBackoff   = 5 * time.Second
	provenAfter  = time.Second // a socket that has worked for this long starts the back-off anew
	shunnedDials = 4           // that pass over a silent host; it may be the only one that works, if the client's network was at fault
	strayFor     = time.Minute // how long the network may hold up a request

	// A dial that is refused has cost no node anything. A balancer refuses some until it has noticed that a node is dead,
	// and the unluckiest of a crowd meets a dozen in a row. So the back-off doubles only with every fourth.
	refusedDial = 0.25
)

// ErrSilent is a reason for a Hangup, besides the node's own *protocol.Error and the socket's.
var ErrSilent = errors.New("the node did not answer in time")

// ErrMistaken is another, which Mistaken gives.
var ErrMistaken = errors.New("the replica's brief content was not enough")

// Phase is how far a socket has come.
type Phase uint8

// The phases, in the order in which a socket goes through them.
const (
	Waiting     Phase = iota // there is no socket: the client waits for the back-off, a token, or the app
	Dialing                  // the connection is being opened
	Handshaking              // the first message has been sent
	Loading                  // the welcome has come
	Live                     // the first patch has been applied
)

// Effects is what the owner of a Link must do. It keeps its connections by number, and closes each one that is neither
// Socket nor Spare.
type Effects struct {
	Hangup error // the present socket has ended for this reason, and the app is disconnected

	Socket    uint64 // the number of the present socket, or 0; it may be the former Spare
	Dial      string // if set, open Socket to this address
	SendHello bool   // send a hello on Socket; if this comes with Dial, then in the upgrade request if it fits

	Spare     uint64 // the number of the spare socket, or 0
	DialSpare string // if set, open Spare to this address
	Prepare   bool   // send a prepare message on Spare
	SendToken bool   // send a token message on Spare

	Send, SendSpare protocol.Message // if set, on Socket and on Spare
}

// socket is one connection, or the lack of one.
type socket struct {
	number      uint64 // 0 while Waiting
	at          int    // the index of its address; while Waiting, that of the next dial
	phase       Phase
	dialedAt    time.Time
	helloInDial bool      // its hello was asked for with the dial
	worksSince  time.Time // when it became live or was first midway
	deadline    time.Time // when it is given up unless something comes; while Waiting, the end of the back-off
}

// Link is one client's connection to a cluster.
type Link struct {
	// EarlyHello has a dial come with its hello, which saves a round trip. After a dial that failed there is none, since
	// the cause may be a proxy that refuses it.
	EarlyHello bool

	nodes  nodes
	random *rand.Rand
	out    Effects

	present socket
	spare   spare
	watch   watch

	idleDials  int       // spares that were dialed to watch, and were never used
	failures   float64   // sockets that ended since one was last proven, of which a refused dial counts as refusedDial
	slowDials  int       // that waited for slowDial and then failed, since the client was last live
	handedOver bool      // the present socket took over from a live one, and has yet to have its first patch
	dialFailed bool      // since the client was last live
	outage     bool      // a try to connect has failed since then, or a node has ended an epoch
	mistaken   bool      // a node has mistaken a row by the client's brief content since then
	strayUntil time.Time // until when the hello of a dial that was given up may yet reach a node

	beat, quickBeat time.Duration // as the last welcome gave them; quickBeat is 0 if it gave none
}

// New returns a Link that dials at its first Tick. There must be at least one address.
func New(addrs []string, random *rand.Rand, now time.Time) *Link {
	return &Link{nodes: nodes{addrs: Order(addrs, random)}, random: random, present: socket{deadline: now}, beat: defaultBeat}
}

// Take returns the effects of all calls since the last.
func (l *Link) Take() Effects {
	out := l.out
	out.Socket, out.Spare, l.out = l.present.number, l.spare.number, Effects{}
	return out
}

// Phase returns that of the present socket.
func (l *Link) Phase() Phase { return l.present.phase }

// Online reports whether the app should see the client as connected. A hand-over does not interrupt that.
func (l *Link) Online() bool { return l.present.phase == Live || l.handedOver }

// Addr returns the address of the present socket, or of the next dial.
func (l *Link) Addr() string { return l.nodes.addrs[l.present.at] }

// Addrs returns the addresses in the order in which they are tried. They must not be changed.
func (l *Link) Addrs() []string { return l.nodes.addrs }

// StartAt makes the first dial go to Addrs()[i], counting round the list.
func (l *Link) StartAt(i int) { l.present.at = i % len(l.nodes.addrs) }

// Dialed returns how many sockets have been dialed, apart from spares that have only ever watched.
func (l *Link) Dialed() int { return int(l.nodes.dialed) - l.idleDials }

// Movable reports whether a node may send the client on to another, only to even out the load.
func (l *Link) Movable() bool { return len(l.nodes.addrs) > 1 && !l.nodes.directed }

// Brief reports whether the client should describe its replica by a brief content: in a hello, or when it is asked.
//
// That is less than half as long, but takes another round trip, and now and then another connection. So it is for
// outages, in which all clients upload at once and may have to try several times. It is not for an ordinary resume, nor
// for a hand-over, which must not fail.
func (l *Link) Brief(asked bool) bool {
	return (asked || l.outage) && !l.mistaken && !l.handedOver
}

// Mistaken reports that the node has taken a row for another by a brief content. The client connects to it again.
func (l *Link) Mistaken(now time.Time) {
	l.mistaken, l.failures = true, 0
	l.Reconnect(now, ErrMistaken)
}

// patience is how long a socket may be silent before it is given up, even if no other node can be reached.
func (l *Link) patience() time.Duration { return l.beat * 16 / 10 }

// Deadline returns when Tick must next be called, or zero if never. Both take whether the client may dial, which it may
// not without a token, for example.
func (l *Link) Deadline(mayDial bool) time.Time {
	if l.present.phase == Waiting && !mayDial {
		return time.Time{}
	}
	return Earliest(l.present.deadline, l.spare.deadline, l.spare.suspectAt, l.watch.tellAt)
}

// Earliest returns the first of the times that are not zero.
func Earliest(times ...time.Time) (first time.Time) {
	for _, t := range times {
		if !t.IsZero() && (first.IsZero() || t.Before(first)) {
			first = t
		}
	}
	return first
}

func due(t, now time.Time) bool { return !t.IsZero() && !t.After(now) }

// Tick does whatever has come due.
func (l *Link) Tick(now time.Time, mayDial bool) {
	if due(l.spare.deadline, now) {
		l.spareFailed(now)
	}
	if l.present.phase != Waiting && due(l.present.deadline, now) {
		l.nodes.shun(l.present.at)
		l.Leave(now, ErrSilent)
	}
	if l.present.phase == Waiting && mayDial && due(l.present.deadline, now) {
		l.present = l.nodes.newSocket(now, protocol.DialTime, l.present.at)
		l.present.helloInDial = l.EarlyHello && !l.dialFailed
		l.out.Dial, l.out.SendHello = l.Addr(), l.present.helloInDial
		if l.failures == 0 && len(l.nodes.addrs) > 1 { // later dials come in crowds, and are patient
			l.raceDialAfter(slowFirstDial)
		} else {
			l.raceDialAfter(slowDial)
		}
	}
	if due(l.spare.suspectAt, now) {
		l.suspect(now)
	}
	if due(l.watch.tellAt, now) {
		l.tellWatcher(now, "")
	}
}

// Connected reports that a dial succeeded.
func (l *Link) Connected(now time.Time, number uint64) {
	switch {
	case number == l.present.number && l.present.phase == Dialing:
		l.dropSpare()
		l.beginHandshake(now)
	case number == l.spare.number && l.spare.phase == Dialing:
		l.spareConnected(now)
	}
}

func (l *Link) beginHandshake(now time.Time) {
	l.present.phase, l.present.deadline = Handshaking, now.Add(l.patience())
	l.out.SendHello = l.out.SendHello || !l.present.helloInDial
}

// Disconnected reports that a dial failed or a socket broke. News of a socket that has been left is ignored.
func (l *Link) Disconnected(now time.Time, number uint64, reason error) {
	switch {
	case number == 0:
	case number == l.spare.number:
		l.spareFailed(now)
	case number != l.present.number:
	case l.present.phase == Live && !l.spare.mayTakeOver():
		l.Reconnect(now, reason) // the node may still have the group's views open
	default:
		l.Leave(now, reason)
	}
}

// Heard reports that a frame, or a part of one, has come. It returns whether that was on the present socket, so that
// the owner must handle the frame. Any other text frame goes to HeardOnSpare.
func (l *Link) Heard(now time.Time, number uint64) bool {
	if number != l.present.number || l.present.phase <= Dialing {
		return false
	}
	l.present.deadline = now.Add(max(l.patience(), l.watch.rest*16/10))
	l.trust(now)
	return true
}

// Midway follows Heard if more of a long frame or of a patch is on its way. The socket works, though it may not be live.
func (l *Link) Midway(now time.Time) { l.present.worksSince = Earliest(l.present.worksSince, now) }

// Receive takes each message of the present socket, after Heard. It acts on those that concern the connection.
func (l *Link) Receive(now time.Time, message protocol.Message) {
	switch m := message.(type) {
	case *protocol.Welcome:
		if m.BeatMS > 0 {
			l.beat = millis(m.BeatMS, 10*time.Millisecond, time.Hour)
		}
		l.quickBeat = millis(m.QuickBeatMS, 0, l.beat)
		l.watch.node = m.Node
		l.present.phase, l.present.deadline = Loading, now.Add(l.patience())
	case *protocol.Beat:
		l.takeRest(now, millis(m.RestMS, 0, time.Hour))
		if l.Heard(now, l.present.number); m.Idle {
			l.spare.suspectAt = time.Time{}
		}
	case *protocol.Invite:
		l.invited(now)
	case *protocol.Place:
		l.nodes.place.sent = !l.Placed() && l.present.phase == Handshaking
		l.nodes.place.take(*m)
		if at := l.nodes.placed(l.present.at); l.spare.isKept() && at >= 0 && at != l.spare.at {
			l.unwatch(now)
			l.dropSpare()
		}
	case *protocol.Move:
		l.move(now, m)
	case *protocol.Error:
		l.refused(now, m)
	}
}

// MarkLive reports that the present socket's first patch has been applied.
func (l *Link) MarkLive(now time.Time) {
	l.present.phase, l.nodes.directed, l.handedOver, l.dialFailed = Live, false, false, false
	l.present.worksSince = Earliest(l.present.worksSince, now)
	l.outage, l.mistaken, l.nodes.place.left, l.slowDials = false, false, nil, 0
	l.trust(now)
}

// MustStop reports whether a node's last message forbids the client to connect again. Being replaced does not, if the
// culprit may be the client's own hello, from a dial that it gave up and that the network delivered late.
func (l *Link) MustStop(now time.Time, e *protocol.Error) bool {
	return e.Action == protocol.Stop && (e.Code != protocol.Replaced || !now.Before(l.strayUntil))
}

// refused does what the node's last message asks for.
func (l *Link) refused(now time.Time, e *protocol.Error) {
	after := millis(e.RetryMS, 0, time.Minute)
	l.outage = l.outage || e.Code == protocol.NewEpoch
	nodeIsFine := e.Action != protocol.Retry && !e.TokenMayPass() ||
		e.Code == protocol.Slow || e.Code == protocol.WriteGap || e.Code == protocol.TokenExpired
	switch {
	case l.nodes.place.sent:
		l.goHome(now, e)
	case nodeIsFine:
		l.hangUp(now, e, l.present.at, after)
	case l.spare.mayTakeOver() && (!l.spare.isKept() || e.Code == protocol.Draining):
		l.Leave(now, e)
	default:
		l.nodes.leave(l.present.at)
		l.hangUp(now, e, l.nodes.suggested(l.present.at, e.Try, 1), after)
	}
}

// Reconnect ends the present socket, and plans a dial to the same node.
func (l *Link) Reconnect(now time.Time, reason error) { l.hangUp(now, reason, l.present.at, 0) }

// Leave ends the present socket, and goes to another node: at once, if a spare socket is on its way there.
func (l *Link) Leave(now time.Time, reason error) {
	spare := l.spare
	l.nodes.leave(l.present.at)
	l.hangUp(now, reason, l.nodes.after(l.present.at, 1), 0)
	if spare.mayTakeOver() {
		l.promote(now, spare.socket)
	}
}

// hangUp ends both sockets, and plans the next dial for no sooner than after the given time.
func (l *Link) hangUp(now time.Time, reason error, next int, after time.Duration) {
	if since := l.present.worksSince; !since.IsZero() && now.Sub(since) >= provenAfter {
		l.failures = 0
	}
	if l.present.phase == Dialing {
		if l.dialFailed = true; l.present.helloInDial {
			l.strayUntil = now.Add(strayFor)
		}
		if now.Sub(l.present.dialedAt) >= slowDial {
			l.slowDials++
		}
	}
	l.outage, l.nodes.place.sent = l.outage || l.present.phase != Live, false
	backoff := time.Duration(min(float64(firstBackoff)*math.Exp2(l.failures), float64(maxBackoff)))
	if l.present.phase == Dialing && reason != ErrSilent {
		l.failures += refusedDial
	} else {
		l.failures++
	}
	l.present = socket{at: next, deadline: now.Add(after + l.upTo(max(backoff, after/2)))}
	l.spare, l.watch, l.handedOver, l.out = spare{}, watch{}, false, Effects{Hangup: reason}
}

// upTo draws a duration from 0 to most.
func (l *Link) upTo(most time.Duration) time.Duration {
	return time.Duration(l.random.Int64N(int64(most) + 1))
}

// millis reads a duration that a node sent, within bounds that keep the client going whatever it says.
func millis(ms int64, low, high time.Duration) time.Duration {
	return time.Duration(min(max(ms, low.Milliseconds()), high.Milliseconds())) * time.Millisecond
}
