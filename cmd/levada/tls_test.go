package main

import (
	"crypto/ed25519"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"encoding/pem"
	"errors"
	"math/big"
	"os"
	"path/filepath"
	"testing"
	"testing/synctest"
	"time"
)

// A hook that gives a new key to the node's user makes it readable, and leaves its time alone.
func TestARenewedCertificateThatCouldNotBeReadIsTriedAgain(t *testing.T) {
	must := func(errs ...error) {
		if err := errors.Join(errs...); err != nil {
			t.Fatal(err)
		}
	}
	public, private, keyErr := ed25519.GenerateKey(nil)
	template := &x509.Certificate{SerialNumber: big.NewInt(1)}
	cert, certErr := x509.CreateCertificate(rand.Reader, template, template, public, private)
	key, err := x509.MarshalPKCS8PrivateKey(private)
	must(keyErr, certErr, err)
	pair := append(pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: cert}),
		pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: key})...)
	file, renewedAt := filepath.Join(t.TempDir(), "pair.pem"), time.Now()

	synctest.Test(t, func(t *testing.T) {
		old := new(tls.Certificate)
		r := &renewable{cert: file, key: file, pair: old}
		for _, text := range [][]byte{nil, pair} { // root can read any file, so an empty one stands for an unreadable one
			must(os.WriteFile(file, text, 0o600), os.Chtimes(file, renewedAt, renewedAt))
			time.Sleep(time.Second)
			if served, err := r.latest(nil); err != nil || (served == old) != (text == nil) {
				t.Fatalf("with %d bytes to read, the old certificate is served: %t (%v)", len(text), served == old, err)
			}
		}
	})
}

func TestManyHandshakesShareALookAtTheCertificatesFiles(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r, looks := &renewable{pair: new(tls.Certificate)}, 0
		const span, gap = 10 * time.Second, time.Millisecond
		for range span / gap {
			if time.Sleep(gap); r.lately() == nil {
				looks++
			}
		}
		if least := int(span / lookGap); looks < least || looks > least+looksAtOnce+1 {
			t.Errorf("%d handshakes looked at the files %d times", span/gap, looks)
		}
	})
}
