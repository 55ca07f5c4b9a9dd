package cores

import (
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

// timerSlack is how late the kernel may end any thread's sleep. After each pause in the work, the runtime's monitor
// sleeps 20 µs at a time, and so wakes more often than all the other threads together. Go's timers are no finer than
// a millisecond anyway.
const timerSlack = time.Millisecond

// slacken does nothing in a program that was built with cgo, where the runtime cannot reach every thread.
func slacken() {
	_, _, _ = syscall.AllThreadsSyscall(unix.SYS_PRCTL, unix.PR_SET_TIMERSLACK, uintptr(timerSlack), 0)
}
