// Package network is what lies between the lab's simulated clients and the nodes: each user's connections, which are
// counted and can be cut or slowed, and the WebSockets over them. It knows nothing of replicas or of what is measured.
//
// Any goroutine may use a Dialer or an Uplink.
package network

import (
	"context"
	"crypto/tls"
	"crypto/x509"
	"net"
	"runtime"
	"slices"
	"strings"
	"sync/atomic"
)

// Dialer opens the connections of one load process.
type Dialer struct {
	net.Dialer
	Spares   []string     // if any, they get every connection of an Uplink that has lost its node
	Received atomic.Int64 // the bytes that all its Uplinks have read

	trusted *x509.CertPool // nil without TLS

	// Linux looks through all its even ports before it gives a connection an odd one. With 14,000 connections to one node, each
	// further dial takes milliseconds, and the whole process stalls. So on loopback every other dial may have a second address.
	second *net.Dialer
	dials  atomic.Uint32
}

// manyClients is how many one source address serves with room for the ports that are not yet free again.
const manyClients = 10_000

// Spread gives the dialer its second address, if it has so many clients and that is possible.
func (d *Dialer) Spread(clients int, nodes []string) {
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

// DialContext opens a connection without TLS.
func (d *Dialer) DialContext(ctx context.Context, network, addr string) (net.Conn, error) {
	if d.second != nil && d.dials.Add(1)%2 == 0 {
		return d.second.DialContext(ctx, network, addr)
	}
	return d.Dialer.DialContext(ctx, network, addr)
}

// NewDialer sends no keep-alives: the node's beats do that job.
func NewDialer(source net.IP, authority []byte) *Dialer {
	d := &Dialer{Dialer: net.Dialer{KeepAlive: -1}}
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
// It closes the connection if it fails.
func (d *Dialer) secure(ctx context.Context, conn net.Conn, addr string) (net.Conn, error) {
	if d.trusted == nil {
		return conn, nil
	}
	host, _, _ := net.SplitHostPort(addr)
	s := secured{tls.Client(conn, &tls.Config{RootCAs: d.trusted, ServerName: host, DynamicRecordSizingDisabled: true})}
	if err := s.HandshakeContext(ctx); err != nil {
		_ = s.Close()
		return nil, err
	}
	return s, nil
}

type secured struct{ *tls.Conn }

// Close does not wait to say goodbye to a node that may not be reading.
func (s secured) Close() error { return s.NetConn().Close() }
