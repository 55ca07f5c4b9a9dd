package network

import (
	"net"
	"testing"
)

func TestALargeCrowdDialsFromTwoAddresses(t *testing.T) {
	l, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer l.Close()
	for clients, want := range map[int]int{manyClients: 1, manyClients + 1: 2} {
		d, sources := NewDialer(nil, nil), map[string]bool{}
		d.Spread(clients, []string{l.Addr().String()})
		for range 4 {
			conn, err := d.DialContext(t.Context(), "tcp", l.Addr().String())
			if err != nil {
				t.Fatal(err)
			}
			sources[conn.LocalAddr().(*net.TCPAddr).IP.String()] = true
			conn.Close()
		}
		if len(sources) != want {
			t.Errorf("%d clients dial from %v", clients, sources)
		}
	}
}
