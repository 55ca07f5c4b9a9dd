package gateway

import (
	"io"
	"sync"
	"sync/atomic"
	"time"

	"github.com/levada-sync/levada/internal/net/wire"
)

var inputPool = sync.Pool{New: func() any { return new([wire.ReadBytes]byte) }}

// What a session is doing about its input.
const (
	listening = iota
	handling
	resting // on purpose, since the client is ahead of its rates
)

// input buffers what a socket receives. It has a buffer only while there are bytes in it, unless the connection
// cannot be read without blocking.
type input struct {
	socket   *socket
	buffer   *[wire.ReadBytes]byte
	unread   []byte
	err      error
	deadline time.Time // for reads that have to wait; set on the connection only when one does
	applied  time.Time
	taken    int           // bytes so far
	peeked   int           // bytes so far, taken or not, that peekLast has seen
	heard    []arrivalMark // from reading ahead, oldest first
	doing    atomic.Int32
	// The uptimes at which the session last had nothing left to read, and by which input had come that a later look
	// found unheard.
	caughtUp, unheardAt atomic.Int64
	moved               atomic.Bool // bytes have been taken since this was last cleared
}

func (in *input) Read(p []byte) (int, error) {
	if !in.wait() {
		return 0, in.err
	}
	n := copy(p, in.unread)
	in.unread, in.taken = in.unread[n:], in.taken+n
	in.moved.Store(true)
	return n, nil
}

// wait blocks until there is a byte to read, and reports false if there never will be.
func (in *input) wait() bool {
	for len(in.unread) == 0 && in.err == nil {
		if !in.deadline.Equal(in.applied) {
			in.socket.readUntil(in.deadline)
			in.applied = in.deadline
		}
		in.doing.Store(listening)
		if raw := in.socket.Conn.Raw(); raw == nil {
			in.readConn()
		} else if err := raw.Read(in.readDirect); err != nil {
			in.err = err
		}
		in.doing.Store(handling)
	}
	return len(in.unread) > 0
}

// rest notes that the input is left unread on purpose, until the result is called. The client's deadline stands still meanwhile.
func (in *input) rest() (over func()) {
	began := time.Now()
	in.doing.Store(resting)
	return func() {
		in.caughtUp.Store(int64(uptime()))
		if in.doing.Store(handling); !in.deadline.IsZero() {
			in.deadline = in.deadline.Add(time.Since(began))
		}
	}
}

// look notes input that has yet to be handled through no fault of the client's. Any goroutine may call it. A starved
// runtime looks at its timers long before its sockets, so this also wakes the session.
func (in *input) look() {
	came, doing := uptime(), in.doing.Load() // first, in case the goroutine then stands still
	if doing == resting || doing == listening && !in.socket.Conn.InputWaits() {
		return
	}
	if in.unheardFor() == 0 {
		in.unheardAt.Store(int64(came - in.socket.Conn.SilentFor()))
	}
	in.socket.Wake()
}

// unheardFor returns for how long the session has not caught up with its input, as far as looks have found.
func (in *input) unheardFor() time.Duration {
	if at := in.unheardAt.Load(); at > in.caughtUp.Load() && in.doing.Load() != resting {
		return uptime() - time.Duration(at)
	}
	return 0
}

// buffered reports whether wait would return at once.
func (in *input) buffered() bool { return len(in.unread) > 0 || in.err != nil }

// poll reads what has come, if it can without blocking, and returns buffered.
func (in *input) poll() bool {
	if raw := in.socket.Conn.Raw(); raw != nil && !in.buffered() {
		if err := raw.Control(func(fd uintptr) { in.readDirect(fd) }); err != nil {
			in.err = err
		}
	}
	return in.buffered()
}

// hungUp reports, without blocking, whether the client is known to have gone.
func (in *input) hungUp() bool { return in.poll() && in.err != nil }

// release gives back a buffer that has been read to its end.
func (in *input) release() {
	if in.buffer != nil {
		inputPool.Put(in.buffer)
	}
	in.buffer, in.unread = nil, nil
}

// close gives back the buffers, whatever they hold. Nothing may be read afterwards.
func (in *input) close() {
	in.release()
	in.socket.Conn.EndReading()
}

func (in *input) readConn() {
	if in.buffer == nil {
		in.buffer = inputPool.Get().(*[wire.ReadBytes]byte)
	}
	in.caughtUp.Store(int64(uptime()))
	var n int
	n, in.err = in.socket.Conn.Read(in.buffer[:])
	in.unread = in.buffer[:n]
}

func (in *input) readDirect(fd uintptr) (ready bool) {
	if in.buffer == nil {
		in.buffer = inputPool.Get().(*[wire.ReadBytes]byte)
	}
	began := uptime()
	n, ready := in.socket.Conn.ReadNow(fd, in.buffer[:])
	in.unread = in.buffer[:n]
	if !ready {
		in.caughtUp.Store(int64(began))
		in.release()
	} else if n == 0 {
		in.err = io.EOF
	}
	return ready
}
