package run

import (
	"crypto"
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/rsa"
	"crypto/x509"
	"encoding/pem"
	"errors"
	"net"
	"os"
	"path/filepath"
	"time"
)

func (r *runner) newKey() (crypto.Signer, error) {
	if r.RSA {
		return rsa.GenerateKey(rand.Reader, 2048)
	}
	return ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
}

// certify gives the nodes a certificate for loopback, and has the clients trust it.
func (r *runner) certify() error {
	key, err := r.newKey()
	if err != nil {
		return err
	}
	self := &x509.Certificate{IPAddresses: []net.IP{net.IPv4(127, 0, 0, 1)}, NotAfter: time.Now().AddDate(1, 0, 0)}
	signed, signErr := x509.CreateCertificate(rand.Reader, self, self, key.Public(), key)
	private, keyErr := x509.MarshalPKCS8PrivateKey(key)
	r.plan.Authority = pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: signed})
	both := append(pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: private}), r.plan.Authority...)
	file := filepath.Join(r.dir, "nodes.pem")
	r.NodeArgs = append(r.NodeArgs, "--listen-cert", file, "--listen-key", file)
	return errors.Join(signErr, keyErr, os.WriteFile(file, both, 0o600))
}
