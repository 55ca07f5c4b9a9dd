package gateway

import (
	"context"
	"encoding/json"
	"log/slog"
	"net"
	"os"
	"strconv"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/levada-sync/levada/internal/dev/localpg/pgtest"
	"github.com/levada-sync/levada/internal/follow"
	"github.com/levada-sync/levada/internal/query"
	"github.com/levada-sync/levada/internal/row"
	"github.com/levada-sync/levada/internal/session/auth"
	"github.com/levada-sync/levada/internal/session/presence"
	"github.com/levada-sync/levada/protocol"
)

func TestMain(m *testing.M) {
	if address := os.Getenv(crowdAddress); address != "" {
		runCrowd(address)
		return
	}
	pgtest.Main(m)
}

const (
	testEpoch   = "epoch-2"
	testHistory = "1"
	testVersion = 1000
	longWait    = 30 * time.Second
)

var (
	testAuth   = auth.Config{Secret: "a secret for tokens"}
	testSecret = []byte("a secret for client ids")
)

func tokenUntil(user int, expires time.Time) string {
	token, err := auth.Sign(testAuth, query.Values{"sub": json.RawMessage(strconv.Itoa(user))}, expires)
	if err != nil {
		panic(err)
	}
	return token
}

func helloOf(user int) *protocol.Hello {
	return &protocol.Hello{Protocol: protocol.Version, Token: tokenUntil(user, time.Now().Add(time.Hour)), Holds: true}
}

// rig is a Server in front of an engine whose every move the test makes.
type rig struct {
	*Server
	t       testing.TB
	address string
	dialTCP func() (net.Conn, error)

	state    atomic.Pointer[State]
	history  atomic.Pointer[follow.History]
	walEnd   atomic.Uint64
	confirms chan chan error // each call of ConfirmEpoch, to be answered
	joins    chan *joined
	onJoin   func(*joined) // instead of sending it to joins
}

// joined is a group that notes what it is asked to do.
type joined struct {
	presence.Gates // these tests enter no room
	Arrival
	left       chan struct{}
	dropDue    atomic.Pointer[time.Time]
	closeHeard atomic.Pointer[time.Time]

	mu     sync.Mutex
	calls  []any
	forget bool
	stuck  bool // a Refresh lasts until the socket closes
}

func newRig(t testing.TB, tune ...func(*Config)) *rig {
	l, err := net.Listen("tcp", "127.0.0.1:0")
	must(t, err)
	r := startRig(t, l, tune)
	r.dialTCP = func() (net.Conn, error) { return net.Dial("tcp", r.address) }
	return r
}

func startRig(t testing.TB, l net.Listener, tune []func(*Config)) *rig {
	r := &rig{t: t, confirms: make(chan chan error), joins: make(chan *joined, 20_000)}
	r.state.Store(&State{
		Ready: true, Epoch: row.Epoch{ID: testEpoch}, Public: row.NewPublic(row.NewSchema([]*row.Table{row.Ledger()})),
		Version: testVersion,
	})
	r.history.Store(&follow.History{ID: 1})
	verifier, err := auth.NewVerifier(t.Context(), testAuth, nil)
	must(t, err)
	cfg := Config{
		Engine: r, Verifier: verifier, Secret: func() []byte { return testSecret },
		History: func() follow.History { return *r.history.Load() }, ConfirmEpoch: r.confirmEpoch,
		Beat: time.Hour, Grace: 30 * time.Second, Log: slog.New(slog.DiscardHandler), patience: defaultPatience,
	}
	cfg.patience.signature = time.Hour // a busy machine must not end a socket
	for _, change := range tune {
		change(&cfg)
	}
	r.Server = New(cfg)
	r.address = l.Addr().String()
	served := make(chan error, 1)
	go func() { served <- r.Serve(l) }()
	t.Cleanup(func() {
		r.Close()
		must(t, receive(t, served))
		for _, gauge := range []string{"sockets", "clients_waiting", "large_message_bytes"} {
			if n := r.Stats()[gauge]; n != 0 {
				t.Errorf("%s is %d after Close", gauge, n)
			}
		}
	})
	return r
}

func (r *rig) State() State { return *r.state.Load() }

func (r *rig) change(change func(*State)) {
	state := r.State()
	change(&state)
	r.state.Store(&state)
}

func (r *rig) confirmEpoch(ctx context.Context, _ string) (walEnd uint64, _ error) {
	answer := make(chan error)
	select {
	case r.confirms <- answer:
		return r.walEnd.Load(), <-answer
	case <-ctx.Done():
		return 0, ctx.Err()
	}
}

func (r *rig) Join(a Arrival) (Group, *protocol.Error) {
	g := &joined{Arrival: a, left: make(chan struct{})}
	if r.onJoin != nil {
		r.onJoin(g)
	} else {
		r.joins <- g
	}
	return g, nil
}

// connect takes a client as far as the engine, and ends its turn.
func (r *rig) connect(hello *protocol.Hello) (*peer, *joined) {
	r.t.Helper()
	p := r.greet(hello)
	expect[*protocol.Welcome](p)
	g := receive(r.t, r.joins)
	g.Loaded()
	return p, g
}

func (r *rig) greet(hello *protocol.Hello) *peer {
	p := r.dial()
	p.send(hello)
	return p
}

func (r *rig) await(counter string, want int64) {
	r.t.Helper()
	eventually(r.t, func() bool { return r.Stats()[counter] == want }, func() any { return r.Stats() })
}

func (g *joined) note(call any) {
	g.mu.Lock()
	defer g.mu.Unlock()
	if !g.forget {
		g.calls = append(g.calls, call)
	}
}

func (g *joined) Open(queries []protocol.Query) { g.note(queries) }
func (g *joined) Overdue(by time.Duration) bool {
	due := g.dropDue.Load()
	return due != nil && time.Since(*due) >= by
}
func (g *joined) Leave() { close(g.left) }

func (g *joined) Close(ids []uint32, heard time.Time) {
	g.closeHeard.Store(&heard)
	g.note(ids)
}

func (g *joined) Refresh(claims query.Values) {
	g.note(claims)
	if g.stuck {
		<-g.Gone
	}
}

// awaitCalls returns the first n calls.
func (g *joined) awaitCalls(t testing.TB, n int) (calls []any) {
	t.Helper()
	eventually(t, func() bool {
		g.mu.Lock()
		defer g.mu.Unlock()
		calls = g.calls
		return len(calls) >= n
	}, func() any { return calls })
	return calls[:n]
}

func must(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func receive[T any](t testing.TB, from <-chan T) T {
	t.Helper()
	select {
	case value := <-from:
		return value
	case <-time.After(longWait):
		t.Fatalf("no %T came", *new(T))
		panic("unreachable")
	}
}

func eventually(t testing.TB, holds func() bool, describe func() any) {
	t.Helper()
	poll := time.NewTicker(time.Millisecond)
	defer poll.Stop()
	for deadline := time.Now().Add(longWait); !holds(); <-poll.C {
		if time.Now().After(deadline) {
			t.Fatalf("the awaited state never came: %v", describe())
		}
	}
}
