package wire

import (
	"crypto/tls"
	"crypto/x509"
	"errors"
	"net"
	"net/http/httptest"
	"slices"
	"testing"
)

// secured returns both ends of a TLS connection over loopback.
func secured(t *testing.T) (*Conn, *tls.Conn) {
	server := httptest.NewTLSServer(nil) // for its certificate
	defer server.Close()
	l, err := net.Listen("tcp", "127.0.0.1:0")
	must(t, err)
	defer l.Close()
	dialed, err := net.Dial("tcp", l.Addr().String())
	must(t, err)
	accepted, err := l.Accept()
	must(t, err)
	t.Cleanup(func() { dialed.Close(); accepted.Close() })
	roots := x509.NewCertPool()
	roots.AddCert(server.Certificate())
	client, secure := tls.Client(dialed, &tls.Config{RootCAs: roots, ServerName: "127.0.0.1"}), Secure(accepted, server.TLS)
	shaken := make(chan error)
	go func() { shaken <- client.Handshake() }()
	must(t, errors.Join(secure.Handshake(), <-shaken))
	s := new(Conn)
	s.Init(secure, true)
	return s, client
}

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func TestAnIdleSocketKeepsNoReadBufferOfTLS(t *testing.T) {
	if tlsRecords == nil || tlsPlaintext == nil || tlsHandshake == nil || tlsExporter == nil || tlsResumption == nil {
		t.Fatal("crypto/tls has changed its private fields: see whether it now frees them, or else mend tlsbuffers.go")
	}
	s, client := secured(t)
	left, err := client.Write(make([]byte, 30_000))
	must(t, err)
	must(t, s.Raw().Read(func(fd uintptr) bool {
		for n, ready := 0, true; ready; left -= n {
			n, ready = s.ReadNow(fd, make([]byte, ReadBytes))
		}
		return left == 0
	}))
	conn := s.tls.conn
	if kept := tlsRecords(conn).Cap() + tlsHandshake(conn).Cap() + int(tlsPlaintext(conn).Size()); kept > 0 {
		t.Errorf("it keeps %d bytes", kept)
	}
}

func TestASocketThatEndsGivesItsReadBufferBack(t *testing.T) {
	s, client := secured(t)
	must(t, s.Raw().Control(func(fd uintptr) { s.ReadNow(fd, make([]byte, ReadBytes)) })) // ends the handshake's own
	must(t, client.Close())
	must(t, s.Raw().Read(func(fd uintptr) bool {
		_, ready := s.ReadNow(fd, make([]byte, ReadBytes))
		return ready
	}))
	had := s.tls.lent != nil
	if s.EndReading(); !had || s.tls.lent != nil || tlsRecords(s.tls.conn).Cap() > 0 {
		t.Errorf("it had a buffer: %v; it still has one: %v", had, s.tls.lent != nil)
	}
}

func TestTheFootprintOfATLSSocketReachesItsCipher(t *testing.T) {
	if s, _ := secured(t); slices.Contains(s.footprint[:], 0) {
		t.Errorf("net or crypto/tls has changed its private fields, so mend footprint.go: %x", s.footprint)
	}
}

func TestWhatTLSWritesByItselfIsBounded(t *testing.T) {
	c, reply := &tlsTransport{detached: true}, make([]byte, 27)
	for range 2 * maxReplyBytes / len(reply) {
		if _, err := c.Write(reply); err != nil {
			return
		}
	}
	t.Errorf("%d bytes wait for a write that may never come", len(c.sealed.bytes))
}
