package network

import (
	"context"
	"errors"
	"math/rand/v2"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"time"
)

// A trickling uplink carries 320 bytes a second.
const (
	trickleBytes = 32
	trickleGap   = 100 * time.Millisecond
)

var errOffline = errors.New("the device is offline")

// Uplink is one user's network. It counts what arrives and leaves, and a scenario can cut it or slow it.
type Uplink struct {
	Dialer         *Dialer
	Received, Sent atomic.Int64
	Handshakes     atomic.Int64 // the part of Received that TLS's handshakes took
	Orphaned       atomic.Bool  // it has lost a node
	Asked          atomic.Bool  // its node has asked it to move

	trickling atomic.Bool

	mu      sync.Mutex
	offline bool
	conns   []*countedConn
}

type countedConn struct {
	net.Conn
	uplink   *Uplink
	received int64
}

// Dial returns once TLS's handshake is over, if the nodes ask for one.
func (u *Uplink) Dial(ctx context.Context, network, addr string) (net.Conn, error) {
	if u.isOffline() {
		return nil, errOffline
	}
	if spares := u.Dialer.Spares; len(spares) > 0 && u.failingOver() {
		addr = spares[rand.N(len(spares))] // as a load balancer would that fails over to them
	}
	raw, err := u.Dialer.DialContext(ctx, network, addr)
	if err != nil {
		return nil, err
	}
	conn := &countedConn{Conn: raw, uplink: u}
	if !u.add(conn) {
		return nil, errors.Join(errOffline, raw.Close())
	}
	secured, err := u.Dialer.secure(ctx, conn, addr)
	u.Handshakes.Add(conn.received)
	return secured, err
}

func (u *Uplink) add(conn *countedConn) (online bool) {
	u.mu.Lock()
	defer u.mu.Unlock()
	if !u.offline {
		u.conns = append(u.conns, conn)
	}
	return !u.offline
}

// failingOver reports whether a dial is made because a node has died, or seems to have.
func (u *Uplink) failingOver() bool {
	u.mu.Lock()
	defer u.mu.Unlock()
	return u.Orphaned.Load() || len(u.conns) > 0 && !u.Asked.Load()
}

func (u *Uplink) isOffline() bool {
	u.mu.Lock()
	defer u.mu.Unlock()
	return u.offline
}

// SetOffline closes every connection and refuses new ones, or ends that.
func (u *Uplink) SetOffline(offline bool) {
	u.mu.Lock()
	defer u.mu.Unlock()
	u.offline = offline
	if offline {
		for _, conn := range u.conns {
			_ = conn.Conn.Close() // its reader reports the end
		}
	}
}

// SetTrickling also shrinks the socket's buffer for that time, so that the node soon feels it.
func (u *Uplink) SetTrickling(trickling bool) {
	u.trickling.Store(trickling)
	size := 1 << 20
	if trickling {
		size = 4 << 10
	}
	u.mu.Lock()
	defer u.mu.Unlock()
	for _, conn := range u.conns {
		_ = conn.Conn.(*net.TCPConn).SetReadBuffer(size) // fails only if it has been closed
	}
}

func (c *countedConn) NetConn() net.Conn { return c.Conn }

func (c *countedConn) Read(into []byte) (int, error) {
	if c.uplink.trickling.Load() {
		time.Sleep(trickleGap)
		into = into[:min(len(into), trickleBytes)]
	}
	n, err := c.Conn.Read(into)
	c.received += int64(n)
	c.uplink.Received.Add(int64(n))
	c.uplink.Dialer.Received.Add(int64(n))
	return n, err
}

func (c *countedConn) Write(data []byte) (int, error) {
	n, err := c.Conn.Write(data)
	c.uplink.Sent.Add(int64(n))
	return n, err
}

func (c *countedConn) Close() error {
	c.uplink.mu.Lock()
	defer c.uplink.mu.Unlock()
	c.uplink.conns = slices.DeleteFunc(c.uplink.conns, func(other *countedConn) bool { return other == c })
	return c.Conn.Close()
}
