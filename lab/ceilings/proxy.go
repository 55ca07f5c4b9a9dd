//go:build linux

package main

import (
	"bufio"
	"encoding/binary"
	"io"
	"net"
	"sync/atomic"
	"syscall"
	"time"
)

// proxy stands before Postgres. It delays what is sent there, and counts it.
type proxy struct{ roundTrips, statements atomic.Int64 }

func startProxy(offset int, delay time.Duration) *proxy {
	p, listener := new(proxy), must(net.Listen("tcp", addr(offset)))
	go func() {
		for {
			go p.serve(must(listener.Accept()), delay)
		}
	}()
	return p
}

func (p *proxy) serve(from net.Conn, delay time.Duration) {
	defer from.Close()
	to, err := net.Dial("tcp", addr(0))
	if err != nil {
		return
	}
	defer to.Close()
	go func() { io.Copy(from, to); from.Close() }()
	var flight []byte
	reader := bufio.NewReaderSize(from, 1<<16)
	for head := make([]byte, 4); ; head = make([]byte, 5) { // the first message has no type
		if _, err := io.ReadFull(reader, head); err != nil {
			return
		}
		body := make([]byte, binary.BigEndian.Uint32(head[len(head)-4:])-4)
		if _, err := io.ReadFull(reader, body); err != nil {
			return
		}
		if head[0] == 'Q' || head[0] == 'E' {
			p.statements.Add(1)
		}
		if flight = append(append(flight, head...), body...); reader.Buffered() > 0 {
			continue
		}
		if head[0] == 'Q' || head[0] == 'S' || head[0] == 'H' {
			p.roundTrips.Add(1)
		}
		syscall.Nanosleep(new(syscall.NsecToTimespec(int64(delay))), nil) // Go's timers are too coarse
		if _, err := to.Write(flight); err != nil {
			return
		}
		flight = flight[:0]
	}
}
