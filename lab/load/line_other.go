//go:build !linux

package load

import "syscall"

func pickPortLate(_, _ string, _ syscall.RawConn) error { return nil }
