package mapped

import (
	"errors"
	"os"
	"syscall"
	"unsafe"

	"golang.org/x/sys/unix"
)

// Await returns once some parts of mapped files are in memory. Each must start at a page.
//
// It gives up Go's processor first. In an ordinary system call the runtime takes that back only if it finds the same call
// still running at two of its checks, which can be 10 ms apart, so a run of short reads would keep a core idle throughout.
func Await(parts ...[]byte) {
	if populate(parts) != unix.EINVAL {
		return
	}
	for _, b := range parts { // a kernel before 5.14, on which locking is the call that waits
		if unix.Mlock(b) == nil {
			_ = unix.Munlock(b) // cannot fail for what was just locked
		}
	}
}

// populate may not grow its stack or allocate while it is without a processor.
//
//go:nosplit
//go:norace
//go:nocheckptr
func populate(parts [][]byte) (errno syscall.Errno) {
	entersyscallblock()
	for _, b := range parts {
		start := uintptr(unsafe.Pointer(unsafe.SliceData(b)))
		_, _, errno = syscall.RawSyscall6(unix.SYS_MADVISE, start, uintptr(len(b)), unix.MADV_POPULATE_READ, 0, 0, 0)
	}
	exitsyscall()
	return errno
}

// The runtime promises to keep these two (go.dev/issue/67401).

//go:linkname entersyscallblock runtime.entersyscallblock
func entersyscallblock()

//go:linkname exitsyscall runtime.exitsyscall
func exitsyscall()

// PageOut takes part of a mapped file out of the mapping and of the kernel's cache. The part must start at a page.
func PageOut(b []byte) {
	_ = unix.Madvise(b, unix.MADV_PAGEOUT)
	_ = unix.Madvise(b, unix.MADV_DONTNEED) // what the kernel would not page out is then left for Uncache
}

// Uncache takes part of a file out of the kernel's cache, but for pages that are mapped or not yet on the disk.
func Uncache(f *os.File, from, to int64) {
	_ = unix.Fadvise(int(f.Fd()), from, to-from, unix.FADV_DONTNEED) // ignoring it only costs memory
}

// WriteBack sends part of a file to the disk, and perhaps waits for that. It does not make the part durable. Its error must
// be heeded, since a later Sync does not report the same failure again.
func WriteBack(f *os.File, from, to int64, wait bool) error {
	flags := unix.SYNC_FILE_RANGE_WRITE
	if wait {
		flags = unix.SYNC_FILE_RANGE_WRITE_AND_WAIT
	}
	if from == to {
		return nil
	} else if err := unix.SyncFileRange(int(f.Fd()), from, to-from, flags); err != nil && !errors.Is(err, errors.ErrUnsupported) {
		return &os.PathError{Op: "write", Path: f.Name(), Err: err}
	}
	return nil
}
