package pghosts

import (
	"context"
	"errors"
	"fmt"
	"net"
	"slices"
	"strconv"
	"sync"
	"sync/atomic"
	"time"

	"github.com/jackc/pgx/v5/pgconn"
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

// Primaries logs in at the primary of a URL, which it tells from those that a failover has left behind.
type Primaries struct {
	Logins *Logins
	*memory
	hosts  []*pgconn.Config // none if the URL has only one
	visits Logins
	heard  atomic.Uint64
}

// Heard says which lifetime of Postgres the log now carries. A connection from before that may be to a former primary.
func (p *Primaries) Heard(history uint64) {
	if p.heard.Swap(history) != history {
		p.Logins.Forget()
	}
}

// ChoosePrimary has the connections of a configuration reach only a primary.
//
// It also passes over a primary that has come back after a failover, where saved writes would be missing. That is one on an
// earlier timeline than this process has reached, or than a tailer has followed at another host of the URL. A promoted
// standby that nobody has followed counts for nothing, since it may have been split off for a test.
func ChoosePrimary(config *pgconn.Config) *Primaries {
	p := &Primaries{Logins: new(Logins), memory: new(memory)}
	config.ValidateConnect = nil
	if hosts := apart(config); len(hosts) > 1 {
		p.hosts = hosts
		var list string
		for _, host := range p.hosts {
			list += net.JoinHostPort(host.Host, strconv.Itoa(int(host.Port))) + ","
		}
		shared, _ := memories.LoadOrStore(list, p.memory)
		p.memory = shared.(*memory)
	}
	config.ValidateConnect = p.validate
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
		asked, _ := ctx.Value(hostKey{}).(*pgconn.Config)
		select {
		case <-p.surveyIfDue(asked):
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

// surveyIfDue keeps asking the other hosts for as long as the process makes connections, since it may have missed a failover.
func (p *Primaries) surveyIfDue(asked *pgconn.Config) (mayGoOn <-chan struct{}) {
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
			p.survey(asked)
		}()
	}
	return p.firstSurvey.Done()
}

// survey admits the primaries whose own timelines a tailer has followed.
func (p *Primaries) survey(asked *pgconn.Config) {
	others := slices.DeleteFunc(slices.Clone(p.hosts), func(host *pgconn.Config) bool {
		return asked != nil && host.Host == asked.Host && host.Port == asked.Port
	})
	p.visit(context.Background(), others, func(ctx context.Context, conn *pgconn.PgConn) {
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
	p.visit(ctx, p.hosts, use)
}

func (p *Primaries) visit(ctx context.Context, hosts []*pgconn.Config, use func(context.Context, *pgconn.PgConn)) {
	ctx, cancel := context.WithTimeout(ctx, surveyGap)
	defer cancel()
	var group sync.WaitGroup
	defer group.Wait()
	for _, host := range hosts {
		group.Go(func() {
			if conn, err := Connect(ctx, &p.visits, Plain("visit", host)); err == nil {
				defer conn.Close(ctx)
				use(ctx, conn)
			}
		})
	}
}
