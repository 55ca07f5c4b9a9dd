package mapped

import "golang.org/x/sys/unix"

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
