package changelog

import (
	"crypto/tls"
	"crypto/x509"
	"net/http/httptest"
	"strings"
	"testing"
)

func TestServerWantsItsSecret(t *testing.T) {
	server := startServer(t, ServerConfig{Listen: "127.0.0.1:0", Secret: "right"})
	for _, secret := range []string{"", "wrong"} {
		if _, err := Connect(Config{URLs: server.URL(), Secret: secret, Logger: quiet}); err == nil {
			t.Errorf("connected with %q", secret)
		}
	}
	if l := connect(t, Config{URLs: server.URL(), Secret: "right"}); !l.Bus().IsConnected() {
		t.Error("not connected with the right secret")
	}
}

func TestServerRefusesToBeOpenToAll(t *testing.T) {
	_, err := StartServer(ServerConfig{Dir: t.TempDir(), Listen: ":0", Logger: quiet})
	if err == nil || !strings.Contains(err.Error(), "--cluster-secret") {
		t.Fatal(err)
	}
}

func TestServerReportsATakenPort(t *testing.T) {
	taken := strings.TrimPrefix(startServer(t, ServerConfig{Listen: "127.0.0.1:0"}).URL(), "nats://")
	_, err := StartServer(ServerConfig{Dir: t.TempDir(), Listen: taken, Logger: quiet})
	if err == nil || !strings.Contains(err.Error(), "in use") {
		t.Fatal(err)
	}
}

func TestServerLocksItsFolder(t *testing.T) {
	config := ServerConfig{Dir: t.TempDir(), Logger: quiet}
	first, err := StartServer(config)
	if err != nil {
		t.Fatal(err)
	}
	defer first.Close()
	if _, err := StartServer(config); err == nil || !strings.Contains(err.Error(), "another process") {
		t.Fatal(err)
	}
}

func TestTLS(t *testing.T) {
	issuer := httptest.NewTLSServer(nil) // for its certificate
	defer issuer.Close()
	config := &tls.Config{Certificates: issuer.TLS.Certificates, RootCAs: x509.NewCertPool()}
	server := startServer(t, ServerConfig{Listen: "127.0.0.1:0", TLS: config})
	if _, err := Connect(Config{URLs: server.URL(), TLS: config, Logger: quiet}); err == nil {
		t.Error("trusted an unknown certificate")
	}
	config.RootCAs.AddCert(issuer.Certificate())
	l := connect(t, Config{URLs: server.URL(), TLS: config})
	if _, err := l.Bus().TLSConnectionState(); err != nil {
		t.Fatal(err)
	}
	startScript(t, l, "e", 1, 0).send(commit(10, 1))
	wantRead(t, newReader(t, l, 1), commit(10, 1))
}
