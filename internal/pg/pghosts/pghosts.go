// Package pghosts makes every login of a process to Postgres, at whichever host of the URL is the primary.
//
// One process of Postgres forks for each login in turn, also for a caller that has left. Callers that gave up and dialled
// again would keep that queue longer than their patience for good. So here a login outlives its caller and serves the next,
// each kind of connection has one under way at a host, and a host that is slow or refuses is asked less often.
//
// A slow host cannot be told from a dead one. So when a login is overdue, another begins beside it: at the next host, and
// ever more seldom at the same address, which may lead to another server by now. The first to succeed is used.
//
// Any goroutine may use a Logins.
package pghosts

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net"
	"slices"
	"strconv"
	"sync"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"

	"github.com/levada-sync/levada/internal/pg/pgurl"
)

// Kind says how to make connections of which any will do for another.
type Kind[C any] struct {
	// Name, with the settings in Config, tells it from other kinds. A connection of a kind without one serves only its caller.
	Name string
	// Config's ConnectTimeout is how long a caller waits at each host; by default 10 s.
	Config *pgconn.Config
	// Open logs in with a copy of Config that has one address. It may run after its caller has left, and beside itself.
	Open func(context.Context, *pgconn.Config) (C, *pgconn.PgConn, error)
	// Lasting has Lend keep a connection for as long as it is in use now and then, whatever its login cost.
	Lasting bool

	lent bool // the caller means to give the connection back
}

// Plain is the kind of a configuration's connections, if they need nothing more.
func Plain(name string, config *pgconn.Config) Kind[*pgconn.PgConn] {
	open := func(ctx context.Context, one *pgconn.Config) (*pgconn.PgConn, *pgconn.PgConn, error) {
		conn, err := pgconn.ConnectConfig(ctx, one)
		return conn, conn, err
	}
	return Kind[*pgconn.PgConn]{Name: name, Config: config, Open: open}
}

// Pgx is Plain for pgx's connections.
func Pgx(name string, config *pgx.ConnConfig) Kind[*pgx.Conn] {
	open := func(ctx context.Context, one *pgconn.Config) (*pgx.Conn, *pgconn.PgConn, error) {
		own := *config
		own.Config = *one
		conn, err := pgx.ConnectConfig(ctx, &own)
		if err != nil {
			return nil, nil, err
		}
		return conn, conn.PgConn(), nil
	}
	return Kind[*pgx.Conn]{Name: name, Config: &config.Config, Open: open}
}

// Logins is what a process knows of the addresses behind a URL, with its logins that are under way and its connections that
// wait for a caller. The zero value is ready.
type Logins struct {
	slownesses *sync.Map // if set, in place of the process's

	mu        sync.Mutex
	primary   string // the address that has last let a caller in
	addresses map[string]*address
	forgotten time.Time     // no connection that was begun before this is handed out
	changed   chan struct{} // if set, it is closed when a login ends
}

// Connect returns a connection, which the caller must close.
func Connect[C any](ctx context.Context, l *Logins, kind Kind[C]) (conn C, _ error) {
	s, err := l.take(ctx, erase(kind))
	if err != nil {
		return conn, err
	}
	return s.value.(C), nil
}

// Lend lends a connection, and keeps it for the next caller for as long as Worth says. Use must leave no setting or lock in it.
func Lend[C any](ctx context.Context, l *Logins, kind Kind[C], use func(C) error) error {
	kind.lent = true
	s, err := l.take(ctx, erase(kind))
	if err != nil {
		return err
	}
	err = use(s.value.(C))
	l.keep(s, kind.Lasting, err)
	return err
}

// Claim is Lend for a step after which, if it succeeds, the connection is the caller's.
func Claim[C any](ctx context.Context, l *Logins, kind Kind[C], step func(C) error) (conn C, _ error) {
	kind.lent = true
	s, err := l.take(ctx, erase(kind))
	if err != nil {
		return conn, err
	} else if err = step(s.value.(C)); err != nil {
		l.keep(s, kind.Lasting, err)
		return conn, err
	}
	return s.value.(C), nil
}

// keep takes a connection back, with the outcome of its use.
func (l *Logins) keep(s *session, lasting bool, err error) {
	// After a refusal, a prepared statement may be one that a migration has outdated.
	if s.conn.IsClosed() || s.conn.IsBusy() || s.conn.TxStatus() != 'I' || errors.As(err, new(*pgconn.PgError)) {
		s.close()
		return
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	if lasting {
		s.expires, s.trusted = time.Now().Add(lastingIdle), time.Now().Add(lastingTrust)
	}
	s.lane.awaited = time.Time{}
	l.shelve(s)
	l.wake()
}

// Forget has all later callers get connections that are begun after it. It closes those that wait.
func (l *Logins) Forget() {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.forgotten = time.Now()
	for _, a := range l.addresses {
		for _, lane := range a.lanes {
			if lane.spare != nil {
				go lane.takeSpare().close()
			}
		}
	}
}

// erase hides the type of a kind's connections, and completes its name and its configuration.
func erase[C any](kind Kind[C]) Kind[any] {
	kind.Config = kind.Config.Copy()
	kind.Config.ConnectTimeout = cmp.Or(kind.Config.ConnectTimeout, defaultTimeout)
	if kind.Name != "" {
		kind.Name += fmt.Sprint(kind.Config.RuntimeParams)
	}
	open := func(ctx context.Context, one *pgconn.Config) (any, *pgconn.PgConn, error) { return kind.Open(ctx, one) }
	return Kind[any]{Name: kind.Name, Config: kind.Config, Open: open, lent: kind.lent}
}

// take waits until an address gives a connection, all have failed since the call, or the caller's time is up.
func (l *Logins) take(ctx context.Context, kind Kind[any]) (*session, error) {
	c := call{kind: kind, began: time.Now()}
	if c.resolve(ctx); ctx.Err() != nil {
		return nil, c.failure(ctx.Err())
	}
	l.enter(&c)
	look := time.NewTicker(lookGap)
	defer look.Stop()
	for {
		s, changed, err := l.advance(&c, ctx.Err())
		if s != nil || err != nil {
			return s, err
		}
		select {
		case <-changed:
		case <-look.C:
		case <-ctx.Done():
		}
	}
}

// call is one caller's wait for a connection.
type call struct {
	kind     Kind[any]
	began    time.Time
	targets  []target // in the order in which they are tried
	unfound  []error  // of the hosts that have no address
	failures []error  // by target; nil for one that has not failed since the call began
}

// target is one address of a host.
type target struct {
	address string
	config  *pgconn.Config
	lane    *lane
}

func (c *call) resolve(ctx context.Context) {
	for _, host := range apart(c.kind.Config) {
		network, address := pgconn.NetworkAddress(host.Host, host.Port)
		if network == "unix" {
			c.targets = append(c.targets, target{address: address, config: host})
			continue
		}
		found, err := host.LookupFunc(ctx, host.Host)
		if err != nil {
			c.unfound = append(c.unfound, fmt.Errorf("hostname resolving error: %w", err))
		}
		for _, ip := range found {
			one := host.Copy()
			one.LookupFunc = func(context.Context, string) ([]string, error) { return []string{ip}, nil }
			c.targets = append(c.targets, target{address: net.JoinHostPort(ip, strconv.Itoa(int(host.Port))), config: one})
		}
	}
	c.failures = make([]error, len(c.targets))
}

// enter gives a call its lanes, and puts the last primary first.
func (l *Logins) enter(c *call) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if i := slices.IndexFunc(c.targets, func(t target) bool { return t.address == l.primary }); i > 0 {
		c.targets = slices.Concat(c.targets[i:i+1], c.targets[:i], c.targets[i+1:])
	}
	if l.addresses == nil {
		l.addresses = map[string]*address{}
	}
	for i, t := range c.targets {
		if l.addresses[t.address] == nil {
			slow, _ := cmp.Or(l.slownesses, &slownesses).LoadOrStore(t.address, new(slowness))
			l.addresses[t.address] = &address{lanes: map[string]*lane{}, slow: slow.(*slowness)}
		}
		c.targets[i].lane = l.addresses[t.address].laneOf(c.kind.Name)
	}
}

// advance begins the logins that are due. It returns a connection, or why the call ends, or else what to wait for.
func (l *Logins) advance(c *call, left error) (_ *session, changed <-chan struct{}, _ error) {
	l.mu.Lock()
	defer l.mu.Unlock()
	now, timeout := time.Now(), c.kind.Config.ConnectTimeout
	late := now.After(c.began.Add(time.Duration(len(c.targets)) * timeout))
	for i, t := range c.targets {
		lane := t.lane
		if s := lane.spare; s != nil && !s.trusted.Before(c.began) {
			if l.primary = t.address; c.kind.lent {
				lane.awaited = now.Add(min(took(s.conn), overdueAfter))
			}
			return lane.takeSpare(), nil, nil
		}
		if !lane.failed.Before(c.began) {
			if c.failures[i] = lane.failure; endsSearch(lane.failure) {
				return nil, nil, &pgurl.Failure{Config: c.kind.Config, Err: lane.failure}
			}
		}
		late = late && (len(lane.underWay) == 0 || !lane.address.slow.excuses(now))
	}
	if left != nil {
		return nil, nil, c.failure(left)
	} else if late || !slices.Contains(c.failures, nil) {
		return nil, nil, c.failure(context.DeadlineExceeded)
	}
	for i, t := range c.targets {
		if t.lane.isDue(now, timeout) {
			l.begin(c.kind, t)
		}
		if c.failures[i] == nil && !now.Before(t.lane.paused) && !t.lane.address.isSilent(now, timeout) {
			break
		}
	}
	if l.changed == nil {
		l.changed = make(chan struct{})
	}
	return nil, l.changed, nil
}

// failure tells how each address has failed, and blames those that have not on a cause.
func (c *call) failure(cause error) error {
	all := slices.Clone(c.unfound)
	for i, t := range c.targets {
		switch {
		case c.failures[i] != nil:
			all = append(all, c.failures[i])
		case t.lane != nil && time.Now().Before(t.lane.paused):
			all = append(all, t.lane.failure)
		case t.lane == nil || len(t.lane.underWay) == 0:
			all = append(all, fmt.Errorf("%s: not asked yet: %w", t.address, cause))
		case t.lane.address.dialed.Load():
			all = append(all, fmt.Errorf("%s: failed to receive an answer to the login: %w", t.address, cause))
		default:
			all = append(all, fmt.Errorf("%s: dial error: %w", t.address, cause))
		}
	}
	if len(all) == 0 {
		all = []error{cause}
	}
	return &pgurl.Failure{Config: c.kind.Config, Err: errors.Join(all...)}
}

// endsSearch reports whether the password, the database or the right to connect is refused, as it would be at every host.
func endsSearch(err error) bool {
	refusal, ok := errors.AsType[*pgconn.PgError](err)
	return ok && slices.Contains([]string{"28P01", "3D000", "42501"}, refusal.Code)
}

// apart returns a configuration for each host.
func apart(config *pgconn.Config) (hosts []*pgconn.Config) {
	first := &pgconn.FallbackConfig{Host: config.Host, Port: config.Port, TLSConfig: config.TLSConfig}
	for _, f := range append([]*pgconn.FallbackConfig{first}, config.Fallbacks...) {
		if n := len(hosts); n > 0 && hosts[n-1].Host == f.Host && hosts[n-1].Port == f.Port { // with or without TLS
			hosts[n-1].Fallbacks = append(hosts[n-1].Fallbacks, f)
			continue
		}
		host := config.Copy()
		host.Host, host.Port, host.TLSConfig, host.Fallbacks = f.Host, f.Port, f.TLSConfig, nil
		hosts = append(hosts, host)
	}
	return hosts
}
