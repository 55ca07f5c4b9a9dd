package changelog

import (
	"crypto/ed25519"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"net"
	"strings"
	"syscall"
	"testing"
	"time"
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

// selfSigned returns settings under which both ends show, and trust, one new certificate.
func selfSigned(t *testing.T) *tls.Config {
	public, private, _ := ed25519.GenerateKey(nil)
	template := &x509.Certificate{IPAddresses: []net.IP{net.IPv4(127, 0, 0, 1)}, NotAfter: time.Now().Add(time.Hour)}
	der, err := x509.CreateCertificate(rand.Reader, template, template, public, private)
	if err != nil {
		t.Fatal(err)
	}
	leaf, _ := x509.ParseCertificate(der)
	pool := x509.NewCertPool()
	pool.AddCert(leaf)
	certificates := []tls.Certificate{{Certificate: [][]byte{der}, PrivateKey: private}}
	return &tls.Config{Certificates: certificates, RootCAs: pool, ClientCAs: pool}
}

func TestClusterOverMutualTLS(t *testing.T) {
	t.Parallel()
	config := selfSigned(t)
	_, urls := startCluster(t, config)
	if _, err := Connect(Config{URLs: urls[0], TLS: selfSigned(t), Logger: quiet}); err == nil {
		t.Error("trusted an unknown certificate")
	}
	if _, err := Connect(Config{URLs: urls[0], TLS: &tls.Config{RootCAs: config.RootCAs}, Logger: quiet}); err == nil {
		t.Error("connected without a certificate")
	}
	one, other := connect(t, Config{URLs: urls[0], TLS: config}), connect(t, Config{URLs: urls[1], TLS: config})
	s := startScript(t, one, "e", 1, 0)
	s.send(commit(10, 1))
	awaitStored(t, other, 10)
	s.stop()
	wantRead(t, newReader(t, other, 1), commit(10, 1))
}

// The lab's fault full-disk does this with a real disk.
func TestServerStartsAgainOnceAFullDiskHasRoom(t *testing.T) {
	wantRestartAfter(t, "failed to store a msg: %v", syscall.ENOSPC)
}

// JetStream can lose a new stream's folder while it removes the last one's. A lone server has no other to compare with.
func TestServerStartsAgainAfterAnyFailedWrite(t *testing.T) {
	wantRestartAfter(t, "JetStream stream '$G > LEVADA' critical write error: %v", syscall.ENOENT)
}

func wantRestartAfter(t *testing.T, format string, cause error) {
	server := startServer(t, ServerConfig{})
	l := connect(t, Config{Server: server})
	first := server.nats.Load()
	first.Errorf(format, cause)
	for deadline := time.Now().Add(time.Minute); ; {
		if server.nats.Load() != first && l.ensureStream(t.Context(), "db") == nil {
			return
		} else if time.Now().After(deadline) || !sleep(t.Context(), 50*time.Millisecond) {
			t.Fatal("no new server took the connection")
		}
	}
}

// A child has its parent's open files from its fork until its exec, and their locks with them.
func TestClosedServerLeavesNoLockWithAChild(t *testing.T) {
	config := ServerConfig{Dir: t.TempDir(), Logger: quiet}
	for range 2 {
		server, err := StartServer(config)
		if err != nil {
			t.Fatal(err)
		}
		inherited, _ := syscall.Dup(int(server.lock.Fd()))
		defer syscall.Close(inherited)
		server.Close()
	}
}
