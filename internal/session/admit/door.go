package admit

import (
	"bytes"
	"io"
	"net"
	"runtime"
	"slices"
	"time"

	"github.com/levada-sync/levada/internal/net/wire"
	"github.com/levada-sync/levada/protocol"
)

const (
	// LongLine is how many clients that have dialed may wait to load. That keeps any cores busy, and takes one core
	// under a second.
	LongLine = 256
	// mostAtDoor bounds the dials that wait, where files do not. Each takes a few kilobytes in the kernel.
	mostAtDoor = 1 << 15
	// So many dials are let in before those have had the time to join a queue, where they count.
	doorBatch, batchGap = 16, 250 * time.Microsecond
)

// opening is the first bytes of a connection.
type opening [len("POST /sync")]byte

// costsLittle reports whether a request without TLS is a probe, or is a tunnel's, whose client is most often connected
// already.
func (o *opening) costsLittle() bool {
	return slices.ContainsFunc([]string{"GET /ready", "GET /live", "HEAD /read", "HEAD /live", "POST /sync"},
		func(start string) bool { return bytes.HasPrefix(o[:], []byte(start)) })
}

// Door is a listener that keeps dials waiting while the node has a long line, before it has spent anything on them.
//
// A handshake costs a third of a load. A node that made one for every dial of a storm would load nobody, and one that
// closed dials would have them back at once. Nor can they be left in the kernel's backlog, where probes would wait
// among them, and one network could fill it. So each dial is accepted, and waits as a file with no goroutine until it
// is let in or has given up.
//
// One goroutine calls Accept. Each connection is a *Conn.
type Door struct {
	net.Listener
	paced    *pacedListener
	conns    *Conns
	line     *Controller
	patience time.Duration // for a connection's opening
	closed   <-chan struct{}

	passing chan accepted // that need not wait
	knocked chan struct{} // signalled when a dial has begun to wait
	letIn   int           // in a row
}

type accepted struct {
	conn net.Conn
	err  error
}

// Listen returns the connections of a TCP listener as each has room, until closed is.
func Listen(
	l net.Listener, conns *Conns, line *Controller, link Link, patience time.Duration, closed <-chan struct{},
) *Door {
	d := &Door{
		Listener: l, paced: &pacedListener{Listener: l, link: link, paced: conns.notePaced},
		conns: conns, line: line, patience: patience, closed: closed,
		passing: make(chan accepted), knocked: make(chan struct{}, 1),
	}
	go d.run(&listener{Listener: d.paced, limiter: conns, closed: closed})
	return d
}

func (d *Door) run(l net.Listener) {
	for {
		if conn, err := l.Accept(); err == nil {
			go d.greet(conn.(*Conn))
		} else if !d.pass(accepted{err: err}) { // whoever calls Accept pauses, or ends
			return
		}
	}
}

func (d *Door) pass(a accepted) bool {
	select {
	case d.passing <- a:
		return true
	case <-d.closed:
		return false
	}
}

// greet waits for a connection's opening, so that one which stays silent takes nobody's turn.
func (d *Door) greet(c *Conn) {
	_ = c.SetReadDeadline(time.Now().Add(d.patience)) // if that fails, so does the read
	_, err := io.ReadFull(c.Stream, c.opening[:])
	if err != nil || c.SetReadDeadline(time.Time{}) != nil {
		_ = c.Close()
		return
	}
	c.unread = uint8(len(c.opening))
	if peer, ok := c.RemoteAddr().(*net.TCPAddr); ok {
		c.network = NetworkOf(peer.AddrPort().Addr().Unmap())
	}
	if c.opening.costsLittle() || d.conns.probers.allow(c) {
		if !d.pass(accepted{conn: c}) {
			_ = c.Close()
		}
		return
	}
	c.Waited = true
	d.conns.MarkAuthenticated(c) // it is no longer silent, and the Controller bounds those that wait
	d.line.knock(c)
	select {
	case d.knocked <- struct{}{}:
	default:
	}
}

// Accept returns the next connection that need not wait, or whose turn has come.
func (d *Door) Accept() (net.Conn, error) {
	for {
		select {
		case a := <-d.passing:
			return a.conn, a.err
		default:
		}
		if d.letIn >= doorBatch {
			d.letIn = 0
			time.Sleep(batchGap)
			runtime.Gosched()
		}
		c, hasTurn, others := d.line.nextDial()
		if c != nil && hasTurn && !wire.PeerHasClosed(c) {
			d.letIn++
			d.conns.awaitToken(c)
			d.paced.noteLetIn(c)
			return c, nil
		} else if c != nil {
			d.conns.gaveUp.Add(1)
			_ = c.Close()
			continue
		}
		knocked, review := d.knocked, (<-chan time.Time)(nil)
		if d.letIn = 0; others {
			knocked, review = nil, time.After(reviewGap)
		}
		select {
		case a := <-d.passing:
			return a.conn, a.err
		case <-knocked:
		case <-review:
		case <-d.closed:
			return nil, net.ErrClosed
		}
	}
}

// knock has a dial wait at the door.
func (c *Controller) knock(conn *Conn) {
	c.mu.Lock()
	w := &waiter{stage: door, since: time.Now(), network: conn.network, conn: conn}
	w.list = c.listFor(&c.dials, w)
	w.place = w.list.PushBack(w)
	tooMany := c.dials.len() > mostAtDoor
	if c.mu.Unlock(); tooMany {
		c.ShedDial(0)
	}
}

// nextDial takes a dial from the door: one that its client has given up by now, or else the one whose turn it is. If it
// returns none, it reports whether any wait.
//
// Only those who came by the door count against it, so that it cannot be kept shut by those who need not. And the
// handshakes of a network that has many do not count against the others.
func (c *Controller) nextDial() (conn *Conn, hasTurn, others bool) {
	c.mu.Lock()
	defer c.mu.Unlock()
	now := time.Now()
	w := c.dials.olderThan(protocol.DialTime, now)
	if w == nil && c.dials.len() > 0 && c.dialed[load] < LongLine {
		ahead := c.handshakes.len()
		if c.dials.few.Len() > 0 {
			ahead = c.handshakes.few.Len()
		}
		if hasTurn = ahead+c.dialed[hello] < crowd; hasTurn {
			w = c.dials.next(now)
			c.lines[door].Add(now.Sub(w.since))
		}
	}
	if w == nil {
		return nil, false, c.dials.len() > 0
	}
	c.unlist(w)
	return w.conn, hasTurn, false
}

// ShedDial closes a dial that has waited for so long, and reports whether there was one. Networks that have many go
// first.
func (c *Controller) ShedDial(waited time.Duration) bool {
	c.mu.Lock()
	w := c.dials.olderThan(waited, time.Now())
	if w != nil {
		c.unlist(w)
	}
	if c.mu.Unlock(); w != nil {
		w.conn.limiter.gaveUp.Add(1)
		_ = w.conn.Close()
	}
	return w != nil
}
