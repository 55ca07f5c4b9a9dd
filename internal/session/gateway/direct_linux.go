package gateway

import (
	"syscall"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

const (
	// maxUnsentBytes keeps the kernel from queuing megabytes for a slow client, whose changes are better merged.
	maxUnsentBytes = 128 << 10
	// deadPeerMS ends a connection whose heartbeats go unacknowledged, which otherwise takes a quarter of an hour.
	deadPeerMS = 30_000
	// promptWithin is how far above its least a connection's usual round trip may be, if it is to tell about the link.
	// Many clients delay their acknowledgements by 40 ms or more. It must stay well above queueTarget, or the queue
	// that probes are to find would itself rule them out.
	promptWithin = 30 * time.Millisecond
)

// prepare tunes a connection, and returns the way to read and write it without blocking.
func prepare(conn syscall.Conn) syscall.RawConn {
	raw, err := conn.SyscallConn()
	if err != nil {
		return nil
	}
	_ = raw.Control(func(fd uintptr) { // the connection works without them
		_ = unix.SetsockoptInt(int(fd), unix.IPPROTO_TCP, unix.TCP_NOTSENT_LOWAT, maxUnsentBytes)
		_ = unix.SetsockoptInt(int(fd), unix.IPPROTO_TCP, unix.TCP_USER_TIMEOUT, deadPeerMS)
	})
	return raw
}

// directWriter makes writes that neither block nor allocate. It belongs to one sender.
type directWriter struct {
	bytes   []byte
	written int
	call    func(fd uintptr)
}

func newDirectWriter() *directWriter {
	w := new(directWriter)
	w.call = func(fd uintptr) {
		// The call cannot block, so the scheduler need not be told of it.
		n, _, errno := unix.RawSyscall6(unix.SYS_SENDTO, fd,
			uintptr(unsafe.Pointer(&w.bytes[0])), uintptr(len(w.bytes)), unix.MSG_NOSIGNAL|unix.MSG_DONTWAIT, 0, 0)
		if errno == 0 {
			w.written = int(n)
		}
	}
	return w
}

// write returns how many bytes the connection took. If it has failed, the ordinary write of the rest says how.
func (w *directWriter) write(raw syscall.RawConn, bytes []byte) int {
	w.bytes, w.written = bytes, 0
	_ = raw.Control(w.call)
	w.bytes = nil
	return w.written
}

// readNow reads what has come, without waiting. At the end of the input it returns 0 and true.
func readNow(fd uintptr, buffer []byte) (n int, ready bool) {
	n, err := unix.Read(int(fd), buffer)
	for err == unix.EINTR {
		n, err = unix.Read(int(fd), buffer)
	}
	return max(n, 0), err != unix.EAGAIN
}

// peerHasClosed reports whether a connection has ended, with nothing left to read.
func peerHasClosed(conn syscall.Conn) (closed bool) {
	raw, err := conn.SyscallConn()
	return err == nil && raw.Control(func(fd uintptr) {
		n, _, err := unix.Recvfrom(int(fd), make([]byte, 1), unix.MSG_PEEK|unix.MSG_DONTWAIT)
		closed = err == nil && n == 0 || err == unix.ECONNRESET
	}) != nil || closed
}

// inputWaits reports whether the kernel has bytes that nobody has read.
func (s *socket) inputWaits() bool {
	unread := 0
	if raw, err := tcpOf(s.conn).SyscallConn(); err == nil {
		_ = raw.Control(func(fd uintptr) { unread, _ = unix.IoctlGetInt(int(fd), unix.SIOCINQ) })
	}
	return unread > 0
}

func (s *socket) roundTrip() (time.Duration, bool) {
	info := s.established()
	if info == nil {
		return 0, false
	}
	least, usual := time.Duration(info.Min_rtt)*time.Microsecond, time.Duration(info.Rtt)*time.Microsecond
	return least, info.Unacked <= 1 && info.Retransmits == 0 && least <= usual && usual-least <= promptWithin
}

// acknowledged counts a connection that has ended too. When many clients leave at once, the link is not to blame.
func (s *socket) acknowledged() bool {
	info := s.established()
	return info == nil || info.Unacked+info.Notsent_bytes == 0
}

// established returns what the kernel knows of the connection, or nil if either side has closed it.
func (s *socket) established() (info *unix.TCPInfo) {
	if raw, err := tcpOf(s.conn).SyscallConn(); err == nil {
		_ = raw.Control(func(fd uintptr) { info, _ = unix.GetsockoptTCPInfo(int(fd), unix.IPPROTO_TCP, unix.TCP_INFO) })
	}
	if info == nil || info.State != unix.BPF_TCP_ESTABLISHED {
		return nil
	}
	return info
}
