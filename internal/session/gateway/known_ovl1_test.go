//go:build knownbugs

package gateway

import (
	"crypto/tls"
	"sync/atomic"
	"testing"
	"time"

	"github.com/levada-sync/levada/internal/session/admit"
)

// The node has no time for handshakes, and more dials come than it has room for. A dial that is closed comes back at
// once and is paid for again, whereas one in the kernel's backlog costs nothing.
func TestNoDialThatWaitsForItsHandshakeIsClosedToMakeRoom(t *testing.T) {
	goOn := make(chan struct{})
	defer close(goOn)
	r := newRig(t, withTLS, func(c *Config) {
		certificate := c.TLS.Certificates[0]
		c.patience.hello = time.Hour
		c.TLS.Certificates, c.TLS.GetCertificate = nil, func(*tls.ClientHelloInfo) (*tls.Certificate, error) {
			<-goOn
			return &certificate, nil
		}
	})
	var closed atomic.Int64
	for range admit.MaxUnauthenticated + 100 {
		conn, err := r.dialTCP()
		must(t, err)
		defer conn.Close()
		go func() {
			if tls.Client(conn, &tls.Config{ServerName: "node"}).Handshake() != nil {
				closed.Add(1)
			}
		}()
	}
	if time.Sleep(3 * r.cfg.patience.unauthenticated); closed.Load() > 0 {
		t.Errorf("%d waiting dials were closed", closed.Load())
	}
}
