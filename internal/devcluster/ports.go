package devcluster

import (
	"errors"
	"math/rand/v2"
	"net"
	"strconv"
)

// Ports are drawn from below the kernel's range for outgoing connections, or one of those could take the port of a
// process while it is down.
const (
	lowestPort  = 10_000
	highestPort = 32_000
	portTries   = 1000
)

// ports keeps each of its TCP ports from other clusters on this machine by holding the UDP port of the same number.
type ports struct{ held []net.PacketConn }

// take returns n loopback addresses.
func (p *ports) take(n int) ([]string, error) {
	var addrs []string
	for tries := 0; len(addrs) < n; tries++ {
		if tries == portTries {
			return nil, errors.New("found no free port on 127.0.0.1")
		}
		addr := "127.0.0.1:" + strconv.Itoa(lowestPort+rand.IntN(highestPort-lowestPort))
		hold, err := net.ListenPacket("udp", addr)
		if err != nil {
			continue
		}
		probe, err := net.Listen("tcp", addr)
		if err != nil {
			hold.Close()
			continue
		}
		probe.Close()
		p.held, addrs = append(p.held, hold), append(addrs, addr)
	}
	return addrs, nil
}

func (p *ports) release() {
	for _, hold := range p.held {
		hold.Close()
	}
	p.held = nil
}
