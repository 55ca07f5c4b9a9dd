package gateway

import (
	"io"
	"sync"
	"time"
)

const inputBytes = 4 << 10

var inputPool = sync.Pool{New: func() any { return new([inputBytes]byte) }}

// input buffers what a socket receives. It holds a buffer only while there are bytes in it, unless the connection cannot
// be read without blocking.
type input struct {
	socket   *socket
	buffer   *[inputBytes]byte
	unread   []byte
	err      error
	deadline time.Time // for reads that have to wait; set on the connection only when one does
	applied  time.Time
}

func (in *input) Read(p []byte) (int, error) {
	if !in.wait() {
		return 0, in.err
	}
	n := copy(p, in.unread)
	in.unread = in.unread[n:]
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

// hungUp reports, without blocking, whether the client is known to have gone.
func (in *input) hungUp() bool {
	if raw := in.socket.raw; raw != nil && len(in.unread) == 0 && in.err == nil {
		_ = raw.Control(func(fd uintptr) { in.readDirect(fd) })
	}
	return in.err != nil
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
		inputPool.Put(in.buffer)
		in.buffer, in.unread = nil, nil
	} else if n == 0 {
		in.err = io.EOF
	}
	return ready
}
