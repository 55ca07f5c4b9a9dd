package upstream

import (
	"context"
	"crypto/tls"
	"errors"
	"io"
	"net"
	"sync/atomic"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"
	"github.com/jackc/pgx/v5/pgproto3"
)

const (
	// suspectAfter is how long a Tail waits for an answer before it asks Postgres about that connection. By then Postgres
	// has ended a stream from which it has heard nothing for senderTimeout.
	suspectAfter = 2500 * time.Millisecond
	askTimeout   = time.Second
)

// errSilent ends a Tail, or whatever else used the connection, so that the next try has new ones.
var errSilent = errors.New("a connection to Postgres has gone silent; a firewall or a proxy may have dropped it")

// Connect opens a connection that is given up if it goes silent, for a caller that has no DB.
func Connect(ctx context.Context, url string) (*pgx.Conn, error) {
	db, err := New(url, nil, nil)
	if err != nil {
		return nil, err
	}
	return db.connector.connect(ctx, "control", nil)
}

// watchedConn is a connection that can tell any goroutine for how long its user has been waiting.
type watchedConn struct {
	net.Conn
	waitingSince   atomic.Int64 // in Unix nanoseconds; 0 while its user neither reads nor writes
	closed, silent atomic.Bool  // silent says that watchConn has closed it
}

func (c *watchedConn) Close() error {
	c.closed.Store(true)
	return c.Conn.Close()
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

// watchedIO is what a frontend reads and writes. The socket's own reads would not do: after a write that took 15 ms,
// pgconn reads in the background, and can leave a read waiting on a connection from which no answer is due.
type watchedIO struct {
	from io.Reader
	to   net.Conn
}

// watchIO takes the arguments of pgconn's BuildFrontend.
func watchIO(r io.Reader, w io.Writer) watchedIO { return watchedIO{r, w.(net.Conn)} }

func (w watchedIO) Read(into []byte) (int, error)  { return w.await(w.from.Read, into) }
func (w watchedIO) Write(data []byte) (int, error) { return w.await(w.to.Write, data) }

func (w watchedIO) await(transfer func([]byte) (int, error), data []byte) (int, error) {
	conn := watched(w.to)
	conn.waitingSince.Store(time.Now().UnixNano())
	defer conn.waitingSince.Store(0)
	n, err := transfer(data)
	if err != nil && conn.silent.Load() {
		err = errSilent
	}
	return n, err
}

func watchedFrontend(r io.Reader, w io.Writer) *pgproto3.Frontend {
	both := watchIO(r, w)
	return pgproto3.NewFrontend(both, both)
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

// The process of a COPY is not idle, but stays blocked in sending what does not arrive.
const abandonedOrBlockedSQL = abandonedSQL + ` or exists (select from pg_stat_activity where pid = $1 and wait_event = 'ClientWrite')`

// watchConn closes any connection that has been dropped without a word, as during a start or a copy. It waits once more
// after Postgres has answered, since a copy that it cuts must begin again. It returns once the connection is closed.
func (c *connector) watchConn(conn *watchedConn, pid uint32, patience time.Duration) {
	for ; !conn.closed.Load(); time.Sleep(patience / 10) {
		since := conn.waitingSince.Load()
		if since == 0 || time.Since(time.Unix(0, since)) < patience {
			continue
		}
		abandoned := c.says(context.Background(), abandonedOrBlockedSQL, pid, false)
		time.Sleep(patience / 2) // for what has just been sent, and so that a Postgres that is at work is seldom asked
		if abandoned && conn.waitingSince.Load() == since {
			conn.silent.Store(true)
			_ = conn.Close()
		}
	}
}

// watchForSilence returns the task that ends the Tail when one of its connections has been dropped without a word.
// TCP would notice that only after a quarter of an hour, and no timeout can tell it from a Postgres that is at work. So
// the task asks Postgres, on a new connection. It must be made before the Tail's goroutines start to use theirs.
func (t *Tail) watchForSilence() func() error {
	conns := map[uint32]*watchedConn{t.stream.PID: watched(t.stream.Socket)}
	for _, conn := range t.guard.conns {
		conns[conn.PgConn().PID()] = watched(conn.PgConn().Conn())
	}
	var asked time.Time // a Postgres that is only slow is not asked too often
	return func() error {
		return repeat(t.running, heartbeatInterval, func() error {
			if time.Since(asked) < askTimeout {
				return nil
			}
			for pid, conn := range conns {
				since := conn.waitingSince.Load()
				if since == 0 || time.Since(time.Unix(0, since)) < suspectAfter {
					continue
				}
				if asked = time.Now(); t.db.connector.says(t.running, abandonedSQL, pid, pid == t.stream.PID) && conn.waitingSince.Load() == since {
					t.fail(errSilent)
					_ = conn.Close() // or the Tail would wait for Postgres to hang up
					return errSilent
				}
			}
			return nil
		})
	}
}

// says asks a question on a new connection. It is false unless Postgres soon says yes.
func (c *connector) says(ctx context.Context, question string, args ...any) (yes bool) {
	ctx, cancel := context.WithTimeout(ctx, askTimeout)
	defer cancel()
	conn, err := c.connect(ctx, "control", nil)
	if err != nil {
		return false
	}
	defer hangUp(conn)
	return conn.QueryRow(ctx, question, args...).Scan(&yes) == nil && yes
}
