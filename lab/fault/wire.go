package fault

import (
	"math/rand/v2"
	"net"
	"sync"
	"sync/atomic"
	"time"
)

// direction is a set of the ways in which bytes cross a wire.
type direction uint8

const (
	toServer direction = 1 << iota
	toCaller
)

// wire is a TCP proxy that can be cut. As in a partition, nobody is told: bytes wait, and arrive when it is mended.
type wire struct {
	listener net.Listener
	held     atomic.Int64 // times that bytes had to wait
	bad      atomic.Bool  // it delays bytes, and breaks connections

	mu     sync.Mutex
	mended sync.Cond
	cut    direction
}

func listen() (w *wire, err error) {
	w = new(wire)
	w.mended.L = &w.mu
	w.listener, err = net.Listen("tcp", "127.0.0.1:0")
	return w, err
}

func (w *wire) close() error {
	w.setCut(0)
	return w.listener.Close()
}

func (w *wire) setCut(cut direction) {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.cut = cut
	w.mended.Broadcast()
}

func (w *wire) pass(way direction) {
	w.mu.Lock()
	defer w.mu.Unlock()
	for w.cut&way != 0 {
		w.held.Add(1)
		w.mended.Wait()
	}
}

func (w *wire) serve(to string) {
	for {
		caller, err := w.listener.Accept()
		if err != nil {
			return
		}
		go w.connect(caller, to)
	}
}

func (w *wire) connect(caller net.Conn, to string) {
	defer caller.Close()
	w.pass(toServer)
	server, err := net.Dial("tcp", to)
	if err != nil {
		return
	}
	defer server.Close()
	var both sync.WaitGroup
	both.Go(func() { w.carry(server, caller, toServer) })
	both.Go(func() { w.carry(caller, server, toCaller) })
	both.Wait()
}

// carry also holds back the end of the stream. If it cannot write, the other way ends by itself.
func (w *wire) carry(to, from net.Conn, way direction) {
	for buffer := make([]byte, 8<<10); ; {
		n, readErr := from.Read(buffer)
		if w.bad.Load() && !survivesDelay() {
			_, _ = to.Close(), from.Close()
		}
		w.pass(way)
		if _, err := to.Write(buffer[:n]); err != nil || readErr != nil {
			_ = to.(*net.TCPConn).CloseWrite()
			return
		}
	}
}

// survivesDelay holds up what one read gave, as a bad link would. To TCP's user a lost packet is a longer delay.
func survivesDelay() bool {
	const delay, resend, lostOneIn, resetOneIn = 40 * time.Millisecond, 300 * time.Millisecond, 50, 200
	time.Sleep(rand.N(delay))
	if rand.N(lostOneIn) == 0 {
		time.Sleep(resend)
	}
	return rand.N(resetOneIn) > 0
}
