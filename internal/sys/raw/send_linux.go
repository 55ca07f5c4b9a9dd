package raw

import (
	"unsafe"

	"golang.org/x/sys/unix"
)

// Send returns how many bytes a socket took. The call cannot block, so Go's scheduler is not told of it.
func Send(fd uintptr, bytes []byte) int {
	n, _, errno := unix.RawSyscall6(unix.SYS_SENDTO, fd,
		uintptr(unsafe.Pointer(&bytes[0])), uintptr(len(bytes)), unix.MSG_NOSIGNAL|unix.MSG_DONTWAIT, 0, 0)
	if errno != 0 {
		return 0
	}
	return int(n)
}
