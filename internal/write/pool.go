package write

import (
	"cmp"
	"context"
	"errors"
	"maps"
	"slices"
	"strconv"
	"sync"
	"sync/atomic"
	"time"

	"github.com/jackc/pgx/v5/pgconn"

	"github.com/levada-sync/levada/internal/pg/pghosts"
	"github.com/levada-sync/levada/internal/pg/pgurl"
	"github.com/levada-sync/levada/internal/pg/room"
	"github.com/levada-sync/levada/internal/row"
	"github.com/levada-sync/levada/internal/write/sqlgen"
)

const (
	attemptTimeout = 20 * time.Second
	connectTimeout = 3 * time.Second
	idleTime       = time.Minute
	maxPrepared    = 256 // on one connection
	maxWear        = 64  // attempts that wear a connection, after which it is closed

	shortStatements = 100
)

// A write that waits for a lock gives up its connection soon, and queues again behind the others.
var sessionSettings = map[string]string{
	"lock_timeout":                  "500ms",
	"statement_timeout":             "15s",
	"default_transaction_isolation": "read committed",
	"client_encoding":               "UTF8",
	"array_nulls":                   "on",
	"jit":                           "off",
	"exit_on_error":                 "off", // or a rejection would look like a lost connection
	"application_name":              sqlgen.ApplicationName,

	"log_parameter_max_length_on_error": "0", // any other gives every error a context, which would make it look nested
}

// statement is SQL with its arguments in text form. Its first cell, if it returns any, is its verdict.
type statement struct {
	sql     string
	args    [][]byte
	partial bool // the change goes on in the next statement, so the check's verdict stands
}

// attempt is one transaction.
type attempt struct {
	statements []statement
	schema     *row.Schema          // that they were made for, if they name the app's tables
	patient    bool                 // it has failed before, or nobody waits for it
	user       string               // whose it is, if it is a client's
	history    uint64               // if set, the only history of Postgres in which it means anything
	silences   int                  // how often it has been cut off as silent
	hopeful    bool                 // nobody asks why it has failed
	lingers    bool                 // it may wait long for a lock
	wears      bool                 // it may make a temporary trigger, whose compiled function its connection keeps for good
	admit      func(*attempt) error // if set, may complete it or turn it away when it has its turn
}

// result is how far an attempt got.
type result struct {
	err     error
	failed  int           // the statement that gave err; one past the last for the commit; -1 if nothing was sent
	verdict string        // of the last statement that succeeded
	hidden  bool          // it failed in a plain upsert whose check had found a hidden row
	overran bool          // it used up the time for a statement or for an attempt, with nothing in its way
	took    time.Duration // on its connection
	stale   bool          // it may have failed only because its connection is older than a migration

	trespassed []int // the statements whose verdict was sqlgen.VerdictTrespassed
}

// pool lends connections to the oldest batch first. A socket has one batch in it at a time, so sockets take turns.
// Long attempts count as patient ones.
type pool struct {
	logins     *pghosts.Logins
	config     *pgconn.Config
	timeout    time.Duration // of an attempt
	history    func() uint64 // as in Config
	*places                  // nil until sized is set
	sized      atomic.Bool
	sizing     semaphore // lets one goroutine at a time ask Postgres for the size
	watchdog   *watchdog
	roundTrips atomic.Int64
	opening    atomic.Int64          // attempts that wait for a login
	replaced   atomic.Int64          // connections that had gone silent
	outage     atomic.Pointer[error] // why the latest attempt got no connection; nil if it got one

	mu     sync.Mutex
	idle   []*conn // the latest last, and taken first, so that spare ones age and are closed
	stray  stray
	closed bool
}

type conn struct {
	*pgconn.PgConn
	prepared map[string]string // names, by SQL
	history  uint64            // of the server
	schema   *row.Schema
	used     time.Time
	wear     int

	copiedTypes string // as they were before it had run any function
}

// semaphore relies on a channel serving its senders in order.
type semaphore chan struct{}

func (s semaphore) acquire(ctx context.Context) error {
	select {
	case s <- struct{}{}:
		return nil
	case <-ctx.Done():
		return ctx.Err()
	}
}

func (s semaphore) release() { <-s }

// newPool takes a size of 0 for as many as suit Postgres.
func newPool(url string, size int) (*pool, error) {
	pooled, err := pgurl.Parse(url)
	if err != nil {
		return nil, err
	}
	config := &pooled.ConnConfig.Config
	config.ConnectTimeout = cmp.Or(config.ConnectTimeout, connectTimeout)
	logins := pghosts.ChoosePrimary(config).Logins
	pghosts.KeepAlive(config, false)
	maps.Copy(config.RuntimeParams, sessionSettings)
	p := &pool{logins: logins, config: config, timeout: attemptTimeout, sizing: make(semaphore, 1)}
	p.history = func() uint64 { return 0 }
	if p.watchdog = newWatchdog(p); size > 0 {
		p.setSize(size)
	}
	return p, nil
}

func (p *pool) setSize(size int) {
	if p.places = newPlaces(size); p.watchdog.running.Load() {
		p.all.setLimit(min(size, leastWidth))
	}
	p.sized.Store(true)
}

// learnSize waits for the first attempt, since a node starts even while Postgres is out of reach.
func (p *pool) learnSize(ctx context.Context) error {
	if p.sized.Load() {
		return nil
	}
	if err := p.sizing.acquire(ctx); err != nil {
		return err
	}
	defer p.sizing.release()
	if p.sized.Load() {
		return nil
	}
	c, err := p.ready(ctx, nil, nil)
	if err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, max(connectTimeout, pghosts.Patience(c.PgConn)))
	defer cancel()
	allowed, err := room.Ask(ctx, c.PgConn)
	p.give(c)
	if err == nil {
		p.setSize(allowed.ForWrites())
	}
	return err
}

// run waits for a connection while the context lasts. What it has begun it finishes, since a cut costs the connection.
func (p *pool) run(ctx context.Context, a attempt) result {
	if err := p.learnSize(ctx); err != nil {
		return result{err: err, failed: -1}
	}
	leave, err := p.places.take(ctx, a.user, a.patient || len(a.statements) > shortStatements)
	if err != nil {
		return result{err: err, failed: -1}
	}
	defer leave()
	if a.admit != nil {
		if err := a.admit(&a); err != nil {
			return result{err: err, failed: -1}
		}
	}

	r := p.runOn(ctx, p.takeIdle(), a)
	if r.stale {
		r = p.runOn(ctx, nil, a)
	}
	return r
}

// runOn runs an attempt on an idle connection if that is given and still fit, and otherwise on a new one.
func (p *pool) runOn(ctx context.Context, idle *conn, a attempt) result {
	c, err := p.ready(ctx, idle, a.schema)
	if err != nil {
		return result{err: err, failed: -1}
	}
	defer p.give(c)
	if a.history != 0 && a.history != c.history {
		return result{err: errOtherHistory, failed: -1}
	}
	if a.wears {
		c.wear++
	}
	r := p.fly(c, a)
	if refused, ok := errors.AsType[*pgconn.PgError](r.err); r.err != nil && (!ok || spoilsConnection(refused)) {
		c.close()
	}
	if c.IsClosed() {
		p.closeIdle(time.Now()) // whatever ended this one has probably ended them all
	} else if r.stale = !a.hopeful && c.stale(ctx, r); r.stale && c == idle {
		c.close()
	}
	return r
}

// fly runs an attempt under the watchdog's eyes, and adds what that saw to a failure.
func (p *pool) fly(c *conn, a attempt) result {
	f := newFlight(c, a)
	began := f.began
	deadline := began.Add(p.timeout + f.silence - suspectAfter)
	_ = c.Conn().SetDeadline(deadline) // on a closed connection, what follows fails too
	landed := register(p.watchdog, p.watchdog.inFlight, f)
	if a.lingers {
		p.watchdog.rouse()
	}
	r := p.exec(c, a.statements)
	landed()
	if r.took = time.Since(began) + 1; r.err == nil {
		p.watchdog.noteAnswer()
		p.watchdog.noteTime(r.took)
		return r
	}
	if c.IsClosed() && !time.Now().Before(deadline) {
		p.watchdog.noteOverdue(f)
	}
	seen := locked(p.watchdog, &f.seen)
	switch failure, refused := errors.AsType[*pgconn.PgError](r.err); {
	case locked(p.watchdog, &f.ended):
		r.err = errSilent
	case seen.hindered():
		r.err = seen.explain(r.err)
	case refused: // an operator's pg_cancel_backend has the same code as the timeout, but comes sooner
		limit, _ := time.ParseDuration(p.config.RuntimeParams["statement_timeout"])
		r.overran = failure.Code == "57014" && r.failed > 0 && time.Since(began) >= limit
	default:
		r.overran = seen.worked > 0 && !time.Now().Before(deadline)
	}
	return r
}

// spoilsConnection reports whether an error would come again on the same connection, but perhaps not on a new one: its
// prepared statements are not those that we think, or its server has become read-only.
func spoilsConnection(failure *pgconn.PgError) bool {
	return !raised(failure) && slices.Contains([]string{"26000", "42P05", "25006"}, failure.Code)
}

// takeIdle returns the connection that was used last, or nil.
func (p *pool) takeIdle() (c *conn) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if last := len(p.idle) - 1; last >= 0 {
		c, p.idle = p.idle[last], p.idle[:last]
	}
	return c
}

func (p *pool) idleCount() int {
	p.mu.Lock()
	defer p.mu.Unlock()
	return len(p.idle)
}

// ready returns c if that is fit for a schema, and otherwise a new connection.
func (p *pool) ready(ctx context.Context, c *conn, schema *row.Schema) (_ *conn, err error) {
	defer func() {
		if err == nil {
			p.outage.Store(nil)
		} else if ctx.Err() == nil {
			p.outage.Store(new(err))
		}
	}()
	history := p.history()
	if c != nil && !c.isIn(history) {
		c.close()
		c = nil
	}
	// A prepared statement keeps the types of its arguments, so it must not outlive its schema.
	if c != nil && (len(c.prepared) >= maxPrepared || c.wear >= maxWear || schema != nil && c.schema != nil && c.schema != schema) {
		c.close()
		c = nil
	}
	if c == nil {
		if c, err = p.connect(ctx, history); err != nil {
			return nil, err
		}
	}
	if schema != nil {
		c.schema = schema
	}
	return c, nil
}

func (p *pool) give(c *conn) {
	c.used = time.Now()
	p.mu.Lock()
	keep := !p.closed && !c.IsClosed()
	if keep {
		p.idle = append(p.idle, c)
	}
	p.mu.Unlock()
	if !keep {
		c.close()
	}
}

// exec sends all statements at once, and prepares the new ones on the way. With no BEGIN, they are one transaction that
// commits at their end, or is rolled back at the first error.
func (p *pool) exec(c *conn, statements []statement) (r result) {
	pipeline := c.StartPipeline(context.Background())
	var fresh []string // the SQL of those that Postgres has yet to confirm, in order
	for _, s := range statements {
		name, ok := c.prepared[s.sql]
		if !ok && len(c.prepared) < maxPrepared {
			name, ok, fresh = "w"+strconv.Itoa(len(c.prepared)), true, append(fresh, s.sql)
			c.prepared[s.sql] = name
			pipeline.SendPrepare(name, s.sql, nil)
		}
		if ok {
			pipeline.SendQueryPrepared(name, s.args, nil, nil)
		} else {
			pipeline.SendQueryParams(s.sql, s.args, nil, nil, nil)
		}
	}
	p.roundTrips.Add(1)
	for r.err = pipeline.Sync(); r.err == nil; {
		var next any
		next, r.err = pipeline.GetResults()
		if rows, ok := next.(*pgconn.ResultReader); ok && r.err == nil {
			r.take(rows, statements[r.failed])
		} else if _, ok := next.(*pgconn.StatementDescription); ok && r.err == nil {
			fresh = fresh[1:]
		} else {
			break
		}
	}
	for _, sql := range fresh {
		delete(c.prepared, sql)
	}
	if err := pipeline.Close(); r.err == nil {
		r.err = err
	}
	return r
}

// take reads the answer to the next statement.
func (r *result) take(rows *pgconn.ResultReader, s statement) {
	verdict := ""
	if rows.NextRow() {
		verdict = string(rows.Values()[0])
	}
	if _, r.err = rows.Close(); r.err == nil {
		r.note(verdict, s.partial)
	}
}

// note takes the verdict of a statement that has succeeded.
func (r *result) note(verdict string, partial bool) {
	if verdict == sqlgen.VerdictTrespassed {
		r.trespassed = append(r.trespassed, r.failed)
	}
	if partial {
		r.hidden = r.hidden || verdict == sqlgen.VerdictBlind
	} else {
		r.verdict, r.hidden = verdict, false
	}
	r.failed++
}

func (c *conn) close() {
	ctx, cancel := context.WithTimeout(context.Background(), time.Second)
	defer cancel()
	_ = c.Close(ctx) // Postgres rolls back whatever was open either way
}

// closeIdle closes the connections that were last used before a time.
func (p *pool) closeIdle(before time.Time) {
	p.mu.Lock()
	n := 0
	for n < len(p.idle) && !p.idle[n].used.After(before) {
		n++
	}
	old := slices.Clone(p.idle[:n])
	p.idle = slices.Delete(p.idle, 0, n)
	p.mu.Unlock()
	for _, c := range old {
		c.close()
	}
}

func (p *pool) close() {
	p.mu.Lock()
	p.closed = true
	p.mu.Unlock()
	p.logins.Forget()
	p.keepStray(stray{})
	p.closeIdle(time.Now())
}
