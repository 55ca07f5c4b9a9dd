package e2e

import (
	"context"
	"crypto"
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/rsa"
	"crypto/tls"
	"crypto/x509"
	"encoding/pem"
	"flag"
	"math/big"
	"net"
	"os"
	"path/filepath"
	"sync/atomic"
	"testing"
	"time"

	"github.com/levada-sync/levada/client"
	"github.com/levada-sync/levada/internal/dev/devcluster"
)

// timedCrowds shows the recovery itself, where the other tests count its causes; it has no measured gain. It is off
// because a busy machine would fail it by chance. Turn it on after a change to handshakes, on four idle cores. See
// journal/bugs/F10-handshakes-for-clients-that-had-gone.md.
var timedCrowds = flag.Bool("crowds", false, "also run the crowds that are judged by the clock, which need four idle cores")

func needsIdleCores(t *testing.T) {
	if !*timedCrowds {
		t.Skip("it is judged by the clock, so it runs only with -crowds")
	}
}

// A node with one core serves some thousands of idle clients over TLS, crashes, and is started again at once. All its clients
// must come back, whichever of the two usual kinds of certificate it has.
func TestACrowdGetsThroughItsHandshakesAfterACrash(t *testing.T) {
	needsIdleCores(t)
	small, _ := ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
	large, _ := rsa.GenerateKey(rand.Reader, 2048)
	t.Run("ECDSA P-256", func(t *testing.T) { restartUnderHandshakes(t, small) })
	t.Run("RSA 2048", func(t *testing.T) { restartUnderHandshakes(t, large) })
}

func restartUnderHandshakes(t *testing.T, key crypto.Signer) {
	const people = 6000
	self := &x509.Certificate{SerialNumber: big.NewInt(1), NotAfter: time.Now().Add(time.Hour)}
	signed, _ := x509.CreateCertificate(rand.Reader, self, self, key.Public(), key)
	private, _ := x509.MarshalPKCS8PrivateKey(key)
	file := filepath.Join(t.TempDir(), "node.pem")
	if err := os.WriteFile(file, append(pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: signed}),
		pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: private})...), 0o600); err != nil {
		t.Fatal(err)
	}
	w := start(t, bank, devcluster.Options{Tune: func(p *devcluster.Process) {
		p.Env, p.Args = append(p.Env, "GOMAXPROCS=1"), append(p.Args, "--listen-cert", file, "--listen-key", file)
	}})

	var dials atomic.Int64
	secure := tls.Dialer{Config: &tls.Config{InsecureSkipVerify: true}}
	dial := func(ctx context.Context, network, addr string) (net.Conn, error) {
		dials.Add(1)
		return secure.DialContext(ctx, network, addr)
	}
	var users []*user
	live := func() (n int) {
		for _, u := range users {
			if u.Snapshot().Live {
				n++
			}
		}
		return n
	}
	for len(users) < people {
		for range 100 {
			u := w.connect(len(users)+1, client.Options{Dial: dial})
			u.open(richest, u.team())
			users = append(users, u)
		}
		w.until("most are served", func() bool { return live() >= len(users)-200 })
	}
	w.until("all are served", func() bool { return live() == people })

	w.Nodes[0].Kill()
	w.until("all have noticed", func() bool { return live() == 0 })
	w.must(w.Nodes[0].Start())
	dials.Store(0)
	began := time.Now()
	for live() < people && time.Since(began) < time.Minute {
		time.Sleep(500 * time.Millisecond)
	}
	report := t.Logf
	if live() < people {
		report = t.Fatalf
	}
	report("%v after the restart, %d of %d clients are served; they have dialed %d times",
		time.Since(began).Round(time.Second), live(), people, dials.Load())
}
