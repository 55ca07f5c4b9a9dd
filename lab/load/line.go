package load

import (
	"context"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"math/rand/v2"
	"net"
	"runtime"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/levada-sync/levada/protocol"
)

// A trickling line carries 320 bytes a second.
const (
	trickleBytes = 32
	trickleGap   = 100 * time.Millisecond
)

var errOffline = errors.New("the device is offline")

// line is a user's network. It counts what arrives and leaves, and a scenario can cut it or slow it. Any goroutine may use it.
type line struct {
	crowd          *crowd
	received, sent atomic.Int64
	trickling      atomic.Bool
	orphaned       atomic.Bool // it has lost a node
	asked          atomic.Bool // its node has asked it to move

	mu      sync.Mutex
	offline bool
	conns   []*lineConn
}

type lineConn struct {
	net.Conn
	line *line
}

func (l *line) dial(ctx context.Context, network, addr string) (net.Conn, error) {
	if l.isOffline() {
		return nil, errOffline
	}
	if spares := l.crowd.plan.Spares; len(spares) > 0 && l.failingOver() {
		addr = spares[rand.N(len(spares))] // as a load balancer would that fails over to them
	}
	raw, err := l.crowd.dialer.DialContext(ctx, network, addr)
	if err != nil {
		return nil, err
	}
	conn := &lineConn{raw, l}
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.offline {
		return nil, errors.Join(errOffline, raw.Close())
	}
	l.conns = append(l.conns, conn)
	return l.crowd.dialer.secure(conn, addr), nil
}

// countAsPlain adds what compression saved on a patch. A resume is measured as a share of a first load, to tell how
// much of the replica was sent again, and that must not depend on which of the two was compressed.
func (l *line) countAsPlain(patch []byte) {
	l.received.Add(int64(protocol.PatchSize(patch) - len(patch)))
}

// failingOver reports whether a dial is made because a node has died, or seems to have.
func (l *line) failingOver() bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.orphaned.Load() || len(l.conns) > 0 && !l.asked.Load()
}

func (l *line) isOffline() bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.offline
}

func (l *line) setOffline(offline bool) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.offline = offline
	if offline {
		for _, conn := range l.conns {
			_ = conn.Conn.Close() // its reader reports the end
		}
	}
}

// setTrickling also shrinks the socket's buffer for that time, so that the node soon feels it.
func (l *line) setTrickling(trickling bool) {
	l.trickling.Store(trickling)
	size := 1 << 20
	if trickling {
		size = 4 << 10
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	for _, conn := range l.conns {
		_ = conn.Conn.(*net.TCPConn).SetReadBuffer(size) // fails only if it has been closed
	}
}

func (c *lineConn) NetConn() net.Conn { return c.Conn }

func (c *lineConn) Read(into []byte) (int, error) {
	if c.line.trickling.Load() {
		time.Sleep(trickleGap)
		into = into[:min(len(into), trickleBytes)]
	}
	n, err := c.Conn.Read(into)
	c.line.received.Add(int64(n))
	c.line.crowd.bytes.Add(int64(n))
	return n, err
}

func (c *lineConn) Write(data []byte) (int, error) {
	n, err := c.Conn.Write(data)
	c.line.sent.Add(int64(n))
	return n, err
}

func (c *lineConn) Close() error {
	c.line.mu.Lock()
	defer c.line.mu.Unlock()
	c.line.conns = slices.DeleteFunc(c.line.conns, func(other *lineConn) bool { return other == c })
	return c.Conn.Close()
}

// dialer opens the connections of one load process.
type dialer struct {
	net.Dialer
	trusted *x509.CertPool // nil without TLS

	// Linux looks through all its even ports before it gives a connection an odd one. With 14,000 connections to one node, each
	// further dial takes milliseconds, and the whole process stalls. So on loopback every other dial may have a second address.
	second *net.Dialer
	dials  atomic.Uint32
}

// manyClients is how many one source address serves with room for the ports that are not yet free again.
const manyClients = 10_000

// spread gives the dialer its second address, if it has so many clients and that is possible.
func (d *dialer) spread(clients int, nodes []string) {
	source := net.IPv4(127, 0, 0, 1).To4()
	if d.LocalAddr != nil {
		source = slices.Clone(d.LocalAddr.(*net.TCPAddr).IP.To4())
	}
	elsewhere := func(addr string) bool { return !strings.HasPrefix(addr, "127.") }
	if clients <= manyClients || runtime.GOOS != "linux" || !source.IsLoopback() || slices.ContainsFunc(nodes, elsewhere) {
		return
	}
	source[1]++
	d.second = &net.Dialer{KeepAlive: -1, LocalAddr: &net.TCPAddr{IP: source}, Control: pickPortLate}
}

func (d *dialer) DialContext(ctx context.Context, network, addr string) (net.Conn, error) {
	if d.second != nil && d.dials.Add(1)%2 == 0 {
		return d.second.DialContext(ctx, network, addr)
	}
	return d.Dialer.DialContext(ctx, network, addr)
}

// newDialer sends no keep-alives: the node's beats do that job.
func newDialer(source net.IP, authority []byte) *dialer {
	d := &dialer{Dialer: net.Dialer{KeepAlive: -1}}
	if source != nil {
		d.LocalAddr, d.Control = &net.TCPAddr{IP: source}, pickPortLate
	}
	if authority != nil {
		d.trusted = x509.NewCertPool()
		d.trusted.AppendCertsFromPEM(authority)
	}
	return d
}

// secure puts TLS over a connection, if the nodes ask for that. Its records are as long as a browser's.
func (d *dialer) secure(conn net.Conn, addr string) net.Conn {
	if d.trusted == nil {
		return conn
	}
	host, _, _ := net.SplitHostPort(addr)
	return secured{tls.Client(conn, &tls.Config{RootCAs: d.trusted, ServerName: host, DynamicRecordSizingDisabled: true})}
}

type secured struct{ *tls.Conn }

// Close does not wait to say goodbye to a node that may not be reading.
func (s secured) Close() error { return s.NetConn().Close() }
