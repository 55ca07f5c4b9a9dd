// Package ports reserves loopback TCP ports for servers that are told their port, or that come back on the same one.
//
// A port that the kernel chose is free for it to give again as soon as nothing listens there. So these are drawn from
// below the kernel's range, and each is kept from every other Reservation on the machine by holding the UDP port of the
// same number. One goroutine at a time may use a Reservation.
package ports

import (
	"errors"
	"math/rand/v2"
	"net"
	"strconv"
)

const (
	lowest  = 11_000 // browsers refuse 10080
	highest = 32_000
	tries   = 1000
)

// Reservation is a set of ports. The zero value is empty.
type Reservation struct{ held []net.PacketConn }

// Port reserves one more port.
func (r *Reservation) Port() (int, error) {
	for range tries {
		port := lowest + rand.IntN(highest-lowest)
		hold, err := net.ListenPacket("udp", addr(port))
		if err != nil {
			continue
		}
		probe, err := net.Listen("tcp", addr(port))
		if err != nil {
			hold.Close()
			continue
		}
		probe.Close()
		r.held = append(r.held, hold)
		return port, nil
	}
	return 0, errors.New("found no free port on 127.0.0.1")
}

// Addrs reserves n more ports, and returns them as host:port.
func (r *Reservation) Addrs(n int) (addrs []string, _ error) {
	for range n {
		port, err := r.Port()
		if err != nil {
			return nil, err
		}
		addrs = append(addrs, addr(port))
	}
	return addrs, nil
}

// Release gives up all its ports.
func (r *Reservation) Release() {
	for _, hold := range r.held {
		hold.Close()
	}
	r.held = nil
}

func addr(port int) string { return "127.0.0.1:" + strconv.Itoa(port) }
