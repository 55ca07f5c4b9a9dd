package gateway

import "syscall"

// openFileLimit returns the process's, which the Go runtime has already raised as far as it may.
func openFileLimit() int {
	limit := syscall.Rlimit{Cur: 1024}
	_ = syscall.Getrlimit(syscall.RLIMIT_NOFILE, &limit)
	return int(min(limit.Cur, 1<<24))
}
