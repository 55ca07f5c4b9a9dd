package pg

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
	// SuspectAfter is how long a Tail waits for an answer before it asks Postgres about that connection. By then Postgres
	// has ended a stream from which it has heard nothing for DefaultLease.
	SuspectAfter = 2500 * time.Millisecond
	AskTimeout   = time.Second
)

// ErrSilent ends a Tail, or whatever else used the connection, so that the next try has new ones.
var ErrSilent = errors.New("a connection to Postgres has gone silent; a firewall or a proxy may have dropped it")

// ConnectURL opens a connection that is given up if it goes silent, for a caller that has no DB.
func ConnectURL(ctx context.Context, url string) (*pgx.Conn, error) {
	db, err := New(url, nil, nil)
	if err != nil {
		return nil, err
	}
	return db.Connect(ctx, "control", nil)
}

// WatchedConn is a connection that can tell any goroutine for how long its user has been waiting.
type WatchedConn struct {
	net.Conn
	WaitingSince   atomic.Int64 // in Unix nanoseconds; 0 while its user neither reads nor writes
	closed, silent atomic.Bool  // silent says that watchConn has closed it
}

// NetConn is as for a tls.Conn.
func (c *WatchedConn) NetConn() net.Conn { return c.Conn }

func (c *WatchedConn) Close() error {
	c.closed.Store(true)
	return c.Conn.Close()
}

func Watching(dial pgconn.DialFunc) pgconn.DialFunc {
	return func(ctx context.Context, network, addr string) (net.Conn, error) {
		conn, err := dial(ctx, network, addr)
		if err != nil {
			return nil, err
		}
		return &WatchedConn{Conn: conn}, nil
	}
}

// watchedIO is what a frontend reads and writes. The socket's own reads would not do: after a write that took 15 ms,
// pgconn reads in the background, and can leave a read waiting on a connection from which no answer is due.
type watchedIO struct {
	from io.Reader
	to   net.Conn
}

// WatchIO takes the arguments of pgconn's BuildFrontend.
func WatchIO(r io.Reader, w io.Writer) watchedIO { return watchedIO{r, w.(net.Conn)} }

func (w watchedIO) Read(into []byte) (int, error) { return w.await(w.from.Read, into) }

func (w watchedIO) Write(data []byte) (int, error) { return w.await(w.to.Write, data) }

func (w watchedIO) await(transfer func([]byte) (int, error), data []byte) (int, error) {
	conn := Watched(w.to)
	conn.WaitingSince.Store(time.Now().UnixNano())
	defer conn.WaitingSince.Store(0)
	n, err := transfer(data)
	if err != nil && conn.silent.Load() {
		err = ErrSilent
	}
	return n, err
}

func watchedFrontend(r io.Reader, w io.Writer) *pgproto3.Frontend {
	both := WatchIO(r, w)
	return pgproto3.NewFrontend(both, both)
}

func Watched(conn net.Conn) *WatchedConn {
	if secure, ok := conn.(*tls.Conn); ok {
		conn = secure.NetConn()
	}
	return conn.(*WatchedConn)
}

// A process that is still there may be printing a huge value, or waiting for a standby. One that has waited for its
// client as long as the client has for it is cut off. A stream is never said to wait, so it can only be gone.
const AbandonedSQL = `select not exists (select from pg_stat_activity where pid = $1
	and ($2 or state not like 'idle%' or state is null or state_change > now() - interval '2 s'))`

// The process of a COPY is not idle, but stays blocked in sending what does not arrive.
const abandonedOrBlockedSQL = AbandonedSQL + ` or exists (select from pg_stat_activity where pid = $1 and wait_event = 'ClientWrite')`

// watchConn closes any connection that has been dropped without a word, as during a start or a copy. It waits once more
// after Postgres has answered, since a copy that it cuts must begin again. It returns once the connection is closed.
func (db *DB) watchConn(conn *WatchedConn, pid uint32, patience time.Duration) {
	for ; !conn.closed.Load(); time.Sleep(patience / 10) {
		since := conn.WaitingSince.Load()
		if since == 0 || time.Since(time.Unix(0, since)) < patience {
			continue
		}
		abandoned := db.Says(context.Background(), abandonedOrBlockedSQL, pid, false)
		time.Sleep(patience / 2) // for what has just been sent, and so that a Postgres that is at work is seldom asked
		if abandoned && conn.WaitingSince.Load() == since {
			conn.silent.Store(true)
			_ = conn.Close()
		}
	}
}

// Says is false unless Postgres soon says yes. A late answer is still read, since cutting it off would cost two logins: one to
// cancel the question, and one for the next.
func (db *DB) Says(ctx context.Context, question string, args ...any) bool {
	soon, cancel := context.WithTimeout(ctx, AskTimeout)
	defer cancel()
	answer := make(chan bool, 1)
	go func() {
		var yes bool
		err := WithConn(soon, db, func(conn *pgx.Conn) error {
			ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), SilenceTimeout)
			defer cancel()
			return conn.QueryRow(ctx, question, args...).Scan(&yes)
		})
		answer <- yes && err == nil
	}()
	select {
	case yes := <-answer:
		return yes
	case <-soon.Done():
		return false
	}
}
