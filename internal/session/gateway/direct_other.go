//go:build !linux

package gateway

import (
	"syscall"
	"time"
)

// Without probes, a node keeps to its first rate.
func (*socket) roundTrip() (time.Duration, bool) { return 0, false }
func (*socket) acknowledged() bool               { return false }

func (*socket) inputWaits() bool      { return false }
func peerHasClosed(syscall.Conn) bool { return false }

// prepare returns nil, so that goroutines read and write every connection, and the rest of this file is never called.
func prepare(syscall.Conn) syscall.RawConn { return nil }

type directWriter struct{}

func newDirectWriter() *directWriter { return nil }

func (*directWriter) write(syscall.RawConn, []byte) int { return 0 }

func readNow(uintptr, []byte) (n int, ready bool) { return 0, false }

type poller struct{}

func newPoller() (*poller, error) { return nil, nil }

func (*poller) add(*socket) bool { return false }
func (*poller) watch(*socket)    {}
func (*poller) remove(*socket)   {}
func (*poller) close()           {}
