package network

import (
	"errors"
	"syscall"

	"golang.org/x/sys/unix"
)

// pickPortLate lets a source address use each of its ports once for every node, instead of once in all.
func pickPortLate(_, _ string, conn syscall.RawConn) error {
	var refused error
	err := conn.Control(func(fd uintptr) {
		refused = unix.SetsockoptInt(int(fd), unix.IPPROTO_IP, unix.IP_BIND_ADDRESS_NO_PORT, 1)
	})
	return errors.Join(err, refused)
}
