//go:build !linux

package network

import "syscall"

func pickPortLate(_, _ string, _ syscall.RawConn) error { return nil }
