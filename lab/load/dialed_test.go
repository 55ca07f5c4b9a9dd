package load

import (
	"io"
	"net"
	"testing"

	"github.com/levada-sync/levada/internal/sys/unread"
	"github.com/levada-sync/levada/lab/network"
)

// A full client that could not would take the lab's own lag for its node's silence.
func TestAFullClientCanSeeInputThatItHasYetToRead(t *testing.T) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer listener.Close()
	f := &full{user: &user{uplink: network.Uplink{Dialer: network.NewDialer(nil, nil)}}}
	conn, err := f.dial(t.Context(), "tcp", listener.Addr().String())
	if err != nil {
		t.Fatal(err)
	}
	defer conn.Close()
	node, err := listener.Accept()
	if err != nil {
		t.Fatal(err)
	}
	defer node.Close()
	_, _ = node.Write([]byte("ab")) // the read shows it
	if _, err := io.ReadFull(conn, make([]byte, 1)); err != nil || !unread.Waits(conn) {
		t.Errorf("the second byte is not seen; the read gave %v", err)
	}
}
