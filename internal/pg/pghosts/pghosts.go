// Package pghosts lets a connection URL with several hosts work while one of them is silent, or is a former primary.
//
// pgx tries the hosts in order, and waits out its whole timeout for each. After a failover the first is often a dead machine,
// which does not even refuse, or one that hangs, and accepts connections but answers none. A caller whose own deadline is
// shorter than that timeout would then never reach the second.
//
// Any goroutine may use a configuration that this package has changed.
package pghosts

import (
	"cmp"
	"context"
	"errors"
	"net"
	"slices"
	"sync"
	"time"

	"github.com/jackc/pgx/v5/pgconn"

	"github.com/levada-sync/levada/internal/pg/pgurl"
)

const (
	// A host is silent if a dial or a login has been given up after at least silentAfter.
	silentAfter  = 500 * time.Millisecond
	probeTimeout = 3 * time.Second
)

var errSilent = errors.New("this host did not answer the last attempt, so the others are tried first")

// SkipSilent has the connections of a configuration pass over a silent host at once, until that answers an attempt in the
// background. It does nothing if there is only one host. The configuration must have its ValidateConnect.
func SkipSilent(config *pgconn.Config) {
	if !Several(config) {
		return
	}
	d := &dialer{next: config.DialFunc, silent: map[string]bool{}, hung: map[string]bool{}, answered: map[string]time.Time{}}
	validate := config.ValidateConnect
	config.ValidateConnect = func(ctx context.Context, conn *pgconn.PgConn) error {
		err := validate(ctx, conn)
		if ctx.Err() == nil {
			d.heardFrom(conn.Conn().RemoteAddr().String(), err == nil)
		}
		return err
	}
	d.patient = config.Copy()
	d.patient.DialFunc, d.patient.ConnectTimeout = d.dial, cmp.Or(config.ConnectTimeout, probeTimeout)
	config.DialFunc = d.dialUnlessHung
}

// Several reports whether a configuration has more than one host.
func Several(config *pgconn.Config) bool {
	isOther := func(f *pgconn.FallbackConfig) bool { return f.Host != config.Host || f.Port != config.Port }
	return slices.ContainsFunc(config.Fallbacks, isOther)
}

type dialer struct {
	next    pgconn.DialFunc
	patient *pgconn.Config // gives each host that hangs its whole timeout

	mu       sync.Mutex
	silent   map[string]bool // has each address that takes no connection, and says whether it is being probed
	hung     map[string]bool // likewise for each that takes one, and then says nothing
	answered map[string]time.Time
	primary  string // the address of the last connection that was found valid
}

// dialUnlessHung passes over a host that hangs only once another has proved to be the primary. Until then it may be just slow.
func (d *dialer) dialUnlessHung(ctx context.Context, network, address string) (net.Conn, error) {
	d.mu.Lock()
	probing, hung := d.hung[address]
	if hung && !probing {
		d.hung[address] = true
		go d.probeLogin(address)
	}
	replaced := d.primary != "" && d.primary != address
	d.mu.Unlock()
	if hung && replaced {
		return nil, errSilent
	}
	return d.dial(ctx, network, address)
}

// probeLogin finds that the host is back, or else the primary that callers with short deadlines do not get to.
func (d *dialer) probeLogin(address string) {
	if conn, err := pgurl.Connect(context.Background(), d.patient); err == nil {
		_ = conn.Close(context.Background())
	}
	d.mu.Lock()
	defer d.mu.Unlock()
	if d.hung[address] {
		d.hung[address] = false
	}
}

func (d *dialer) heardFrom(address string, isPrimary bool) {
	d.mu.Lock()
	defer d.mu.Unlock()
	delete(d.hung, address)
	if d.answered[address] = time.Now(); isPrimary {
		d.primary = address
	}
}

// attempt is a connection that tells its dialer if it is given up before its host has answered anybody.
type attempt struct {
	net.Conn
	dialer  *dialer
	address dialed
	began   time.Time
}

// dialed is an address as pgconn spells it.
type dialed struct{ network, text string }

func (a dialed) Network() string { return a.network }
func (a dialed) String() string  { return a.text }

func (a *attempt) RemoteAddr() net.Addr { return a.address }

// NetConn is as for a tls.Conn.
func (a *attempt) NetConn() net.Conn { return a.Conn }

func (a *attempt) Close() error {
	d, address := a.dialer, a.address.text
	d.mu.Lock()
	if !d.hung[address] && d.answered[address].Before(a.began) && time.Since(a.began) >= silentAfter {
		d.hung[address] = false
	}
	d.mu.Unlock()
	return a.Conn.Close()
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
	if err != nil {
		return nil, err
	}
	return &attempt{conn, d, dialed{network, address}, time.Now()}, nil
}
