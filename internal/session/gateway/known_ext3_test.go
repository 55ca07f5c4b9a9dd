//go:build knownbugs

package gateway

import (
	"crypto/tls"
	"testing"
)

// A browser opens six connections of HTTP/1.1 to a host, and each stream keeps one.
func TestABrowsersRequestsShareOneConnection(t *testing.T) {
	r := newRig(t, withTLS)
	conn, err := tls.Dial("tcp", r.address, &tls.Config{RootCAs: r.cfg.TLS.RootCAs, NextProtos: []string{"h2", "http/1.1"}})
	must(t, err)
	defer conn.Close()
	if got := conn.ConnectionState().NegotiatedProtocol; got != "h2" {
		t.Errorf("the node offers a browser only %s", got)
	}
}
