package pghosts

import (
	"context"
	"errors"
	"fmt"
	"net"
	"strconv"
	"sync"
	"time"

	"github.com/jackc/pgx/v5/pgconn"

	"github.com/levada-sync/levada/internal/pg/pgurl"
)

const (
	firstSurveyWait = time.Second // for which a process's first connection waits to hear of the other hosts
	surveyGap       = 5 * time.Second
)

// ErrFormerPrimary means that a server takes writes, although a failover has moved on from it.
var ErrFormerPrimary = errors.New("this server is a former primary, or a backup from before a failover, so it lacks saved writes: " +
	"stop it; or, to go back to it, run levada resume on it, and have the URL lead to no later primary")

// memory is what this process knows of the primaries behind one URL.
type memory struct {
	mu          sync.Mutex
	latest      Branch
	keep        func(Branch)
	surveyed    time.Time
	firstSurvey context.Context // ends when connections need wait for it no longer
}

var memories sync.Map // of *memory, by the list of hosts

// Primaries tells the primary of a URL from those that a failover has left behind.
type Primaries struct {
	*memory
	hosts []*pgconn.Config // none if the URL has only one
}

// ChoosePrimary has the connections of a configuration reach only a primary, and pass over silent hosts.
//
// It also passes over a primary that has come back after a failover, where saved writes would be missing. That is one on an
// earlier timeline than this process has reached, or than a tailer has followed at another host of the URL. A promoted
// standby that nobody has followed counts for nothing, since it may have been split off for a test.
func ChoosePrimary(config *pgconn.Config) *Primaries {
	p := &Primaries{memory: new(memory)}
	if Several(config) {
		config.ValidateConnect = nil
		p.hosts = apart(config)
		var list string
		for _, host := range p.hosts {
			list += net.JoinHostPort(host.Host, strconv.Itoa(int(host.Port))) + ","
		}
		shared, _ := memories.LoadOrStore(list, p.memory)
		p.memory = shared.(*memory)
	}
	config.ValidateConnect = p.validate
	SkipSilent(config)
	return p
}

// Remember takes the branch that an earlier process reached, before any connection is made. From then on, keep is given
// each new one before that is used.
func (p *Primaries) Remember(reached Branch, keep func(Branch)) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.latest, p.keep = reached, keep
}

func (p *Primaries) validate(ctx context.Context, conn *pgconn.PgConn) error {
	l, err := readLine(ctx, conn)
	if isUnavailable(err) { // no tailer could follow this server either, and the caller's checks will say why
		return pgconn.ValidateConnectTargetSessionAttrsPrimary(ctx, conn)
	} else if err != nil {
		return err
	}
	if p.hosts != nil {
		select {
		case <-p.surveyIfDue():
		case <-ctx.Done():
			return ctx.Err()
		}
	}
	return p.admit(ctx, conn, l)
}

// admit makes a connection's branch the latest, unless that supersedes it.
func (m *memory) admit(ctx context.Context, conn *pgconn.PgConn, l Branch) (err error) {
	m.mu.Lock()
	latest := m.latest
	m.mu.Unlock()
	if l.System == latest.System && l.Timeline == latest.Timeline && latest.Reached != 0 {
		return nil
	}
	if max(l.Timeline, latest.Timeline) > 1 {
		if l.Resumed, err = readInstalled(ctx, conn, resumedSQL); err != nil {
			return err
		}
	}
	m.mu.Lock()
	defer m.mu.Unlock()
	if m.latest.supersedes(l) {
		return fmt.Errorf("%w (its timeline is %d, and Levada has followed %d)", ErrFormerPrimary, l.Timeline, m.latest.Timeline)
	}
	if m.keep != nil && l != m.latest {
		m.keep(l)
	}
	m.latest = l
	return nil
}

// surveyIfDue keeps asking the hosts for as long as the process makes connections, since it may have missed a failover.
func (p *Primaries) surveyIfDue() (mayGoOn <-chan struct{}) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if time.Since(p.surveyed) > surveyGap {
		p.surveyed = time.Now()
		awaited, done := context.WithTimeout(context.Background(), firstSurveyWait)
		if p.firstSurvey == nil {
			p.firstSurvey = awaited
		}
		go func() {
			defer done()
			p.survey()
		}()
	}
	return p.firstSurvey.Done()
}

// survey admits the primaries whose own timelines a tailer has followed.
func (p *Primaries) survey() {
	p.Visit(context.Background(), func(ctx context.Context, conn *pgconn.PgConn) {
		l, err := readLine(ctx, conn)
		if err != nil {
			return
		}
		if followed, _ := readInstalled(ctx, conn, followedSQL); followed == l.Timeline {
			_ = p.admit(ctx, conn, l) // it may be the former one
		}
	})
}

// Visit lends a plain connection to each host that soon answers, all at once. It does nothing if the URL has only one.
func (p *Primaries) Visit(ctx context.Context, use func(context.Context, *pgconn.PgConn)) {
	ctx, cancel := context.WithTimeout(ctx, surveyGap)
	defer cancel()
	var group sync.WaitGroup
	defer group.Wait()
	for _, host := range p.hosts {
		group.Go(func() {
			if conn, err := pgurl.Connect(ctx, host); err == nil {
				defer conn.Close(ctx)
				use(ctx, conn)
			}
		})
	}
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
