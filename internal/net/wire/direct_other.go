//go:build !linux

package wire

import (
	"syscall"
	"time"
)

// Without probes, a node keeps to its first rate.
func (*Conn) RoundTrip() (time.Duration, uint64, bool) { return 0, 0, false }
func (*Conn) Acknowledged(uint64) bool                 { return false }

func (*Conn) SilentFor() time.Duration { return 0 }

func (*Conn) BearWithFullWindow() {}

func EndIfPeerDies(syscall.Conn) {}

func PeerHasClosed(syscall.Conn) bool { return false }

// prepare returns nil, so that goroutines read and write every connection, and the rest of this file is never called.
func prepare(syscall.Conn) syscall.RawConn { return nil }

func sendNow(uintptr, []byte) int                 { return 0 }
func readNow(uintptr, []byte) (n int, ready bool) { return 0, false }

type Poller struct{}

func NewPoller() (*Poller, error) { return nil, nil }

func (*Poller) Add(*Conn, Waker) bool { return false }
func (*Poller) Watch(*Conn) bool      { return false }
func (*Poller) Remove(*Conn, Waker)   {}
func (*Poller) Close()                {}
