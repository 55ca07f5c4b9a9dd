package write

import (
	"context"
	"errors"
	"strconv"
	"strings"
	"sync"
	"time"

	"github.com/jackc/pgx/v5/pgconn"
)

const (
	probeGap     = 500 * time.Millisecond
	probeTimeout = time.Second
	// An attempt that has had no answer for suspectAfter is looked into. If Postgres is not at work on it at two probes
	// in a row, its connection is replaced.
	suspectAfter = 2 * time.Second
)

// Trouble is what holds up a node's writes.
type Trouble struct {
	PostgresLost time.Duration `json:"postgres_lost_ns"`     // since it last answered; under a second is normal
	LongestWait  time.Duration `json:"longest_wait_ns"`      // of the writes that are being tried
	LastError    string        `json:"last_error,omitempty"` // of the one that has waited longest
}

// watchdog asks Postgres twice a second whether it is there, on a connection of its own, and ends the pool's
// connections that have gone silent.
//
// A timeout could not do that. A write may take 15 s, and a proxy or a firewall that has lost a connection may still
// acknowledge packets. Postgres, however, can say whether a connection's process is working or waiting for its client.
type watchdog struct {
	pool *pool
	conn *pgconn.PgConn // nil while it has none; only run may use it

	mu       sync.Mutex
	answered time.Time
	inFlight map[*flight]struct{}
	waiting  map[*wait]struct{}
}

// flight is an attempt that has been sent.
type flight struct {
	conn    *conn
	pid     string
	began   time.Time
	doubted bool // at the last probe; only run may use it
}

// wait is a write from its first attempt to its last.
type wait struct {
	began time.Time
	err   error // guarded by watchdog.mu
}

func newWatchdog(p *pool) *watchdog {
	return &watchdog{pool: p, answered: time.Now(), inFlight: map[*flight]struct{}{}, waiting: map[*wait]struct{}{}}
}

// register keeps an entry in one of the watchdog's sets until the returned function is called.
func register[T comparable](d *watchdog, set map[T]struct{}, entry T) (done func()) {
	d.mu.Lock()
	defer d.mu.Unlock()
	set[entry] = struct{}{}
	return func() {
		d.mu.Lock()
		defer d.mu.Unlock()
		delete(set, entry)
	}
}

func (d *watchdog) watch(c *conn) (done func()) {
	return register(d, d.inFlight, &flight{conn: c, pid: strconv.FormatUint(uint64(c.PID()), 10), began: time.Now()})
}

func (d *watchdog) failed(w *wait, err error) {
	d.mu.Lock()
	defer d.mu.Unlock()
	w.err = err
}

// Trouble returns what holds up writes now. PostgresLost means something only while Run is running.
func (w *Writer) Trouble() Trouble {
	d := w.pool.watchdog
	d.mu.Lock()
	defer d.mu.Unlock()
	t := Trouble{PostgresLost: time.Since(d.answered)}
	for write := range d.waiting {
		if waited := time.Since(write.began); waited > t.LongestWait {
			if t.LongestWait, t.LastError = waited, ""; write.err != nil {
				t.LastError = write.err.Error()
			}
		}
	}
	return t
}

func (d *watchdog) run(ctx context.Context) {
	defer d.disconnect()
	for ticks := time.Tick(probeGap); ; {
		d.probe(ctx)
		select {
		case <-ctx.Done():
			return
		case <-ticks:
		}
	}
}

func (d *watchdog) probe(ctx context.Context) {
	suspects := d.suspects()
	working, err := d.working(ctx, suspects)
	if _, refused := errors.AsType[*pgconn.PgError](err); refused || ctx.Err() != nil {
		return // as when it has no connection to spare, which says nothing about the others
	}
	if err != nil {
		d.pool.closeIdle(time.Now()) // whatever ended this connection has probably ended them all
	}
	for _, f := range suspects {
		silent := !working[f.pid]
		if silent && f.doubted {
			d.end(ctx, f)
		}
		f.doubted = silent
	}
}

func (d *watchdog) suspects() (suspects []*flight) {
	d.mu.Lock()
	defer d.mu.Unlock()
	for f := range d.inFlight {
		if time.Since(f.began) >= suspectAfter {
			suspects = append(suspects, f)
		}
	}
	return suspects
}

// working returns the ids of the suspects' processes that exist and do not wait for their client.
func (d *watchdog) working(ctx context.Context, suspects []*flight) (map[string]bool, error) {
	if d.conn == nil {
		conn, err := pgconn.ConnectConfig(ctx, d.pool.config)
		if err != nil {
			return nil, err
		}
		d.conn = conn
	}
	sql := "SELECT 0"
	if len(suspects) > 0 {
		pids := make([]string, len(suspects))
		for i, f := range suspects {
			pids[i] = f.pid
		}
		sql = "SELECT pid FROM pg_stat_activity WHERE wait_event_type IS DISTINCT FROM 'Client' AND pid IN (" +
			strings.Join(pids, ",") + ")"
	}
	rows, err := d.query(ctx, sql)
	if err != nil {
		return nil, err
	}
	d.mu.Lock()
	d.answered = time.Now()
	d.mu.Unlock()
	working := map[string]bool{}
	for _, row := range rows {
		working[string(row[0])] = true
	}
	return working, nil
}

func (d *watchdog) query(ctx context.Context, sql string) ([][][]byte, error) {
	ctx, cancel := context.WithTimeout(ctx, probeTimeout)
	defer cancel()
	results, err := d.conn.Exec(ctx, sql).ReadAll()
	if err != nil {
		d.disconnect()
		return nil, err
	}
	return results[0].Rows, nil
}

// end interrupts an attempt that is still in flight. It also ends its process, which may be holding the lock on the
// client's ledger row while it waits for the rest of a transaction that will never come.
func (d *watchdog) end(ctx context.Context, f *flight) {
	d.mu.Lock()
	_, still := d.inFlight[f]
	if still {
		_ = f.conn.Conn().Close() // the attempt reports the error
	}
	d.mu.Unlock()
	if !still {
		return
	}
	d.pool.replaced.Add(1)
	if d.conn != nil {
		_, _ = d.query(ctx, "SELECT pg_terminate_backend(pid) FROM pg_stat_activity WHERE pid = "+f.pid+
			" AND application_name = '"+applicationName+"'") // TCP's keep-alives end it otherwise
	}
}

func (d *watchdog) disconnect() {
	if d.conn != nil {
		(&conn{PgConn: d.conn}).close()
		d.conn = nil
	}
}
