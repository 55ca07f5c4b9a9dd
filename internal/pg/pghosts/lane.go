package pghosts

import (
	"context"
	"errors"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/jackc/pgx/v5/pgconn"
)

const (
	defaultTimeout = 10 * time.Second

	lookGap = 50 * time.Millisecond // at which a caller looks for what has become due

	// The next host is tried when one has taken no connection for unreachedAfter, or answered no login for overdueAfter.
	unreachedAfter, overdueAfter = 1500 * time.Millisecond, 3 * time.Second
	// Further logins at a silent address come at gaps that double from overdueAfter to longestGap.
	longestGap = 10 * time.Second
	// loginLimit is how long Postgres by default lets a login take, once it has forked.
	loginLimit = time.Minute

	// After a failure, an address is left alone for pauseFactor times as long as that took. So refusals take a small part
	// of a server's time, however slow it is and however many processes ask.
	pauseFactor, leastPause, longestPause = 8, 250 * time.Millisecond, 4 * time.Second

	worthFactor, longestWorth = 50, 30 * time.Second

	// A lasting connection is closed once it has been idle for lastingIdle, and tested before use after lastingTrust.
	lastingIdle, lastingTrust = 30 * time.Minute, time.Second
)

// address is what is known of one. Logins.mu guards it, and its lanes.
type address struct {
	lanes map[string]*lane // by the kind's name

	silentSince time.Time   // when the first login began since the last that it answered or refused; zero if none has
	dialed      atomic.Bool // it has taken the latest connection
	slow        *slowness
}

// slowness says that no login is overdue before some time, since the last one took long and succeeded.
type slowness struct{ until atomic.Int64 }

func (s *slowness) excuses(now time.Time) bool { return now.UnixNano() < s.until.Load() }

// slownesses has one for each address. All of a process's Logins share them, since their logins wait in one queue.
var slownesses sync.Map

func (a *address) laneOf(name string) *lane {
	found := a.lanes[name]
	if found == nil {
		if found = (&lane{address: a}); name != "" {
			a.lanes[name] = found
		}
	}
	return found
}

func (a *address) isSilent(now time.Time, timeout time.Duration) bool {
	patience := overdueAfter
	if !a.dialed.Load() {
		patience = unreachedAfter
	}
	return !a.silentSince.IsZero() && now.Sub(a.silentSince) >= min(patience, timeout)
}

// lane has the logins of one kind at one address.
type lane struct {
	address  *address
	underWay []time.Time // when each began, the oldest first
	spare    *session
	awaited  time.Time // until then, a connection that is lent is likely to be back sooner than a new one

	failure        error // of the latest that failed
	failed, paused time.Time
}

func (l *lane) isDue(now time.Time, timeout time.Duration) bool {
	if l.spare == nil && now.Before(l.awaited) {
		return false
	} else if len(l.underWay) == 0 || l.spare != nil {
		return !now.Before(l.paused)
	}
	oldest, latest := l.underWay[0], l.underWay[len(l.underWay)-1]
	gap := min(max(latest.Sub(oldest), min(overdueAfter, timeout)), longestGap)
	return now.Sub(latest) >= gap && !l.address.slow.excuses(now) && !now.Before(l.paused)
}

func (l *lane) takeSpare() (s *session) {
	s, l.spare = l.spare, nil
	s.expiry.Stop()
	return s
}

// session is a connection that a login has made.
type session struct {
	value any
	conn  *pgconn.PgConn
	lane  *lane

	began   time.Time // its login
	trusted time.Time // a caller that has come by then need not test it
	expires time.Time
	expiry  *time.Timer // runs while it is a spare
}

func (s *session) close() {
	ctx, cancel := context.WithTimeout(context.Background(), time.Second)
	defer cancel()
	_ = s.conn.Close(ctx) // the socket is closed either way
}

const tookKey = "login took"

func took(conn *pgconn.PgConn) time.Duration {
	d, _ := conn.CustomData()[tookKey].(time.Duration)
	return d
}

// Worth is for how long a connection should serve in place of new ones, which alone would show that its address has moved.
// That is a moment while Postgres has time to spare, and the longer the dearer its logins are.
func Worth(conn *pgconn.PgConn) time.Duration { return min(worthFactor*took(conn), longestWorth) }

// Patience is how long a connection may take over a trivial question. Its login was several of those.
func Patience(conn *pgconn.PgConn) time.Duration {
	return min(max(2*took(conn), time.Second), longestGap)
}

// shelve keeps a connection for the next caller, or closes it. It needs mu.
func (l *Logins) shelve(s *session) {
	if s.lane.spare != nil || s.began.Before(l.forgotten) {
		go s.close()
		return
	}
	s.lane.spare = s
	s.expiry = time.AfterFunc(max(time.Until(s.expires), time.Second), func() { // a caller that waits may be slow to wake
		l.mu.Lock()
		defer l.mu.Unlock()
		if s.lane.spare == s {
			go s.lane.takeSpare().close()
		}
	})
}

// begin gets a lane a connection in the background: its spare if that is still fit, and otherwise a new one. It needs mu.
func (l *Logins) begin(kind Kind[any], t target) {
	lane, began := t.lane, time.Now()
	var old *session
	if lane.spare != nil {
		old = lane.takeSpare()
	}
	if lane.underWay = append(lane.underWay, began); lane.address.silentSince.IsZero() {
		lane.address.silentSince = began
		lane.address.dialed.Store(old != nil)
	}
	go func() {
		if old != nil && began.Before(old.expires) && isFit(old.conn, t.config) {
			l.end(lane, began, old, nil)
			return
		} else if old != nil {
			old.close()
		}
		s, err := logIn(kind, t)
		l.end(lane, began, s, err)
	}()
}

// isFit asks of a connection what a login would.
func isFit(conn *pgconn.PgConn, config *pgconn.Config) bool {
	ctx, cancel := context.WithTimeout(context.WithValue(context.Background(), hostKey{}, config), Patience(conn))
	defer cancel()
	if config.ValidateConnect == nil {
		return conn.Ping(ctx) == nil
	}
	return config.ValidateConnect(ctx, conn) == nil
}

// hostKey names, in a context, the configuration of the host that is being asked.
type hostKey struct{}

func logIn(kind Kind[any], t target) (*session, error) {
	ctx, cancel := context.WithTimeout(context.WithValue(context.Background(), hostKey{}, t.config), loginLimit)
	defer cancel()
	one := t.config.Copy()
	one.ConnectTimeout = 0
	one.DialFunc = func(ctx context.Context, network, address string) (net.Conn, error) {
		ctx, cancel := context.WithTimeout(ctx, t.config.ConnectTimeout) // so far, Postgres has paid nothing
		defer cancel()
		conn, err := t.config.DialFunc(ctx, network, address)
		t.lane.address.dialed.Store(err == nil)
		return conn, err
	}
	began := time.Now()
	value, conn, err := kind.Open(ctx, one)
	if err != nil {
		return nil, err
	}
	conn.CustomData()[tookKey] = time.Since(began)
	return &session{value: value, conn: conn, lane: t.lane, began: began, expires: time.Now().Add(Worth(conn))}, nil
}

// end notes the outcome of what begin began, and wakes the callers.
func (l *Logins) end(lane *lane, began time.Time, s *session, err error) {
	l.mu.Lock()
	defer l.mu.Unlock()
	now, a := time.Now(), lane.address
	timeout, _ := errors.AsType[net.Error](err)
	answered := timeout == nil || !timeout.Timeout()
	kept := s != nil && s.began.Before(began)
	lane.underWay = slices.DeleteFunc(lane.underWay, func(other time.Time) bool { // a login that has been overtaken is lost
		return other.Equal(began) || answered && !kept && other.Before(began)
	})
	if answered {
		a.silentSince = time.Time{}
	}
	switch {
	case err == nil:
		if s.trusted, lane.paused = now, now; !kept {
			a.slow.until.Store(now.Add(2 * min(took(s.conn), longestGap)).UnixNano())
		}
		l.shelve(s)
	case answered && a.dialed.Load():
		lane.failure, lane.failed = err, now
		lane.paused = now.Add(min(max(pauseFactor*now.Sub(began), leastPause), longestPause))
	case answered || len(lane.underWay) == 0:
		lane.failure, lane.failed, lane.paused = err, now, now.Add(leastPause)
	}
	l.wake()
}

// wake needs mu.
func (l *Logins) wake() {
	if l.changed != nil {
		close(l.changed)
		l.changed = nil
	}
}
