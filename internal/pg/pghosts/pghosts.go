// Package pghosts lets a connection URL with several hosts work while one of them is silent, or is a former primary.
//
// pgx tries the hosts in order, and waits out its whole timeout for each. After a failover the first is often a dead machine,
// which does not even refuse. A caller whose own deadline is shorter than that timeout would then never reach the second.
//
// Any goroutine may use a configuration that this package has changed.
package pghosts

import (
	"context"
	"errors"
	"net"
	"slices"
	"sync"
	"time"

	"github.com/jackc/pgx/v5/pgconn"
)

const (
	// A host is silent if a dial has been given up after at least silentAfter.
	silentAfter  = 500 * time.Millisecond
	probeTimeout = 3 * time.Second
)

var errSilent = errors.New("this host did not answer the last attempt, so the others are tried first")

// SkipSilent has the connections of a configuration pass over a silent host at once, until that answers a dial in the
// background. It does nothing if there is only one host.
func SkipSilent(config *pgconn.Config) {
	if Several(config) {
		config.DialFunc = (&dialer{next: config.DialFunc, silent: map[string]bool{}}).dial
	}
}

// Several reports whether a configuration has more than one host.
func Several(config *pgconn.Config) bool {
	isOther := func(f *pgconn.FallbackConfig) bool { return f.Host != config.Host || f.Port != config.Port }
	return slices.ContainsFunc(config.Fallbacks, isOther)
}

type dialer struct {
	next pgconn.DialFunc

	mu     sync.Mutex
	silent map[string]bool // has each silent address, and says whether it is being probed
}

func (d *dialer) dial(ctx context.Context, network, address string) (net.Conn, error) {
	d.mu.Lock()
	probing, silent := d.silent[address]
	if silent && !probing {
		d.silent[address] = true
		go d.probe(network, address)
	}
	d.mu.Unlock()
	if silent {
		return nil, errSilent
	}
	return d.try(ctx, network, address)
}

func (d *dialer) probe(network, address string) {
	ctx, cancel := context.WithTimeout(context.Background(), probeTimeout)
	defer cancel()
	if conn, err := d.try(ctx, network, address); err == nil {
		conn.Close()
	}
}

// try dials, and notes whether the host was silent.
func (d *dialer) try(ctx context.Context, network, address string) (net.Conn, error) {
	began := time.Now()
	conn, err := d.next(ctx, network, address)
	d.mu.Lock()
	defer d.mu.Unlock()
	if err != nil && time.Since(began) >= silentAfter {
		d.silent[address] = false
	} else {
		delete(d.silent, address)
	}
	return conn, err
}
