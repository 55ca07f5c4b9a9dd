package gateway

import (
	"io"
	"sync"
	"time"
)

const inputBytes = 4 << 10

var inputPool = sync.Pool{New: func() any { return new([inputBytes]byte) }}

// input buffers what a socket receives. It holds a buffer only while there are bytes in it, unless the connection
// cannot be read without blocking.
type input struct {
	socket   *socket
	buffer   *[inputBytes]byte
	unread   []byte
	err      error
	deadline time.Time // for reads that have to wait; set on the connection only when one does
	applied  time.Time
	taken    int       // bytes so far
	heard    []heardBy // while the session was in line
}

func (in *input) Read(p []byte) (int, error) {
	if !in.wait() {
		return 0, in.err
	}
	n := copy(p, in.unread)
	in.unread, in.taken = in.unread[n:], in.taken+n
	return n, nil
}

// wait blocks until there is a byte to read, and reports false if there never will be.
func (in *input) wait() bool {
	for len(in.unread) == 0 && in.err == nil {
		if !in.deadline.Equal(in.applied) {
			in.socket.readUntil(in.deadline)
			in.applied = in.deadline
		}
		if raw := in.socket.raw; raw == nil {
			in.readConn()
		} else if err := raw.Read(in.readDirect); err != nil {
			in.err = err
		}
	}
	return len(in.unread) > 0
}

// buffered reports whether wait would return at once.
func (in *input) buffered() bool { return len(in.unread) > 0 || in.err != nil }

// poll reads what has come, if it can without blocking, and returns buffered.
func (in *input) poll() bool {
	if raw := in.socket.raw; raw != nil && !in.buffered() {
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

func (in *input) readConn() {
	if in.buffer == nil {
		in.buffer = inputPool.Get().(*[inputBytes]byte)
	}
	var n int
	n, in.err = in.socket.conn.Read(in.buffer[:])
	in.unread = in.buffer[:n]
}

func (in *input) readDirect(fd uintptr) (ready bool) {
	if in.buffer == nil {
		in.buffer = inputPool.Get().(*[inputBytes]byte)
	}
	n, ready := readNow(fd, in.buffer[:])
	in.unread = in.buffer[:n]
	if !ready {
		in.release()
	} else if n == 0 {
		in.err = io.EOF
	}
	return ready
}
