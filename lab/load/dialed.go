package load

import (
	"net"
	"sync"
	"time"

	"github.com/gobwas/ws"

	"github.com/levada-sync/levada/lab/network"
	"github.com/levada-sync/levada/protocol"
)

// dialed is a connection of a full client. It notes when closes leave, and how long frames have lain unread.
type dialed struct {
	net.Conn
	full *full

	writing   sync.Mutex // the answer to the request can come, and the hello be written, before the first Write is over
	sent      network.Departures
	lastWrite []byte // the latest write message

	mu      sync.Mutex
	readAt  time.Time     // when the last read returned
	drained bool          // by that read
	away    time.Duration // between reads, from the one before it that drained the socket
}

// NetConn lets the client see input that it has yet to read, as it does on a connection of its own.
func (d *dialed) NetConn() net.Conn { return d.Conn }

// Write records when each close has left. A node that does not read cannot put that off: the kernel takes more than a
// client sends in a run.
func (d *dialed) Write(data []byte) (int, error) {
	d.writing.Lock()
	defer d.writing.Unlock()
	n, err := d.Conn.Write(data)
	for _, message := range d.sent.Take(data[:n]) {
		if is[*protocol.Close](message) {
			d.full.recorder.Left(message)
		} else if is[*protocol.Write](message) {
			d.lastWrite = message
		}
	}
	return n, err
}

func (d *dialed) latestWrite() []byte {
	d.writing.Lock()
	defer d.writing.Unlock()
	return d.lastWrite
}

// sendAgain slips a message in between the client's own, unless the client is partway through one.
func (d *dialed) sendAgain(message []byte) bool {
	d.writing.Lock()
	defer d.writing.Unlock()
	if d.sent.Midway() {
		return false
	}
	_, err := d.Conn.Write(ws.MustCompileFrame(ws.MaskFrame(ws.NewTextFrame(message))))
	return err == nil
}

func is[M protocol.Message](frame []byte) bool {
	message, _ := protocol.Unmarshal(frame)
	_, ok := message.(M)
	return ok
}

func (d *dialed) Read(into []byte) (int, error) {
	began := time.Now()
	n, err := d.Conn.Read(into)
	d.mu.Lock()
	defer d.mu.Unlock()
	if d.drained {
		d.away = 0
	}
	if !d.readAt.IsZero() {
		d.away += began.Sub(d.readAt)
	}
	d.readAt, d.drained = time.Now(), n < len(into)
	return n, err
}

// lag is the longest that the client's own work can have kept waiting what it has just read.
func (d *dialed) lag() time.Duration {
	d.mu.Lock()
	defer d.mu.Unlock()
	return d.away + time.Since(d.readAt)
}
