// Package pageout takes another process's mapped pages out of memory, for measuring a copy that does not fit there.
package pageout

import (
	"fmt"
	"unsafe"

	"golang.org/x/sys/unix"
)

// Span is a range of addresses in the other process. It is laid out as an iovec.
type Span struct{ Start, Length uintptr }

// Evict pages a span out. It is no error if the process has unmapped the span meanwhile.
func Evict(pid int, span Span) error {
	pidfd, err := unix.PidfdOpen(pid, 0)
	if err != nil {
		return fmt.Errorf("pidfd_open: %w", err)
	}
	defer unix.Close(pidfd)
	_, _, errno := unix.Syscall6(unix.SYS_PROCESS_MADVISE, uintptr(pidfd), uintptr(unsafe.Pointer(&span)), 1,
		unix.MADV_PAGEOUT, 0, 0)
	if errno != 0 && errno != unix.ENOMEM {
		return fmt.Errorf("process_madvise: %w", errno)
	}
	return nil
}
