package admit

import (
	"net/netip"
	"testing"
	"testing/synctest"
	"time"
)

type closable struct {
	Stream
	closed bool
}

func (c *closable) Close() error {
	c.closed = true
	return nil
}

func TestOneAddressCannotTakeTheRoomOfConnectionsWithinTheProcess(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		conns := NewConns(1000, time.Second)
		flood := func(address byte) (entered []*Conn) {
			for range 2 * MaxUnauthenticated {
				if c := conns.EnterStranger(new(closable), netip.AddrFrom4([4]byte{10, 0, 0, address})); c != nil {
					entered = append(entered, c)
				}
			}
			return entered
		}
		first := flood(1)
		if len(first) != MaxUnauthenticated/8 || conns.HasCrowd() || conns.makeRoom() != 0 {
			t.Errorf("one address has entered %d, and the node sees a crowd: %v", len(first), conns.HasCrowd())
		}
		// Clients behind one proxy share an address, so each that shows a token, and each that is late, makes room.
		conns.MarkAuthenticated(first[0])
		if n := len(flood(1)); n != 1 {
			t.Errorf("%d took the place of one", n)
		}
		time.Sleep(time.Second)
		if n := len(flood(1)); n != len(first) || first[0].Stream.(*closable).closed || !first[1].Stream.(*closable).closed {
			t.Errorf("%d took the place of the %d that were late", n, len(first))
		}
		for address := range byte(250) {
			if n := len(flood(2 + address)); n == 0 {
				t.Fatalf("%d addresses have left no room", address)
			}
		}
		known := conns.EnterKnown(new(closable))
		if _, strangers, _ := conns.Counts(); strangers != MaxUnauthenticated || !conns.Authenticated(known) {
			t.Errorf("%d have no token", strangers)
		}
		if conns.CloseAll(); len(conns.strangers) > 0 || conns.strangerCount != 0 || conns.inProcess != 0 {
			t.Errorf("%d are left", conns.strangerCount)
		}
	})
}
