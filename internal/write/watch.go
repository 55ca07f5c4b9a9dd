package write

import (
	"context"
	"errors"
	"fmt"
	"strconv"
	"sync"
	"sync/atomic"
	"time"

	"github.com/jackc/pgx/v5/pgconn"

	"github.com/levada-sync/levada/internal/pg/pghosts"
)

const (
	probeGap = 500 * time.Millisecond
	// An attempt that has had no answer for suspectAfter is looked into. If Postgres is not at work on it at two probes
	// in a row, its connection is replaced.
	suspectAfter = 2 * time.Second
	// A long write on a slow link looks silent while it is on its way. So each time that it is cut off it gets twice as
	// long, until that is enough at this many bytes a second.
	slowestLink = 8 << 10
)

// Trouble is what delays a node's writes.
type Trouble struct {
	PostgresLost time.Duration `json:"postgres_lost_ns"`     // since it last answered; under a second is normal
	Elsewhere    time.Duration `json:"-"`                    // for how long it has answered in another history than the node's
	LongestWait  time.Duration `json:"longest_wait_ns"`      // of the writes that are being tried
	Write        string        `json:"write,omitempty"`      // names the one that has waited longest
	LastError    string        `json:"last_error,omitempty"` // of that one
}

// Unwritable returns for how long a node that is so far behind has been unable to write. A server of another history counts
// only while the node's own goes on committing. Otherwise that server is the next one, which the node is about to follow.
func (t Trouble) Unwritable(behind time.Duration) time.Duration {
	return max(t.PostgresLost, t.Elsewhere-behind)
}

// watchdog asks Postgres twice a second whether it is there, on a connection of its own, and ends the pool's
// connections that have gone silent. It also notes the activity of slow attempts, by which their failures are judged.
//
// A timeout could not do that. A write may take 15 s, and a proxy or a firewall that has lost a connection may still
// acknowledge packets. Postgres, however, can say whether a connection's process is working or waiting for its client.
type watchdog struct {
	pool      *pool
	longWork  time.Duration
	wake      chan struct{} // signalled by rouse
	conn      *conn         // nil while it has none; only run may use it
	connected time.Time     // when conn was made; likewise
	history   uint64        // the node's when conn was last used; likewise
	sawLine   bool          // attempts have waited since the width was last found enough; likewise
	running   atomic.Bool
	timedOut  bool // the last question did; likewise

	mu        sync.Mutex
	answered  time.Time
	usualTime time.Duration // of the attempts that succeed
	strayed   time.Time     // since when each new connection has led to another history than the node's, or zero
	inFlight  map[*flight]struct{}
	requests  map[*request]struct{}
	waiting   map[*wait]struct{}
	overdue   []*flight // that have been left at their deadline, and whose processes may still run
}

// watched is an attempt of either kind. Its fields are guarded by watchdog.mu.
type watched struct {
	began time.Time
	seen  activity
}

func (w *watched) age() time.Duration { return time.Since(w.began) }

// flight is an attempt that has been sent on one of the pool's connections.
type flight struct {
	watched
	conn    *conn
	pid     string
	lingers bool
	silence time.Duration // for which it may wait for its client
	ended   bool          // as silent; guarded by watchdog.mu
	doubted bool          // at the last probe; only run may use it
}

var errSilent = errors.New("the connection to Postgres went silent")

// wait is a write from its first attempt to its last.
type wait struct {
	began time.Time
	name  func() string
	err   error // guarded by watchdog.mu
}

func newWatchdog(p *pool) *watchdog {
	return &watchdog{
		pool: p, longWork: longWork, answered: time.Now(), wake: make(chan struct{}, 1),
		inFlight: map[*flight]struct{}{}, requests: map[*request]struct{}{}, waiting: map[*wait]struct{}{},
	}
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

func newFlight(c *conn, a attempt) *flight {
	bytes := 0
	for _, s := range a.statements {
		bytes += len(s.sql)
		for _, arg := range s.args {
			bytes += len(arg)
		}
	}
	return &flight{
		watched: watched{began: time.Now()}, conn: c, lingers: a.lingers, pid: strconv.FormatUint(uint64(c.PID()), 10),
		silence: min(suspectAfter<<min(a.silences, 8), suspectAfter+time.Duration(bytes/slowestLink)*time.Second),
	}
}

// rouse says that an attempt has begun which needs more than the usual looks.
func (d *watchdog) rouse() {
	select {
	case d.wake <- struct{}{}:
	default:
	}
}

// locked returns a copy of what the watchdog may be changing.
func locked[T any](d *watchdog, field *T) T {
	d.mu.Lock()
	defer d.mu.Unlock()
	return *field
}

func (d *watchdog) failed(w *wait, err error) {
	d.mu.Lock()
	defer d.mu.Unlock()
	w.err = err
}

// Trouble returns what delays writes now. PostgresLost means something only while Run is running.
func (w *Writer) Trouble() Trouble {
	d := w.pool.watchdog
	d.mu.Lock()
	defer d.mu.Unlock()
	t := Trouble{PostgresLost: time.Since(d.answered)}
	if !d.strayed.IsZero() {
		t.Elsewhere = time.Since(d.strayed)
	}
	var longest *wait
	for write := range d.waiting {
		if longest == nil || write.began.Before(longest.began) {
			longest = write
		}
	}
	if longest != nil {
		t.LongestWait, t.Write = time.Since(longest.began), longest.name()
		if longest.err != nil {
			t.LastError = longest.err.Error()
		}
	}
	return t
}

func (d *watchdog) run(ctx context.Context) {
	defer d.disconnect()
	d.running.Store(true)
	d.adjustWidth(ctx)
	d.probe(ctx)
	var soon <-chan time.Time
	widen := time.NewTimer(0)
	for ticks := time.Tick(probeGap); ; {
		select {
		case <-ctx.Done():
			return
		case <-ticks:
			d.probe(ctx)
			d.lookAtRequests(ctx)
		case <-d.lineForms():
			d.sawLine = true
			widen.Reset(widenGap) // most lines are gone by then
			continue
		case <-widen.C:
			widen.Reset(d.adjustWidth(ctx))
			continue
		case <-d.wake:
		case <-soon:
		}
		if soon = nil; d.makeWay(ctx) {
			soon = time.After(makeWayGap)
		}
		if d.lookClosely(ctx) {
			soon = time.After(closeGap)
		}
	}
}

func (d *watchdog) probe(ctx context.Context) {
	began := time.Now()
	if d.conn != nil && !d.conn.isIn(d.pool.history()) && began.Sub(d.connected) > d.conn.strayTime() {
		d.disconnect() // the address may lead to the right server by now
	}
	suspects := olderThan(d, d.inFlight, suspectAfter)
	waits, err := d.waitsOf(ctx, suspects)
	if _, refused := errors.AsType[*pgconn.PgError](err); refused || ctx.Err() != nil {
		return // as when it has no connection to spare, which says nothing about the others
	}
	if err != nil && !d.isOnlySlow(ctx) {
		d.pool.closeIdle(began) // whatever ended this connection has probably ended all that have not answered since
	} else if err != nil {
		return
	}
	d.endOverdue(ctx)
	for _, f := range suspects {
		waitsFor, exists := waits[f.pid]
		if !exists {
			waitsFor = waitsForPostgres
		}
		d.mu.Lock()
		f.seen.see(waitsFor)
		silent := !exists || waitsFor == waitsForNode && f.age() >= f.silence
		d.mu.Unlock()
		if silent && f.doubted {
			d.end(ctx, f)
		}
		f.doubted = silent
	}
}

// isOnlySlow follows a question that had no answer. It reports whether a new connection is slow too, but is made.
func (d *watchdog) isOnlySlow(ctx context.Context) bool {
	if !d.timedOut {
		return false
	}
	began := time.Now()
	_, err := d.query(ctx, "SELECT")
	return err == nil && time.Since(began) > probeGap
}

func olderThan[T interface {
	comparable
	age() time.Duration
}](d *watchdog, set map[T]struct{}, age time.Duration) (old []T) {
	d.mu.Lock()
	defer d.mu.Unlock()
	for entry := range set {
		if entry.age() >= age {
			old = append(old, entry)
		}
	}
	return old
}

// query connects if it has to.
func (d *watchdog) query(ctx context.Context, sql string, args ...[]byte) ([][][]byte, error) {
	history := d.pool.history()
	if history != d.history && d.conn != nil && !d.conn.isIn(history) { // the pool's connections may be to another server now
		d.disconnect()
	}
	if d.history, d.timedOut = history, false; d.conn == nil {
		conn, err := d.pool.logIn(ctx)
		if err != nil {
			return nil, err
		}
		d.conn, d.connected = conn, time.Now()
	}
	d.noteHistory(d.conn.isIn(history))
	return d.ask(ctx, sql, args)
}

func (d *watchdog) noteHistory(isNodes bool) {
	d.mu.Lock()
	defer d.mu.Unlock()
	if isNodes {
		d.strayed = time.Time{}
	} else if d.strayed.IsZero() {
		d.strayed = time.Now()
	}
}

func (d *watchdog) ask(ctx context.Context, sql string, args [][]byte) ([][][]byte, error) {
	ctx, cancel := context.WithTimeout(ctx, pghosts.Patience(d.conn.PgConn))
	defer cancel()
	result := d.conn.ExecParams(ctx, sql, args, nil, nil, nil).Read()
	if result.Err != nil {
		d.timedOut = pgconn.Timeout(result.Err)
		d.disconnect()
		return nil, result.Err
	}
	d.noteAnswer()
	return result.Rows, nil
}

// noteAnswer follows an answer on any connection, since a new one can be the slowest thing to get from a busy Postgres.
func (d *watchdog) noteAnswer() {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.answered = time.Now()
}

// end interrupts an attempt that is still in flight. It also ends its process, which may own the lock on the
// client's ledger row while it waits for the rest of a transaction that will never come.
func (d *watchdog) end(ctx context.Context, f *flight) {
	d.mu.Lock()
	_, still := d.inFlight[f]
	if still {
		f.ended = true
		_ = f.conn.Conn().Close() // the attempt reports the error
	}
	d.mu.Unlock()
	if !still {
		return
	}
	d.pool.replaced.Add(1)
	d.endProcess(ctx, f, 0)
}

// endProcessSQL spares a later process that has the same id.
const endProcessSQL = `SELECT pg_terminate_backend(pid) FROM pg_stat_activity
WHERE pid = $1 AND application_name = current_setting('application_name') AND backend_start < clock_timestamp() - $2::interval`

// endProcess ends the process of an attempt that was left so long ago. If that fails, TCP's keep-alives end it.
func (d *watchdog) endProcess(ctx context.Context, f *flight, left time.Duration) {
	if d.conn != nil {
		_, _ = d.query(ctx, endProcessSQL, []byte(f.pid), fmt.Appendf(nil, "%d ms", left.Milliseconds())) // probe reports a silent Postgres
	}
}

func (d *watchdog) disconnect() {
	if d.conn != nil {
		d.conn.close()
		d.conn = nil
	}
}
