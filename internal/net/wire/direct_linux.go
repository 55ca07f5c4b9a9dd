package wire

import (
	"syscall"
	"time"

	"github.com/levada-sync/levada/internal/sys/raw"

	"golang.org/x/sys/unix"
)

const (
	// maxUnsentBytes keeps the kernel from queuing megabytes for a slow client, whose changes are better merged.
	maxUnsentBytes = 128 << 10
	// deadPeerMS ends a connection whose heartbeats go unacknowledged, which otherwise takes a quarter of an hour.
	deadPeerMS = 30_000
	// The kernel applies that time to a peer whose window stays shut too, as a proxy's does in front of a slow link.
	slowPeerMS = 600_000
	// promptWithin is how far above its least a connection's usual round trip may be, if it is to tell about the link.
	// Many clients delay their acknowledgements by 40 ms or more. It must stay well above the queue
	// that probes are to find, or that would itself rule them out.
	promptWithin = 30 * time.Millisecond
)

// EndIfPeerDies is for a connection that may not become a Conn, which has this anyway.
func EndIfPeerDies(conn syscall.Conn) {
	if raw, err := conn.SyscallConn(); err == nil {
		_ = raw.Control(endIfPeerDies) // the connection works without it
	}
}

func endIfPeerDies(fd uintptr) {
	_ = unix.SetsockoptInt(int(fd), unix.IPPROTO_TCP, unix.TCP_USER_TIMEOUT, deadPeerMS)
}

// prepare tunes a connection, and returns the way to read and write it without blocking.
func prepare(conn syscall.Conn) syscall.RawConn {
	raw, err := conn.SyscallConn()
	if err != nil {
		return nil
	}
	_ = raw.Control(func(fd uintptr) { // the connection works without them
		_ = unix.SetsockoptInt(int(fd), unix.IPPROTO_TCP, unix.TCP_NOTSENT_LOWAT, maxUnsentBytes)
		endIfPeerDies(fd)
	})
	return raw
}

// BearWithFullWindow is for a client that is known to be reading, on a link that may be slow.
func (s *Conn) BearWithFullWindow() {
	if s.raw != nil {
		_ = s.raw.Control(func(fd uintptr) { _ = unix.SetsockoptInt(int(fd), unix.IPPROTO_TCP, unix.TCP_USER_TIMEOUT, slowPeerMS) })
	}
}

func sendNow(fd uintptr, bytes []byte) int { return raw.Send(fd, bytes) }

// readNow reads what has come, without waiting. At the end of the input it returns 0 and true.
func readNow(fd uintptr, buffer []byte) (n int, ready bool) {
	n, err := unix.Read(int(fd), buffer)
	for err == unix.EINTR {
		n, err = unix.Read(int(fd), buffer)
	}
	return max(n, 0), err != unix.EAGAIN
}

// PeerHasClosed reports whether either side has ended a connection, even if there is input left.
func PeerHasClosed(conn syscall.Conn) bool {
	raw, err := conn.SyscallConn()
	if err != nil {
		return false
	}
	info := tcpInfo(raw)
	return info != nil && info.State != unix.BPF_TCP_ESTABLISHED
}

func tcpInfo(raw syscall.RawConn) (info *unix.TCPInfo) {
	_ = raw.Control(func(fd uintptr) {
		if got, err := unix.GetsockoptTCPInfo(int(fd), unix.IPPROTO_TCP, unix.TCP_INFO); err == nil {
			info = got
		}
	})
	return info
}

// RoundTrip returns how soon the last write is acknowledged if it meets no queue, or false if that cannot be told.
// The mark names that write to Acknowledged.
func (s *Conn) RoundTrip() (trip time.Duration, mark uint64, ok bool) {
	info := s.established()
	if info == nil {
		return 0, 0, false
	}
	least, usual := time.Duration(info.Min_rtt)*time.Microsecond, time.Duration(info.Rtt)*time.Microsecond
	ok = info.Unacked <= 1 && info.Retransmits == 0 && least <= usual && usual-least <= promptWithin
	// The write is all that is in flight, if anything is. So the next byte to be acknowledged is its first.
	return least, info.Bytes_acked + uint64(min(info.Unacked+info.Notsent_bytes, 1)), ok
}

// SilentFor returns how long ago, at least, the kernel last received input.
func (s *Conn) SilentFor() time.Duration {
	const coarsestTick = 10 * time.Millisecond
	if info := s.established(); info != nil {
		return max(time.Duration(info.Last_data_recv)*time.Millisecond-coarsestTick, 0)
	}
	return 0
}

// Acknowledged reports whether a write has arrived, whatever has been written since. It counts a connection that has
// ended too. When many clients leave at once, the link is not to blame.
func (s *Conn) Acknowledged(mark uint64) bool {
	info := s.established()
	return info == nil || info.Bytes_acked >= mark || info.Unacked+info.Notsent_bytes == 0
}

// established returns what the kernel knows of the connection, or nil if either side has closed it.
func (s *Conn) established() (info *unix.TCPInfo) {
	if raw, err := s.tcp.SyscallConn(); err == nil {
		info = tcpInfo(raw)
	}
	if info == nil || info.State != unix.BPF_TCP_ESTABLISHED {
		return nil
	}
	return info
}
