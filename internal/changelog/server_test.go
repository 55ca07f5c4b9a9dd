package changelog

import (
	"crypto/ed25519"
	cryptorand "crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"math/rand/v2"
	"net"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/nats-io/nats-server/v2/server"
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
	der, err := x509.CreateCertificate(cryptorand.Reader, template, template, public, private)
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

// JetStream turns itself off in this way when its disk is full. The lab's fault full-disk uses a real disk.
func TestServerStartsAgainOnceAFullDiskHasRoom(t *testing.T) {
	t.Parallel()
	s := startServer(t, ServerConfig{})
	l, first := connect(t, Config{Server: s}), s.nats.Load()
	if err := first.ShutdownJetStream(); err != nil {
		t.Fatal(err)
	}
	await(t, "a new server", func() bool { return s.nats.Load() != first && l.stream.ensure(t.Context(), "db") == nil })
}

// JetStream can lose a new stream's folder while it removes the last one's. A lone server has no other to compare with.
func TestServerStartsAgainAfterAnyFailedWrite(t *testing.T) {
	t.Parallel()
	s := startServer(t, ServerConfig{})
	l, first := connect(t, Config{Server: s, MaxBytes: 100 << 10}), s.nats.Load() // so that its files are small
	if err := errors.Join(l.stream.ensure(t.Context(), "db"), os.RemoveAll(streamFolder(s))); err != nil {
		t.Fatal(err)
	}
	await(t, "a new server to store", func() bool {
		time.Sleep(storeGap)
		return l.stream.ensure(t.Context(), "db") == nil && storeLarge(t, l) > 0 && s.nats.Load() != first
	})
}

// A taken port must not cost a server of a cluster its files, as a damaged file does.
func TestServerEmptiesItsFolderOnlyIfItCannotLoadThat(t *testing.T) {
	t.Parallel()
	servers, urls := startCluster(t, nil)
	s, l := servers[0], connect(t, Config{URLs: strings.Join(urls, ",")})
	await(t, "a stream", func() bool { return l.stream.ensure(t.Context(), "db") == nil })
	await(t, "a snapshot", func() bool {
		s = servers[rand.N(len(servers))]
		return s.nats.Load().JetStreamIsLeader() && s.nats.Load().JetStreamSnapshotMeta() == nil
	})
	s.Close()
	store, config := filepath.Join(s.config.Dir, server.JetStreamStoreDir), s.config
	marker := filepath.Join(store, "marker")
	if err := os.WriteFile(marker, nil, 0o600); err != nil {
		t.Fatal(err)
	}

	config.Listen = strings.TrimPrefix(urls[(slices.Index(servers, s)+1)%len(urls)], "nats://")
	if _, err := StartServer(config); err == nil || !exists(marker) {
		t.Fatalf("on a port that is taken it gave %v, and its files were kept: %v", err, exists(marker))
	}

	snapshots, _ := filepath.Glob(filepath.Join(store, "*", "_js_", "_meta_", "snapshots", "*"))
	for _, path := range snapshots {
		if err := os.WriteFile(path, []byte("damaged"), 0o600); err != nil {
			t.Fatal(err)
		}
	}
	again, err := StartServer(s.config)
	if err != nil {
		t.Fatal(err)
	}
	defer again.Close()
	if exists(marker) {
		t.Errorf("it kept its folder, with %d damaged snapshots", len(snapshots))
	}
}

func exists(path string) bool {
	_, err := os.Stat(path)
	return err == nil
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
