// Package unread tells whether a connection has input that nobody has read. A process that is short of time looks at its
// timers before its sockets, and without this would take its own lateness for the other side's silence.
package unread

import (
	"net"
	"syscall"
)

// Waits reports whether the kernel has such bytes for a TCP connection, which may be under TLS or another wrapper with a
// method NetConn. It is false where that cannot be told. Any goroutine may call it.
func Waits(conn net.Conn) (waits bool) {
	for {
		wrapper, ok := conn.(interface{ NetConn() net.Conn })
		if !ok {
			break
		}
		conn = wrapper.NetConn()
	}
	if tcp, ok := conn.(syscall.Conn); ok {
		if raw, err := tcp.SyscallConn(); err == nil {
			_ = raw.Control(func(fd uintptr) { waits = peek(fd) }) // a closed connection has none
		}
	}
	return waits
}
