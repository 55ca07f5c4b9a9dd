package cores

import (
	"bytes"
	"fmt"
	"os"
	"syscall"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"

	"github.com/levada-sync/levada/internal/sys/mapped"
)

// timerSlack is how late the kernel may end any thread's sleep. After each pause in the work, the runtime's monitor
// sleeps 20 µs at a time, and so wakes more often than all the other threads together. Go's timers are no finer than
// a millisecond anyway.
const timerSlack = time.Millisecond

// slacken does nothing in a program that was built with cgo, where the runtime cannot reach every thread.
func slacken() {
	_, _, _ = syscall.AllThreadsSyscall(unix.SYS_PRCTL, unix.PR_SET_TIMERSLACK, uintptr(timerSlack), 0)
}

// Gathering rests for gatherRest times as long as it works. It must not wait for the node to be calm: the busiest node never
// is, and gains most.
const gatherRest = 7

// Asking for a page that is huge already still interrupts every core. But one may have been split and filled again
// unseen, so it is asked for in one pass of regatherEvery.
const regatherEvery = 24

// gatherer belongs to one goroutine. The zero gatherer is ready.
type gatherer struct {
	huge   map[uintptr]bool // the pages that were made so, and have been whole at each look since
	passes uintptr
}

// gatherHeap has the kernel put Go's heap in huge pages. Each view and socket that a commit reaches lies in a
// page of its own, and in a virtual machine finding a small page takes longer than reading from it.
//
// It leaves alone the parts that are not nearly full, so memory that the runtime has given back stays so. It does
// nothing before Linux 6.1, or if the operator has turned huge pages off.
func (g *gatherer) gatherHeap() {
	setting, _ := os.ReadFile("/sys/kernel/mm/transparent_hugepage/enabled")
	if !bytes.Contains(setting, []byte("[madvise]")) {
		return // with "always" there is nothing to do
	}
	start, end := heapMapping()
	g.gather(start, end, collapse)
}

// collapse reports whether the page is now huge. If not, it is only slower.
func collapse(page uintptr) bool {
	_, _, errno := unix.Syscall(unix.SYS_MADVISE, page, mapped.HugePage, unix.MADV_COLLAPSE)
	return errno == 0
}

func (g *gatherer) gather(start, end uintptr, collapse func(page uintptr) bool) {
	if g.passes++; g.huge == nil {
		g.huge = map[uintptr]bool{}
	}
	resident := make([]byte, mapped.HugePage/os.Getpagesize())
	var worked time.Duration
	var chore Chore
	for at := (start + mapped.HugePage - 1) &^ (mapped.HugePage - 1); at+mapped.HugePage <= end; at += mapped.HugePage {
		_, _, errno := unix.Syscall(unix.SYS_MINCORE, at, mapped.HugePage, uintptr(unsafe.Pointer(&resident[0])))
		missing := bytes.Count(resident, []byte{0})
		if missing > 0 || (at/mapped.HugePage+g.passes)%regatherEvery == 0 {
			delete(g.huge, at)
		}
		if errno == 0 && missing <= len(resident)/16 && !g.huge[at] {
			for isCrowded() { // page faults wait while a page is collapsed, and a crowd of clients causes many
				time.Sleep(idleLook)
			}
			chore.Pause(func() bool { return false })
			began := time.Now()
			g.huge[at] = collapse(at)
			if worked += time.Since(began); worked > time.Millisecond {
				time.Sleep(gatherRest * worked) // meanwhile it had a core, and page faults waited
				worked = 0
			}
		}
	}
}

// heapMapping returns the mapping that has the heap, or nothing.
func heapMapping() (start, end uintptr) {
	// Stacks lie in the heap. The address is older than the list, which the heap may outgrow while it is read.
	inside := uintptr(unsafe.Pointer(&start))
	mappings, _ := os.ReadFile("/proc/self/maps")
	for line := range bytes.Lines(mappings) {
		if _, err := fmt.Sscanf(string(line), "%x-%x", &start, &end); err == nil && start <= inside && inside < end {
			return start, end
		}
	}
	return 0, 0
}
