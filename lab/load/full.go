package load

import (
	"context"
	"encoding/json"
	"errors"
	"math/rand/v2"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"github.com/levada-sync/levada/client"
	"github.com/levada-sync/levada/internal/dev/workload"
	"github.com/levada-sync/levada/lab/backend"
	"github.com/levada-sync/levada/lab/check/verdict"
	"github.com/levada-sync/levada/lab/history"
	"github.com/levada-sync/levada/lab/measure"
	"github.com/levada-sync/levada/protocol"
)

// Answers are large, so only one in so many is recorded, unless a write is pending or has just been settled.
const recordOneAnswerIn = 8

// full is a device that is the real Go client, and records its history for the checker.
//
// The user calls the client with its own lock held, and the client calls its hooks with the client's. So a hook never
// takes the user's lock: it leaves its news for a goroutine that does.
type full struct {
	user     *user
	client   *client.Client
	recorder *history.Recorder
	started  chan struct{}
	conns    sync.Map               // by address, the latest *dialed
	conn     atomic.Pointer[dialed] // of the latest socket that answered a hello
	greeted  atomic.Pointer[string] // the address of the socket that had the latest hello

	// Under the user's lock.
	queries map[uint32]*client.Query
	lastID  int
	writes  uint64
	node    *node
	salted  saltedRows

	// Under the client's lock.
	socket     int
	answered   bool  // the latest hello has had a frame
	plain      int64 // what the uplink would have received by now without compression
	hadPending bool

	mu      sync.Mutex
	served  bool // as far as the history says, its socket has had the first patch and has not ended
	news    []func()
	telling bool
	tellers sync.WaitGroup
}

func newFull(u *user) (f *full, err error) {
	f = &full{user: u, started: make(chan struct{}), queries: map[uint32]*client.Query{}}
	now := func() time.Time { return time.UnixMicro(int64(u.crowd.clock.Now())) }
	if f.recorder, err = history.NewRecorder(u.crowd.histories, u.name, now); err != nil {
		return nil, err
	}
	if u.scenario != nil && u.scenario.throttled {
		f.recorder.Throttled()
	}
	f.client, err = client.New(client.Options{
		Addrs: u.crowd.plan.Nodes, Dial: f.dial, Token: f.token,
		NoRetry:  true, // a refusal for load counts as a miss, as it does for a thin client
		Mutators: map[string]client.Mutator{backend.Apply: guess, backend.Refuse: guess},
		Observer: client.Observer{
			Sent: f.sent, Received: f.received, Applied: f.applied, Shown: f.shown, Settled: f.settled, Stepwise: true,
			Hello: f.beforeHello, Disconnected: f.disconnected,
		},
	})
	return f, err
}

func (f *full) dial(ctx context.Context, network, addr string) (net.Conn, error) {
	conn, err := f.user.uplink.Dial(ctx, network, addr)
	if err != nil {
		return nil, err
	}
	d := &dialed{Conn: conn, full: f}
	f.conns.Store(addr, d)
	return d, nil
}

// token holds the hello back until the first queries are open.
func (f *full) token(ctx context.Context) (string, error) {
	select {
	case <-f.started:
		return f.user.token(), nil
	case <-ctx.Done():
		return "", ctx.Err()
	}
}

func (f *full) start() { close(f.started) }

func (f *full) refreshToken() { f.client.RefreshToken() }

func (f *full) stop(stayed bool) {
	f.client.Close()
	f.tellers.Wait()
	if err := f.recorder.End(stayed); err != nil {
		f.user.crowd.violation(f.user, verdict.Converges, "a history could not be recorded, so it is unchecked", err)
	}
}

// open records each query first, under the id that it is about to get, since opening shows an answer at once.
func (f *full) open(texts []json.RawMessage, params workload.Values) (ids []uint32) {
	values, specs := client.Values{}, make([]client.Spec, len(texts))
	for name, value := range params {
		values[name] = value
	}
	for i, text := range texts {
		specs[i] = client.Spec{Query: string(text), Params: values}
		f.lastID++
		f.recorder.Watched(f.lastID, text, params)
	}
	queries, err := f.client.OpenAll(specs)
	if err != nil {
		f.user.crowd.miss(measure.Refused, f.user.crowd.clock.Now(), err)
	}
	for _, q := range queries {
		f.queries[q.ID()], ids = q, append(ids, q.ID())
	}
	return ids
}

func (f *full) close(ids []uint32) {
	for _, id := range ids {
		f.queries[id].Close()
		delete(f.queries, id)
	}
}

func (f *full) write(ops []protocol.Op, kind *workload.ClientWrite) error {
	f.writes++
	expectRejected := kind.Expect != ""
	if f.user.crowd.plan.Mutators && !kind.InChain() && f.user.random.IntN(2) == 0 {
		return f.mutate(ops, expectRejected)
	}
	raw := make([]client.Op, len(ops))
	for i, op := range ops {
		raw[i] = client.RawOp(op)
	}
	f.recorder.Wrote(f.writes, "", ops, expectRejected)
	_, err := f.client.Write(raw...)
	return err
}

func (f *full) mutate(ops []protocol.Op, expectRejected bool) error {
	name := backend.Apply
	if expectRejected {
		name = backend.Refuse
	}
	f.recorder.Wrote(f.writes, name, ops, expectRejected)
	_, err := f.client.Mutate(name, ops)
	return err
}

func guess(tx client.Tx, args json.RawMessage) error {
	var ops []protocol.Op
	err := json.Unmarshal(args, &ops)
	for i := 0; i < len(ops) && err == nil; i++ {
		err = tx.Apply(client.RawOp(ops[i]))
	}
	return err
}

// tell has news taken in order, with the user's lock held. The node's pace bounds how much can be waiting.
func (f *full) tell(news func(at measure.Time)) {
	at := f.user.crowd.clock.Now()
	f.mu.Lock()
	defer f.mu.Unlock()
	f.news = append(f.news, func() { news(at) })
	if !f.telling {
		f.telling = true
		f.tellers.Go(f.tellAll)
	}
}

func (f *full) tellAll() {
	f.user.mu.Lock()
	defer f.user.mu.Unlock()
	for {
		f.mu.Lock()
		news := f.news
		f.news, f.telling = nil, news != nil
		f.mu.Unlock()
		if news == nil {
			return
		}
		for _, take := range news {
			take()
		}
	}
}

// beforeHello starts a socket in the history. One that prepares a hand-over is not in it until then.
func (f *full) beforeHello(addr string) {
	f.plain = f.user.uplink.Received.Load()
	f.socket, f.answered = f.socket+1, false
	f.greeted.Store(&addr)
	f.setServed(false)
	f.recorder.Dialed(addr)
}

func (f *full) sent(frame []byte) {
	if salt, ok := offeredSalt(frame); ok {
		f.tell(func(measure.Time) { f.salted.salt = salt })
	}
	if is[*protocol.Close](frame) {
		f.recorder.Queued(f.socket, frame)
	} else {
		f.recorder.Sent(f.socket, frame)
	}
}

func (f *full) setServed(served bool) {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.served = served
}

// end closes the history at once, since the user hears of a lost socket only after it has been recorded.
func (f *full) end() bool {
	f.mu.Lock()
	defer f.mu.Unlock()
	if f.served {
		_ = f.recorder.End(true) // stop gets the same error
	}
	return f.served
}

func (f *full) addr() string { return *f.greeted.Load() }

// countAsPlain adds what compression saved, for a client that shows only whole, plain patches. It keeps the uplink's count at
// no less than their lengths, so that a load which was cut still counts for what it brought.
func (f *full) countAsPlain(frame []byte) {
	f.plain += int64(len(frame))
	f.user.uplink.Received.Add(max(f.plain-f.user.uplink.Received.Load(), 0))
}

func (f *full) received(frame []byte, binary bool) {
	if !binary && is[*protocol.Error](frame) {
		f.setServed(false)
	}
	if !f.answered {
		conn, _ := f.conns.Load(f.addr())
		f.conn.Store(conn.(*dialed))
		f.answered = true
	}
	if f.conn.Load().lag() > time.Second {
		f.recorder.Lagged()
	}
	f.recorder.Received(f.socket, binary, frame)
	if f.countAsPlain(frame); binary {
		return
	}
	message, _ := protocol.Unmarshal(frame) // the client hangs up on a malformed one
	switch m := message.(type) {
	case *protocol.Welcome:
		f.tell(func(measure.Time) { f.node, _ = f.user.crowd.welcomed(m) })
	case *protocol.Move:
		f.user.uplink.Asked.Store(true)
	case *protocol.Schema:
		f.tell(func(measure.Time) { f.node, _ = f.user.crowd.told(f.node, m) })
	}
}

func (f *full) applied(p *protocol.Patch, _ protocol.Position) {
	f.setServed(true)
	f.tell(func(at measure.Time) {
		f.user.replica.salted = &f.salted
		defer func() { f.user.replica.salted = nil }()
		if err := f.user.patched(p, f.node, at); err != nil {
			f.user.crowd.violation(f.user, verdict.RightPatches, "the Go client applied a patch that did not fit", err)
		}
	})
}

func (f *full) settled(outcome client.Outcome) {
	result, code := history.Saved, protocol.Code("")
	if rejection, ok := errors.AsType[*protocol.Error](outcome.Err); errors.Is(outcome.Err, client.ErrHeld) {
		result, code = history.Unknown, protocol.WriteHeld
	} else if errors.Is(outcome.Err, client.ErrUnknown) {
		result, code = history.Unknown, unknownOutcome
	} else if ok {
		result, code = history.Rejected, rejection.Code
	}
	f.recorder.Reported(outcome.Ref, result, code, outcome.IDs)
	f.tell(func(at measure.Time) { f.user.settled(code, at) })
}

func (f *full) disconnected(_ string, reason error) {
	f.setServed(false)
	f.tell(func(at measure.Time) { f.user.lost(reason, at) })
}

func (f *full) shown(s *client.Snapshot, changed []uint32) {
	all := f.hadPending || s.Pending > 0
	f.hadPending = s.Pending > 0
	for _, id := range changed {
		if result := s.Results[id]; result.State != client.Refused && (all || rand.N(recordOneAnswerIn) == 0) {
			f.recorder.Showed(int(id), s.Position.Step, s.LastWrite, result.State == client.Complete,
				recorded(result.Rows))
		}
	}
}

func recorded(rows []client.Row) []history.Row {
	out := make([]history.Row, len(rows))
	for i, r := range rows {
		out[i].Cells, out[i].Absent = r.Bytes(), r.AbsentColumns()
		for _, name := range r.Relations() {
			if out[i].Related == nil {
				out[i].Related = map[string][]history.Row{}
			}
			out[i].Related[name] = recorded(r.Related(name))
		}
	}
	return out
}
