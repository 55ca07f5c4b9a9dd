package pghosts

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net"
	"strconv"
	"sync"
	"time"

	"github.com/jackc/pgx/v5/pgconn"
)

const (
	surveyTimeout = time.Second
	lineSQL       = `select system_identifier, ('x' || left(pg_catalog.pg_walfile_name(pg_catalog.pg_current_wal_insert_lsn()), 8))::bit(32)::int
		from pg_catalog.pg_control_system()`
)

// ErrFormerPrimary means that a server takes writes, although a failover has moved on from it.
var ErrFormerPrimary = errors.New("this server is a former primary, and another in the URL has taken over: " +
	"stop it, or, to go back to it, take the other out of the URL")

// line is the branch of a cluster's history that a primary writes.
type line struct {
	system   string
	timeline int
	address  string
}

// primaries is what this process knows of the hosts of one URL.
type primaries struct {
	surveyed sync.Once
	mu       sync.Mutex
	latest   map[string]line // by system
}

var known sync.Map // of *primaries, by the list of hosts

// ChoosePrimary has the connections of a configuration reach only a primary, and pass over silent hosts.
//
// Of several, it also passes over a primary that has come back after a failover, where saved writes would be missing. That is
// one on an earlier timeline than this process has reached at another address, or than a tailer has followed there. A
// promoted standby that nobody has followed counts for nothing, since it may have been split off for a test.
func ChoosePrimary(config *pgconn.Config) {
	SkipSilent(config)
	config.ValidateConnect = pgconn.ValidateConnectTargetSessionAttrsPrimary
	if !Several(config) {
		return
	}
	hosts := apart(config)
	var list string
	for _, host := range hosts {
		list += net.JoinHostPort(host.Host, strconv.Itoa(int(host.Port))) + ","
	}
	entry, _ := known.LoadOrStore(list, &primaries{latest: map[string]line{}})
	p := entry.(*primaries)
	config.ValidateConnect = func(ctx context.Context, conn *pgconn.PgConn) error {
		if err := pgconn.ValidateConnectTargetSessionAttrsPrimary(ctx, conn); err != nil {
			return err
		}
		p.surveyed.Do(func() { p.survey(hosts) })
		l, err := readLine(ctx, conn, lineSQL)
		if err != nil {
			return err
		}
		return p.admit(l)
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

// survey finds the primaries whose own timelines a tailer has followed.
func (p *primaries) survey(hosts []*pgconn.Config) {
	ctx, cancel := context.WithTimeout(context.Background(), surveyTimeout)
	defer cancel()
	var group sync.WaitGroup
	defer group.Wait()
	for _, host := range hosts {
		group.Go(func() {
			conn, err := pgconn.ConnectConfig(ctx, host)
			if err != nil {
				return
			}
			defer conn.Close(ctx)
			const followed = "select l.* from (" + lineSQL + ") l(system, timeline) join levada.epoch using (timeline)"
			if l, err := readLine(ctx, conn, followed); err == nil {
				_ = p.admit(l)
			}
		})
	}
}

func readLine(ctx context.Context, conn *pgconn.PgConn, sql string) (l line, _ error) {
	results, err := conn.Exec(ctx, sql).ReadAll()
	if err != nil || len(results[0].Rows) == 0 {
		return l, cmp.Or(err, errors.New("no timeline"))
	}
	row := results[0].Rows[0]
	l.system, l.address = string(row[0]), conn.Conn().RemoteAddr().String()
	l.timeline, err = strconv.Atoi(string(row[1]))
	return l, err
}

// admit lets a timeline fall only at the same address, where that is a restore.
func (p *primaries) admit(l line) error {
	p.mu.Lock()
	defer p.mu.Unlock()
	if latest := p.latest[l.system]; l.timeline < latest.timeline && l.address != latest.address {
		return fmt.Errorf("%w (%s)", ErrFormerPrimary, latest.address)
	}
	p.latest[l.system] = l
	return nil
}
