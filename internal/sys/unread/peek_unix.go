//go:build unix

package unread

import "syscall"

// peek cannot block, since Go's sockets do not.
func peek(fd uintptr) bool {
	n, _, _ := syscall.Recvfrom(int(fd), make([]byte, 1), syscall.MSG_PEEK)
	return n > 0
}
