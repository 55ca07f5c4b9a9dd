//go:build unix

package unread

import (
	"crypto/tls"
	"errors"
	"io"
	"net"
	"testing"
)

func TestInputWaitsUntilItHasBeenRead(t *testing.T) {
	l, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer l.Close()
	ours, dialErr := net.Dial("tcp", l.Addr().String())
	theirs, err := l.Accept()
	if err := errors.Join(dialErr, err); err != nil {
		t.Fatal(err)
	}
	defer ours.Close()
	defer theirs.Close()
	_, _ = theirs.Write([]byte("ab")) // the reads show it
	for _, want := range []bool{true, false} {
		if _, err := io.ReadFull(ours, make([]byte, 1)); err != nil {
			t.Fatal(err)
		}
		if got := Waits(tls.Client(ours, nil)); got != want {
			t.Errorf("input waits: %v, want %v", got, want)
		}
	}
}
