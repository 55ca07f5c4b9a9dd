package main

import (
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"sync"
	"time"

	"github.com/spf13/cobra"
)

// clusterFlags protect the traffic between our own processes.
type clusterFlags struct {
	secret, cert, key, ca string
	allowWeak             bool
}

func (f *clusterFlags) add(cmd *cobra.Command) {
	flags := cmd.Flags()
	flags.StringVar(&f.secret, "cluster-secret", "", "the same for all processes; best set in the environment")
	// This gains only convenience, which was not measured. It is off because whoever guesses a secret can sign any
	// user's token. Turn it on only for a node with made-up rows that nobody else can reach. It has no journal entry of
	// its own: journal/0572-one-install-and-a-dev-loop.md says why a well-known secret is unsafe even on loopback, and
	// docs/security.md lists the checks.
	flags.BoolVar(&f.allowWeak, "allow-weak-secrets", false, "for development: start with secrets that could be guessed")
	flags.StringVar(&f.cert, "tls-cert", "", "this process's certificate `file`, for TLS within the cluster")
	flags.StringVar(&f.key, "tls-key", "", "its key `file`")
	flags.StringVar(&f.ca, "tls-ca", "", "the `file` of the authority that signs all the cluster's certificates")
}

func (f *clusterFlags) tls() (*tls.Config, error) {
	config, err := loadTLS(f.cert, f.key, f.ca)
	if err != nil {
		return nil, fmt.Errorf("--tls-cert, --tls-key and --tls-ca: %w", err)
	}
	return config, nil
}

// loadTLS returns settings for both ends of a connection, or nil if no file is named.
func loadTLS(cert, key, ca string) (*tls.Config, error) {
	if cert == "" && key == "" && ca == "" {
		return nil, nil
	}
	if (cert == "") != (key == "") {
		return nil, errors.New("give both a certificate and its key")
	}
	config := &tls.Config{MinVersion: tls.VersionTLS12}
	if cert != "" {
		pair, err := tls.LoadX509KeyPair(cert, key)
		if err != nil {
			return nil, err
		}
		config.Certificates = []tls.Certificate{pair}
	}
	if ca != "" {
		text, err := os.ReadFile(ca)
		if err != nil {
			return nil, err
		}
		config.RootCAs = x509.NewCertPool()
		if !config.RootCAs.AppendCertsFromPEM(text) {
			return nil, fmt.Errorf("%s holds no certificate in PEM form", ca)
		}
		config.ClientCAs = config.RootCAs
	}
	return config, nil
}

// renewable is a certificate that follows its files, so that renewing it moves no client.
type renewable struct {
	cert, key string

	mu       sync.Mutex
	pair     *tls.Certificate
	modified [2]time.Time // the files, when they were last read
	failedAt time.Time    // zero unless that failed, which can be mended without modifying them, as by chown
	paidTo   time.Time    // until when the looks at the files have used up their rate
}

// While handshakes are many, one in each lookGap looks at the files. Otherwise each does.
const lookGap, looksAtOnce = 200 * time.Millisecond, 8

// lately returns nil if it is time to look at the files.
func (r *renewable) lately() *tls.Certificate {
	r.mu.Lock()
	defer r.mu.Unlock()
	owed := max(time.Until(r.paidTo), 0)
	if owed > looksAtOnce*lookGap {
		return r.pair
	}
	r.paidTo = time.Now().Add(owed + lookGap)
	return nil
}

func (r *renewable) latest(*tls.ClientHelloInfo) (*tls.Certificate, error) {
	if pair := r.lately(); pair != nil {
		return pair, nil
	}
	var modified [2]time.Time
	for i, name := range []string{r.cert, r.key} {
		if info, err := os.Stat(name); err == nil {
			modified[i] = info.ModTime()
		}
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	changed := modified != r.modified
	if !changed && (r.failedAt.IsZero() || time.Since(r.failedAt) < time.Second) {
		return r.pair, nil
	}
	r.modified, r.failedAt = modified, time.Now()
	if pair, err := tls.LoadX509KeyPair(r.cert, r.key); err == nil {
		r.pair, r.failedAt = &pair, time.Time{}
	} else if changed {
		slog.Warn("keeping the old certificate until --listen-cert and --listen-key hold a pair", "error", err)
	}
	return r.pair, nil
}
