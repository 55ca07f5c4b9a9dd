package write

import (
	"cmp"
	"context"
	"encoding/json"
	"math"
	"slices"
	"sync"
	"time"

	"github.com/levada-sync/levada/internal/query"
	"github.com/levada-sync/levada/internal/row"
	"github.com/levada-sync/levada/internal/sys/stack"
	"github.com/levada-sync/levada/internal/write/ledger"
	"github.com/levada-sync/levada/internal/write/sqlgen"
	"github.com/levada-sync/levada/protocol"
)

// A client may have protocol.MaxPendingWrites unsettled, and as many again can be here that another node has settled.
const (
	maxQueuedWrites = 2 * protocol.MaxPendingWrites
	maxQueuedBytes  = 16 * protocol.MaxMessageBytes

	// Once all queues together have this much, each may have only a little.
	crowdedBytes = 256 << 20
	littleBytes  = 16 << 10

	// A client that acknowledges nothing for so long, while the ledger has no room, loses its socket. The writes that it then
	// sends again say what it has stored.
	defaultAckPatience = 2 * time.Second
)

// Queue runs the writes of one socket in order. Those that are waiting go together if they can, and otherwise one at a time.
//
// When it is over its bound it takes no more, finishes those that it has, and only then fails the socket. So a client
// that comes back with the same long list gets further each time.
type Queue struct {
	writer *Writer
	socket Socket
	owner  string // of its tickets

	// Only the goroutine that runs the writes uses these.
	admittedLaunch string // the last that awaitLaunch let in
	stride

	mu      sync.Mutex
	waiting []pending
	bytes   int
	settled uint64             // the most that the client has acknowledged
	acked   chan struct{}      // if set, it is closed when that rises
	cancel  context.CancelFunc // set while a goroutine is running the writes
	full    bool
	closed  bool

	lastID     uint64 // of the write that was submitted last
	lastLaunch string
}

type pending struct {
	write  *protocol.Write
	claims query.Values
	schema func() *row.Schema
	bytes  int

	queue          *Queue
	admittedLaunch *string // its queue's
	launchBefore   string  // as in its ticket
	owner          string  // likewise
	premise        ledger.Premise
	hold           *protocol.Error // why it is held without being run
	questionTurns  int64           // as they were at some time before its attempt

	manner   sqlgen.Manner // in which its row operations are judged
	earlier  shown
	answer   *keptAnswer
	gone     goneTables // as they were after its last attempt
	named    bool       // the node has made sure of the names of its guessed rows' tables, in this attempt
	lockouts int        // how often an attempt at it has given up on a lock
	silences int        // how often an attempt at it has been cut off as silent
}

func (p pending) user() string { return string(p.claims["sub"]) }

// name is the user as a person would type it.
func (p pending) name() (name string) {
	if json.Unmarshal(p.claims["sub"], &name) != nil {
		return p.user()
	}
	return name
}

func (p pending) of(client string) sqlgen.Write {
	return sqlgen.Write{Write: p.write, Claims: p.claims, Client: client, Origin: ledger.OriginOf(p.write), Owner: p.owner}
}

// Socket is whose writes a Queue runs.
type Socket struct {
	Client string
	User   string                // to whom that id was issued
	Issued time.Time             // when that id was
	Schema func() *row.Schema    // the node's latest; nil while it has none
	Fail   func(*protocol.Error) // closes the socket; called at most once, outside any lock
}

// Open makes the queue of a socket.
func (w *Writer) Open(socket Socket) *Queue {
	return &Queue{writer: w, socket: socket, owner: ledger.OwnerOf(socket.User), stride: stride{reach: firstReach}}
}

// Submit adds a write, to be checked against these claims. It never blocks.
func (q *Queue) Submit(write *protocol.Write, claims query.Values) {
	p := pending{write: write, claims: claims, schema: q.socket.Schema, bytes: size(write), queue: q, admittedLaunch: &q.admittedLaunch}
	p.questionTurns = q.writer.questions.Load()
	p.premise, p.hold = ledger.PremiseOf(write)
	p.premise, p.owner = p.premise.Saving(q.owner, write), q.owner
	q.mu.Lock()
	defer q.mu.Unlock()
	q.acknowledge(write.Settled)
	crowded := q.bytes >= littleBytes && q.writer.queuedBytes.Load() >= crowdedBytes
	if len(q.waiting) >= maxQueuedWrites || q.bytes >= maxQueuedBytes || crowded {
		q.full = true
	}
	if q.closed || q.full {
		return
	}
	if write.ID == q.lastID+1 {
		p.launchBefore = q.lastLaunch
	}
	q.lastID, q.lastLaunch = write.ID, ledger.LaunchOf(write)
	q.waiting, q.bytes = append(q.waiting, p), q.bytes+p.bytes
	q.writer.queued.Add(1)
	q.writer.queuedBytes.Add(int64(p.bytes))
	if q.cancel == nil {
		var ctx context.Context
		ctx, q.cancel = context.WithCancel(context.Background())
		go q.run(ctx)
	}
}

// Acknowledge says that the client has stored the outcomes of its writes up to an id. It never blocks.
func (q *Queue) Acknowledge(settled uint64) {
	q.mu.Lock()
	defer q.mu.Unlock()
	q.acknowledge(settled)
}

// The caller owns mu.
func (q *Queue) acknowledge(settled uint64) {
	if settled > q.settled && q.acked != nil {
		close(q.acked)
		q.acked = nil
	}
	q.settled = max(q.settled, settled)
}

// awaitAck reports whether the client comes to acknowledge more than a ticket does, and adds that to the ticket.
func (q *Queue) awaitAck(ctx context.Context, t *ticket) bool {
	late := time.After(cmp.Or(q.writer.config.ackPatience, defaultAckPatience))
	for {
		acked := make(chan struct{})
		q.mu.Lock()
		settled := min(q.settled, t.ID-1)
		q.acked = acked
		q.mu.Unlock()
		if settled > t.Settled {
			t.Settled = settled
			return true
		}
		select {
		case <-acked:
		case <-ctx.Done():
			return false
		case <-late:
			return false
		}
	}
}

// size estimates the memory that a write retains.
func size(write *protocol.Write) int {
	const perOp, perColumn = 400, 50
	n := len(write.Origin) + len(write.As) + len(write.Run) + len(write.Basis) + len(write.Hold) + len(write.Key) + len(write.Mutator) + len(write.Args) + 8*len(write.Lacks)
	if u := write.Unresolved; u != nil {
		n += size(withBody(*write, u)) + 8*len(u.Uses)
	}
	for _, name := range slices.Concat(write.Tables, write.Bases, write.Follows) {
		n += perColumn + len(name)
	}
	for table, hint := range write.Hints {
		n += perOp + len(table)
		for _, name := range slices.Concat(hint.Related, hint.Unchanged) {
			n += perColumn + len(name)
		}
		for field, column := range hint.Columns {
			n += perColumn + len(field) + len(column)
		}
	}
	for _, op := range write.Ops {
		n += perOp + len(op.Insert) + len(op.Update) + len(op.Upsert) + len(op.Delete) + len(op.Expect) + len(op.Serial)
		for name, value := range op.Row {
			n += perColumn + len(name) + len(value)
		}
		for name, value := range op.Confirmed {
			n += perColumn + len(name) + len(value)
		}
		for name, label := range op.Types {
			n += perColumn + len(name) + len(label)
		}
		for _, name := range slices.Concat(op.Keep, op.Same, op.After) {
			n += perColumn + len(name)
		}
	}
	return n
}

// Close drops the writes that have not begun; the client sends them again. It never blocks.
func (q *Queue) Close() { q.close() }

func (q *Queue) close() (wasOpen bool) {
	q.mu.Lock()
	defer q.mu.Unlock()
	if q.cancel != nil {
		q.cancel()
	}
	q.writer.queued.Add(-int64(len(q.waiting)))
	q.writer.queuedBytes.Add(-int64(q.bytes))
	q.writer.history.finished.forget(q)
	wasOpen, q.closed, q.waiting, q.bytes = !q.closed, true, nil, 0
	return wasOpen
}

func (q *Queue) run(ctx context.Context) {
	stack.Grow()
	for {
		b, refusal := q.next()
		if b != nil {
			refusal = q.settleAll(ctx, b)
		}
		if refusal != nil && *refusal == *protocol.SessionEnded() {
			select { // the engine mostly closes the socket meanwhile, once it has settled the writes before this one
			case <-ctx.Done():
			case <-time.After(sessionGrace):
			}
		}
		if refusal != nil && q.close() {
			q.socket.Fail(refusal)
		}
		if b == nil || refusal != nil {
			return
		}
	}
}

// next takes the first write, and names those that can go with it. If there is none, the goroutine must end.
func (q *Queue) next() (*batch, *protocol.Error) {
	q.mu.Lock()
	defer q.mu.Unlock()
	if len(q.waiting) == 0 {
		q.cancel()
		q.cancel, q.waiting = nil, nil
		if q.full {
			return nil, protocol.Errorf(protocol.Overloaded, "too many writes at once: send the rest again")
		}
		return nil, nil
	}
	b := newBatch(q.ticketOf(q.waiting[0]), q.waiting, int(q.reach))
	q.drop(1)
	return b, nil
}

// drop takes writes off the queue, unless closing it has. The caller owns mu.
func (q *Queue) drop(n int) {
	for ; n > 0 && !q.closed; n-- {
		bytes := q.waiting[0].bytes
		q.waiting[0] = pending{}
		q.waiting, q.bytes = q.waiting[1:], q.bytes-bytes
		q.writer.queued.Add(-1)
		q.writer.queuedBytes.Add(-int64(bytes))
	}
}

// settleAll settles one by one the writes that are not saved together.
func (q *Queue) settleAll(ctx context.Context, b *batch) *protocol.Error {
	ctx = waitingSince(ctx, time.Now())
	saved, history := q.togetherOnceReached(ctx, b)
	if saved > 0 {
		q.finish(b.writes[saved-1].write.ID, history)
	}
	if b.stuck { // or all that wait for one row would each do so twice before any later write
		ctx = waitingSince(ctx, time.Now())
	}
	for i, p := range b.writes {
		q.mu.Lock()
		q.drop(min(i, 1)) // next has taken the first
		q.mu.Unlock()
		if i < saved || ctx.Err() != nil {
			continue
		} else if refusal := q.settle(ctx, p); refusal != nil {
			return refusal
		}
		ctx = waitingSince(ctx, time.Now()) // it has had its turn
	}
	return nil
}

func (q *Queue) finish(id, history uint64) {
	q.mu.Lock()
	defer q.mu.Unlock()
	if !q.closed {
		q.writer.history.finished.note(q, finishedWrite{id, history})
	}
}

func (q *Queue) settle(ctx context.Context, p pending) *protocol.Error {
	if p.write.ID == 0 || p.write.ID > math.MaxInt64 || p.write.Settled > math.MaxInt64 {
		return protocol.Errorf(protocol.BadMessage, "write ids count from 1, and stay below 2^63")
	}
	history := q.writer.pool.history()
	q.mu.Lock()
	t := q.ticketOf(p)
	q.mu.Unlock()
	if p.answer != nil { // a claim that has failed must fail again, or the backend would seem to have forgotten it
		t.Settled = p.answer.to.Settled
	}
	refusal := q.writer.settle(ctx, t, p)
	if refusal == ledger.ErrUnacknowledged && q.awaitAck(ctx, &t) {
		p.answer = nil
		return q.settle(ctx, p)
	}
	if refusal != nil && refusal.Code == protocol.LedgerBehind {
		return q.writer.Retire(ctx, q.socket, t.Settled)
	}
	if refusal != nil && refusal.Code == protocol.WriteGap && q.writer.history.finished.doubts(q, p.write.ID-1, q.writer.pool.history()) {
		return stranded() // the gap is Postgres's, and this write has met it before closeStranded did
	}
	if refusal == nil {
		q.finish(p.write.ID, history)
	}
	return refusal
}

// ticketOf adds what later writes have acknowledged, which keeps the ledger's row short while a long queue drains.
// The caller owns mu.
func (q *Queue) ticketOf(p pending) ticket {
	t := q.writer.ticket(q.socket, p.write.ID, max(p.write.Settled, min(q.settled, p.write.ID-1)))
	t.Origin, t.Launch, t.LaunchBefore = ledger.OriginOf(p.write), ledger.LaunchOf(p.write), p.launchBefore
	t.Premise = p.premise
	return t
}

func (w *Writer) ticket(s Socket, id, settled uint64) ticket {
	t := ticket{Client: s.Client, Issued: s.Issued, ID: id, Settled: settled}
	t.Owner, t.MostRows = ledger.OwnerOf(s.User), max(leastUserRows, 4*w.config.SocketsPerUser)
	return t
}
