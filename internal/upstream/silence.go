package upstream

import (
	"context"
	"crypto/tls"
	"errors"
	"net"
	"sync/atomic"
	"time"

	"github.com/jackc/pgx/v5/pgconn"
)

const (
	// suspectAfter is how long a Tail waits for an answer before it asks Postgres about that connection. By then Postgres
	// has ended a stream from which it has heard nothing for senderTimeout.
	suspectAfter = 2500 * time.Millisecond
	askTimeout   = time.Second
)

// errSilent ends a Tail, so that the next one has new connections.
var errSilent = errors.New("a connection to Postgres has gone silent; a firewall or a proxy may have dropped it")

// watchedConn is a connection that can tell any goroutine for how long a read has been waiting.
type watchedConn struct {
	net.Conn
	readingSince atomic.Int64 // in Unix nanoseconds; 0 between reads
}

func watching(dial pgconn.DialFunc) pgconn.DialFunc {
	return func(ctx context.Context, network, addr string) (net.Conn, error) {
		conn, err := dial(ctx, network, addr)
		if err != nil {
			return nil, err
		}
		return &watchedConn{Conn: conn}, nil
	}
}

func (c *watchedConn) Read(into []byte) (int, error) {
	c.readingSince.Store(time.Now().UnixNano())
	defer c.readingSince.Store(0)
	return c.Conn.Read(into)
}

func watched(conn net.Conn) *watchedConn {
	if secure, ok := conn.(*tls.Conn); ok {
		conn = secure.NetConn()
	}
	return conn.(*watchedConn)
}

// A process that is still there may be printing a huge value, or waiting for a standby. One that has waited for its
// client as long as the client has for it is cut off. A stream is never said to wait, so it can only be gone.
const abandonedSQL = `select not exists (select from pg_stat_activity where pid = $1
	and ($2 or state not like 'idle%' or state is null or state_change > now() - interval '2 s'))`

// watchForSilence returns the task that ends the Tail when one of its connections has been dropped without a word.
// TCP would notice that only after a quarter of an hour, and no timeout can tell it from a Postgres that is at work. So
// the task asks Postgres, on a new connection. It must be made before the Tail's goroutines start to use theirs.
func (t *Tail) watchForSilence() func() error {
	conns := map[uint32]*watchedConn{t.stream.pid: watched(t.stream.conn)}
	for _, conn := range t.guard.conns {
		conns[conn.PgConn().PID()] = watched(conn.PgConn().Conn())
	}
	var asked time.Time // a Postgres that is only slow is not asked too often
	return func() error {
		return repeat(t.running, watchInterval, func() error {
			if time.Since(asked) < askTimeout {
				return nil
			}
			for pid, conn := range conns {
				since := conn.readingSince.Load()
				if since == 0 || time.Since(time.Unix(0, since)) < suspectAfter {
					continue
				}
				if asked = time.Now(); t.isAbandoned(pid) && conn.readingSince.Load() == since {
					t.fail(errSilent)
					_ = conn.Close() // or the Tail would wait for Postgres to hang up
					return errSilent
				}
			}
			return nil
		})
	}
}

// isAbandoned is false unless Postgres says so.
func (t *Tail) isAbandoned(pid uint32) (abandoned bool) {
	ctx, cancel := context.WithTimeout(t.running, askTimeout)
	defer cancel()
	conn, err := t.db.connect(ctx, "control", nil)
	if err != nil {
		return false
	}
	defer hangUp(conn)
	return conn.QueryRow(ctx, abandonedSQL, pid, pid == t.stream.pid).Scan(&abandoned) == nil && abandoned
}
