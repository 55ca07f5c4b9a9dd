// Package ports reserves loopback TCP ports for servers that are told their port, or that come back on the same one.
//
// A port that the kernel chose is free for it to give again as soon as nothing listens there. So these are drawn from
// outside the kernel's range, and each is kept from every other Reservation on the machine by holding the UDP port of
// the same number. One goroutine at a time may use a Reservation.
package ports

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"net"
	"os"
	"strconv"
	"sync"
	"syscall"
)

const (
	lowest  = 11_000 // browsers refuse 10080
	highest = 32_000 // below where any system's own range begins, unless it has been moved
	fewest  = 2000
	tries   = 1000
)

var span = sync.OnceValues(func() (from, to int) {
	text, _ := os.ReadFile("/proc/sys/net/ipv4/ip_local_port_range")
	return outside(string(text))
})

// outside returns the ports to draw from, given the kernel's range as Linux prints it. Where that leaves too few on
// either side, the two overlap, and a server may find its port taken.
func outside(kernels string) (from, to int) {
	var first, last int
	switch _, err := fmt.Sscan(kernels, &first, &last); {
	case err != nil:
		return lowest, highest
	case first >= lowest+fewest:
		return lowest, min(first, highest)
	case last < 1<<16-fewest:
		return max(last+1, lowest), 1 << 16
	}
	return lowest, highest
}

// Reservation is a set of ports. The zero value is empty.
type Reservation struct{ held []net.PacketConn }

// Port reserves one more port.
func (r *Reservation) Port() (int, error) {
	from, to := span()
	for range tries {
		port := from + rand.IntN(to-from)
		hold, err := net.ListenPacket("udp", addr(port))
		if err != nil {
			continue
		}
		if !bindable(port) {
			hold.Close()
			continue
		}
		r.held = append(r.held, hold)
		return port, nil
	}
	return 0, errors.New("found no free port on 127.0.0.1")
}

// bindable lets no child be started meanwhile, whose copy of the socket would keep the port's server out.
func bindable(port int) bool {
	syscall.ForkLock.RLock()
	defer syscall.ForkLock.RUnlock()
	socket, err := syscall.Socket(syscall.AF_INET, syscall.SOCK_STREAM, 0)
	if err != nil {
		return false
	}
	defer syscall.Close(socket)
	return syscall.Bind(socket, &syscall.SockaddrInet4{Port: port, Addr: [4]byte{127, 0, 0, 1}}) == nil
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
