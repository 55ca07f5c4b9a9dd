package mapped

import (
	"os"
	"unsafe"

	"golang.org/x/sys/unix"
)

// AdviseHuge says whether further faults in a mapping should bring in huge pages. Pages already there stay as they are.
func AdviseHuge(b []byte, huge bool) {
	advice := unix.MADV_NOHUGEPAGE
	if huge {
		advice = unix.MADV_HUGEPAGE
	}
	if len(b) >= HugePage {
		_ = unix.Madvise(b, advice) // a kernel without them is only slower
	}
}

// Populate brings in the pages of a region without changing them. It does no harm if the region has been freed.
func Populate(b []byte) {
	_ = unix.Madvise(b, unix.MADV_POPULATE_WRITE) // without it they come when they are first touched
}

// MostlyCached reports whether nearly all of a mapped file is in memory, judging by a sample of its pages.
func MostlyCached(b []byte) bool {
	const samples, tolerated = 32, 2
	page, missing := os.Getpagesize(), 0
	for i := range samples {
		var state byte
		at := &b[len(b)/samples*i/page*page]
		_, _, errno := unix.Syscall(unix.SYS_MINCORE, uintptr(unsafe.Pointer(at)), 1, uintptr(unsafe.Pointer(&state)))
		if errno == 0 && state&1 == 0 {
			missing++
		}
	}
	return missing <= tolerated
}
