package pghosts

import (
	"context"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/jackc/pgx/v5/pgconn"
	"github.com/jackc/pgx/v5/pgproto3"
)

type mood int32

const (
	well     mood = iota
	refusing      // as a standby does, after a whole login
	hung          // it takes connections, and never answers those
	dead          // it takes none, and does not refuse either
)

// server forks for each login in turn, also if the caller has left.
type server struct {
	mood   atomic.Int32
	fork   time.Duration
	turn   chan struct{}
	logins atomic.Int64
	wasted atomic.Int64 // logins whose caller had left
}

func newServer(m mood, fork time.Duration) *server {
	s := &server{fork: fork, turn: make(chan struct{}, 1)}
	s.mood.Store(int32(m))
	return s
}

func (s *server) dial(ctx context.Context) (net.Conn, error) {
	if mood(s.mood.Load()) == dead {
		<-ctx.Done()
		return nil, ctx.Err()
	}
	ours, theirs := net.Pipe()
	s.logins.Add(1)
	go s.serve(theirs)
	return ours, nil
}

func (s *server) serve(conn net.Conn) {
	defer conn.Close()
	backend := pgproto3.NewBackend(conn, conn)
	if _, err := backend.ReceiveStartupMessage(); err != nil || mood(s.mood.Load()) == hung {
		_, _ = io.Copy(io.Discard, conn)
		return
	}
	s.turn <- struct{}{}
	time.Sleep(s.fork)
	<-s.turn
	if mood(s.mood.Load()) == refusing {
		backend.Send(&pgproto3.ErrorResponse{Severity: "FATAL", Code: "57P03"})
	} else {
		backend.Send(&pgproto3.AuthenticationOk{})
		backend.Send(&pgproto3.ReadyForQuery{TxStatus: 'I'})
	}
	if backend.Flush() != nil {
		s.wasted.Add(1)
	}
	for _, err := backend.Receive(); err == nil; _, err = backend.Receive() {
		if mood(s.mood.Load()) == well {
			backend.Send(&pgproto3.ReadyForQuery{TxStatus: 'I'})
			_ = backend.Flush()
		}
	}
}

// kindAt has a host for each server.
func kindAt(t *testing.T, servers ...*server) Kind[*pgconn.PgConn] {
	hosts, at := "", map[string]*server{}
	for i, s := range servers {
		address := fmt.Sprintf("192.0.2.%d:5432", i+1)
		hosts, at[address] = hosts+","+address, s
	}
	config, err := pgconn.ParseConfig("postgres://u@" + hosts[1:] + "/db?sslmode=disable")
	if err != nil {
		t.Fatal(err)
	}
	config.DialFunc = func(ctx context.Context, _, address string) (net.Conn, error) {
		if at[address] == nil { // the driver would cancel a query, at the address of a pipe
			return nil, net.ErrClosed
		}
		return at[address].dial(ctx)
	}
	return Plain("test", config)
}

func newProcess() *Logins { return &Logins{slownesses: new(sync.Map)} }

// inBubble lets all that a test has begun in the background end.
func inBubble(t *testing.T, test func(*testing.T)) {
	synctest.Test(t, func(t *testing.T) {
		defer time.Sleep(time.Hour)
		test(t)
	})
}

// ask is a caller that waits only so long.
func ask(l *Logins, kind Kind[*pgconn.PgConn], patience time.Duration) error {
	ctx, cancel := context.WithTimeout(context.Background(), patience)
	defer cancel()
	return Lend(ctx, l, kind, func(*pgconn.PgConn) error { return nil })
}

// insist returns how long such a caller takes to succeed, if it tries again at once. It gives up after five minutes.
func insist(l *Logins, kind Kind[*pgconn.PgConn], patience time.Duration) time.Duration {
	began := time.Now()
	for time.Since(began) < 5*time.Minute && ask(l, kind, patience) != nil {
		time.Sleep(time.Millisecond)
	}
	return time.Since(began)
}

func TestACallerWithAShortDeadlineGetsPastAHostThatIsDeadOrHangs(t *testing.T) {
	for m, within := range map[mood]time.Duration{dead: unreachedAfter, hung: overdueAfter, refusing: 0} {
		inBubble(t, func(t *testing.T) {
			first, second := newServer(m, time.Millisecond), newServer(well, time.Millisecond)
			l, kind := newProcess(), kindAt(t, first, second)
			if took := insist(l, kind, time.Second); took > within+2*lookGap {
				t.Errorf("in mood %d, the first host held it up for %v", m, took)
			}
			for range 10 {
				time.Sleep(5 * time.Second)
				if err := ask(l, kind, 10*time.Millisecond); err != nil {
					t.Fatalf("in mood %d: %v", m, err)
				}
			}
			first.mood.Store(int32(well))
			second.mood.Store(int32(refusing))
			time.Sleep(5 * time.Second)
			if err := ask(l, kind, 10*time.Millisecond); err != nil {
				t.Errorf("back from mood %d, the first host is passed over: %v", m, err)
			}
		})
	}
}

func TestAnAddressThatHangsIsFoundToLeadElsewhere(t *testing.T) {
	for hangs, within := range map[time.Duration]time.Duration{time.Second: overdueAfter, 4 * time.Minute: longestGap} {
		inBubble(t, func(t *testing.T) {
			s := newServer(hung, time.Millisecond)
			time.AfterFunc(hangs, func() { s.mood.Store(int32(well)) })
			took := insist(newProcess(), kindAt(t, s), time.Second)
			if took > hangs+within || s.logins.Load() > 4+int64(hangs/longestGap) {
				t.Errorf("after %v, it took %v and %d logins", hangs, took, s.logins.Load())
			}
		})
	}
}

// Sixteen callers want a connection all the time, for a minute.
func TestWaitingCallersDoNotFloodPostgresWithLogins(t *testing.T) {
	for m, most := range map[mood]int64{hung: 42, refusing: 480} {
		inBubble(t, func(t *testing.T) {
			s := newServer(m, 10*time.Millisecond)
			l, kind := newProcess(), kindAt(t, s)
			var callers sync.WaitGroup
			for range 16 {
				callers.Go(func() {
					for end := time.Now().Add(time.Minute); time.Now().Before(end); time.Sleep(10 * time.Millisecond) {
						if ask(l, kind, 3*time.Second) == nil {
							t.Errorf("in mood %d, it let a caller in", m)
						}
					}
				})
			}
			if callers.Wait(); s.logins.Load() > most {
				t.Errorf("in mood %d, it got %d logins", m, s.logins.Load())
			}
		})
	}
}

func TestALoginOutlivesItsCallerAndServesTheNext(t *testing.T) {
	inBubble(t, func(t *testing.T) {
		s := newServer(well, 2*time.Second)
		l, kind := newProcess(), kindAt(t, s)
		insist(l, kind, 100*time.Millisecond)
		for range 20 {
			time.Sleep(time.Second)
			if err := ask(l, kind, 100*time.Millisecond); err != nil {
				t.Fatal(err)
			}
		}
		if s.logins.Load() != 1 {
			t.Errorf("it made %d logins", s.logins.Load())
		}
		if l.Forget(); !errors.Is(ask(l, kind, time.Second), context.DeadlineExceeded) {
			t.Error("it has lent a connection that it was to forget")
		}
	})
}

func TestCallersThatOverlapTakeTurnsAtADearConnection(t *testing.T) {
	inBubble(t, func(t *testing.T) {
		s := newServer(well, time.Second)
		l, kind := newProcess(), kindAt(t, s)
		var callers sync.WaitGroup
		for range 4 {
			callers.Go(func() {
				for range 20 {
					_ = Lend(t.Context(), l, kind, func(*pgconn.PgConn) error { time.Sleep(100 * time.Millisecond); return nil })
				}
			})
		}
		if callers.Wait(); s.logins.Load() != 1 {
			t.Errorf("they made %d logins", s.logins.Load())
		}
	})
}

func TestAKeptConnectionThatHasGoneSilentIsNotLent(t *testing.T) {
	inBubble(t, func(t *testing.T) {
		first, second := newServer(well, 100*time.Millisecond), newServer(well, time.Millisecond)
		l, kind := newProcess(), kindAt(t, first, second)
		insist(l, kind, time.Second)
		first.mood.Store(int32(hung))
		time.Sleep(time.Millisecond)
		if insist(l, kind, time.Minute); second.logins.Load() != 1 {
			t.Errorf("the second host had %d logins", second.logins.Load())
		}
	})
}

// Processes with impatient callers of several kinds wait for a standby to be promoted, which forks slowly.
func TestManyProcessesLeaveASlowServerTimeForItsLogins(t *testing.T) {
	for seed := range uint64(30) {
		inBubble(t, func(t *testing.T) {
			random := rand.New(rand.NewPCG(seed, 0))
			const kinds = 2
			processes, fork := 1+random.IntN(30), time.Duration(1+random.IntN(150))*time.Millisecond
			next := newServer(refusing, fork)
			servers := [][]*server{{next}, {newServer(dead, 0), next}, {newServer(hung, 0), next}}[random.IntN(3)]
			outage := time.Duration(random.IntN(60)) * time.Second
			var before atomic.Int64
			time.AfterFunc(outage, func() {
				next.mood.Store(int32(well))
				before.Store(next.logins.Load())
			})
			began := time.Now()
			var callers sync.WaitGroup
			for range processes {
				l := newProcess()
				for k := range kinds {
					kind, patience := kindAt(t, servers...), time.Duration(100+random.IntN(5000))*time.Millisecond
					kind.Name += fmt.Sprint(k)
					callers.Go(func() { insist(l, kind, patience) })
				}
			}
			callers.Wait()
			needed, took := processes*kinds, time.Since(began)-outage
			made := int(next.logins.Load() - before.Load())
			if took > longestPause+overdueAfter+2*time.Duration(needed)*fork || made > 3*needed || next.wasted.Load() > 0 {
				t.Errorf("seed %d: %d callers at %v a fork were in %v after the promotion, with %d logins, and %d were wasted",
					seed, needed, fork, took, made, next.wasted.Load())
			}
		})
	}
}
