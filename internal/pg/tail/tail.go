package tail

import (
	"cmp"
	"context"
	"errors"
	"sync"
	"sync/atomic"
	"time"
	"unsafe"

	"github.com/jackc/pglogrepl"
	"github.com/jackc/pgx/v5"
	"golang.org/x/sync/semaphore"

	"github.com/levada-sync/levada/internal/pg"
	"github.com/levada-sync/levada/internal/pg/epochs"
	"github.com/levada-sync/levada/internal/pg/schema"
	"github.com/levada-sync/levada/internal/pg/seal"
	"github.com/levada-sync/levada/internal/pg/stream"
	"github.com/levada-sync/levada/internal/row"
	"github.com/levada-sync/levada/internal/sys/mapped"
	"github.com/levada-sync/levada/internal/sys/phases"
)

// These bound the pieces that wait for Next. Beyond them the stream is not read, and the WAL waits in Postgres. One fence
// covers at most that much, which at 100 ms for a distant standby is still more than Postgres decodes.
const (
	maxQueued      = 16384
	maxQueuedBytes = 256 * pieceBytes // a piece is longer than pieceBytes if it ends with a long row
)

// Options are the choices for a Tail.
type Options struct {
	// SeenEpoch and SeenVersion name the last commit known to have been delivered by any Tail, if there is one.
	// If Postgres turns out not to have that commit, its history has forked, and the epoch ends.
	SeenEpoch   string
	SeenVersion uint64
	// Delivered is the last such commit whose line is known, in whichever epoch. If Postgres lacks it, writes wait for the operator.
	Delivered seal.Delivery
}

func (o Options) seen(epoch string) uint64 {
	if o.SeenEpoch != epoch {
		return 0
	}
	return o.SeenVersion
}

// Tail has the slot, and gives the commits of one epoch in order. Commits after the last one confirmed are given
// again by the next Tail, and after a crash of Postgres, some before it too.
//
// One goroutine calls Next and Buffered. Any may call the other methods.
type Tail struct {
	// These do not change once the Tail has begun.
	source  *Source
	db      *pg.DB
	epoch   *epochs.Row // as it stood when the slot was taken
	start   uint64      // see Start
	options Options
	second  bool         // it reads a copy of the slot, and so writes nothing but its fence and the schemas
	stream  *stream.Conn // only receive reads it, and only report writes it
	guard   *guard       // has all its other connections, and its fence
	memory  DecodingMemory

	spills   spillWatch // only the guard's watch uses it
	ending   uint64     // where the latest commit that has begun to arrive starts; only receive uses it
	progress progress   // only the slotReader moves it

	queue chan row.Transaction // has been decoded, in order; closed once the Tail has failed
	head  *row.Transaction     // has left the queue, and may have yet to pass the fence; only Next and Buffered use it
	room  *semaphore.Weighted  // for the bytes in queue and head

	// Invariant: recorded <= confirmed <= max(start, delivered), and delivered <= the fence's passage.
	delivered atomic.Uint64 // the last version that Next has given whole
	confirmed atomic.Uint64 // the caller no longer needs the commits up to here
	recorded  atomic.Uint64 // in levada.confirmed; the slot is told no more

	paced atomic.Int64 // as in Pace

	running context.Context // its cause is why the Tail failed
	fail    context.CancelCauseFunc
	done    chan struct{} // closed once every goroutine has ended, and the slot has been let go
}

// progress is how far a stream has been decoded, which is ahead of what has been delivered. Any goroutine may read it.
type progress struct {
	state        atomic.Pointer[schema.State]
	decoded      atomic.Uint64            // the last version
	chunks       atomic.Uint64            // as in decoder
	lastRevision atomic.Pointer[revision] // nil once the reconciler has made its row whole
}

// Status shows from outside where a Tail stands.
type Status struct {
	Epoch *epochs.Row
	State *schema.State // as of Decoded
	// The last version that has been decoded, that has passed the fence, and that Next has given whole.
	Decoded, Fenced, Delivered uint64
	// The processes of Postgres that send the stream, and that commit the fence.
	Sender  uint32
	Fencers []uint32
	Failed  bool
}

// Status is cheap.
func (t *Tail) Status() Status {
	return Status{
		Epoch: t.epoch, State: t.progress.state.Load(),
		Decoded: t.progress.decoded.Load(), Fenced: t.guard.fence.passage().version, Delivered: t.delivered.Load(),
		Sender: t.stream.PID, Fencers: t.guard.fence.lanes.pids(), Failed: t.running.Err() != nil,
	}
}

// Tail takes the slot, or returns pg.ErrSlotBusy at once. If the last epoch cannot go on it mints one, which waits for
// the transactions then open in Postgres. The context bounds only this call.
func (s *Source) Tail(ctx context.Context, options Options) (*Tail, error) {
	conn, err := epochs.LockSlot(ctx, s.db)
	if errors.Is(err, pg.ErrSlotBusy) {
		s.keepBackendsAside(ctx)
	}
	if err != nil {
		return nil, err
	}
	defer pg.UnlockAll(conn)
	if err := seal.CheckInstalled(ctx, conn); err != nil {
		return nil, errors.Join(err, dropLeftPublication(ctx, conn, s.publication.Load()))
	}
	if err := s.keepBackends(ctx, conn); err != nil {
		return nil, err
	}
	if err := pg.CheckStandbyNames(ctx, conn); err != nil { // before a commit that could wait for a tailer
		return nil, err
	}
	if doubts, err := epochs.DoubtPrimary(ctx, s.db, conn); err != nil {
		return nil, err
	} else if len(doubts) > 0 {
		return nil, errors.New(doubts[0].String())
	}
	phases.End(ctx, "checks")
	t := &Tail{source: s, db: s.db, options: options}
	if t.epoch, err = (&slotClaim{s.db, conn, options}).epoch(ctx); err != nil {
		return nil, err
	}
	phases.End(ctx, "epoch")
	s.publication.Store(t.epoch.Publication)
	if err := t.takeSlot(ctx, conn); err != nil {
		return nil, err
	}
	phases.End(ctx, "stream")
	return t.begin(ctx), nil
}

func queuedBytes() int64 { return int64(mapped.Fit(maxQueuedBytes)) }

func (t *Tail) begin(ctx context.Context) *Tail {
	t.queue, t.done = make(chan row.Transaction, maxQueued), make(chan struct{})
	t.room = semaphore.NewWeighted(queuedBytes())
	t.confirmed.Store(t.start)
	if t.source.furthest.Load() > t.epoch.WALEnd { // it is of a history that Postgres has lost
		t.source.furthest.Store(0)
	}
	t.running, t.fail = context.WithCancelCause(context.WithoutCancel(ctx))
	go t.run()
	return t
}

func (t *Tail) takeSlot(ctx context.Context, conn *pgx.Conn) error {
	s, err := epochs.ReadSlot(ctx, conn, pg.SlotNameSQL)
	if err != nil {
		return err
	}
	text, err := t.source.streamsText(ctx, conn)
	if err == nil {
		t.memory, err = ReadDecodingMemory(ctx, conn)
	}
	if err != nil {
		return err
	}
	err = epochs.KeepingLock(ctx, conn, func() (err error) {
		if t.guard, err = openGuard(ctx, t.db, t.epoch, t.second); err != nil {
			return err
		}
		if t.stream, err = t.openStream(ctx, s.Name, text); err != nil {
			t.guard.close()
		}
		return err
	})
	if err != nil {
		return err
	}
	nameSQL := pg.SlotNameSQL
	if t.second {
		nameSQL = pg.SecondNameSQL
	}
	// That each connection sees our stream as the owner also shows that all of them reached one server.
	for _, conn := range append([]*pgx.Conn{conn}, t.guard.conns...) {
		if s, err = epochs.ReadSlot(ctx, conn, nameSQL); err == nil && s.Owner != t.stream.PID {
			err = t.whyNotOwner(ctx)
		}
		if err != nil {
			t.abandon()
			return err
		}
	}
	start, err := pglogrepl.ParseLSN(s.Confirmed)
	t.start = uint64(start)
	if err == nil {
		err = t.recallState(ctx, conn)
	}
	if err == nil {
		err = t.recallLastChange(ctx, conn)
	}
	if err != nil {
		t.abandon()
	}
	return err
}

func (t *Tail) recallLastChange(ctx context.Context, conn *pgx.Conn) error {
	last, f := t.options.Delivered, t.guard.fence
	if last.Epoch != t.epoch.ID || last.Version < t.start || last.Version > t.epoch.WALEnd {
		return nil
	}
	var has bool
	err := conn.QueryRow(ctx, "select levada.has($1, $2) or levada.has_changes($1)", last.Line, last.Version).Scan(&has)
	f.quiet.goOn(last, has, f.generation, t.epoch.NowTimeline)
	return err
}

// whyNotOwner ends a stream that Postgres does not list as the slot's owner. It may have failed as soon as it began.
func (t *Tail) whyNotOwner(ctx context.Context) error {
	t.stream.Release()
	for {
		if _, err := t.stream.Next(); pg.SQLState(err) != "" {
			return t.streamFailed(ctx, err)
		} else if err != nil {
			return pg.ErrSlotBusy
		}
	}
}

// abandon undoes takeSlot.
func (t *Tail) abandon() {
	t.guard.close()
	_ = t.stream.Socket.Close()
}

// run owns the Tail's goroutines. The first to fail stops the others.
func (t *Tail) run() {
	defer close(t.done)
	var group sync.WaitGroup
	watch := t.watchForSilence()
	group.Go(func() { t.fail(watch()) })
	group.Go(func() { t.fail(t.guard.fence.run(t.running)) })
	if !t.second {
		group.Go(func() { t.fail(t.newReconciler().run()) })
		group.Go(func() { t.fail(t.dropLeftSlots()) })
	}
	reader := t.newReader()
	if t.epoch.Polled {
		reader.poller = &ddlPoller{db: t.db, conn: t.guard.reader, standbys: t.guard.standbys.Load, gathered: make(chan *segment, 1)}
		group.Go(func() { t.fail(reader.poller.gather(t.running, t.receive)) })
	}
	also := t.recordConfirmed
	if t.second { // which is the likeliest to get the slot after a restore
		also = func(ctx context.Context, _ *pgx.Conn) error { t.source.keepBackendsAside(ctx); return nil }
	}
	group.Go(func() { t.fail(t.guard.watch(t.running, also, &t.spills)) })
	group.Go(func() { t.fail(t.guard.watchAddress(t.running)) })
	group.Go(func() {
		t.fail(t.report())
		t.stream.Release()
	})
	t.fail(reader.run())
	group.Wait()
	t.stream.Close()
	t.guard.close()
	close(t.queue)
}

func (t *Tail) report() error {
	send := func() error {
		if t.second {
			return t.stream.SendStatus(t.confirmed.Load())
		}
		return t.stream.SendStatus(max(t.start, t.recorded.Load()))
	}
	err := pg.Repeat(t.running, epochs.StatusInterval, send)
	if !t.second && errors.Is(context.Cause(t.running), errClosed) {
		t.recordLast()
	}
	return cmp.Or(err, send())
}

// recordConfirmed notes in Postgres how far the slot is about to be confirmed, for whyLost.
func (t *Tail) recordConfirmed(ctx context.Context, conn *pgx.Conn) error {
	confirmed := t.confirmed.Load()
	if confirmed <= max(t.start, t.recorded.Load()) {
		return nil
	}
	_, err := conn.Exec(ctx, "select setval('levada.confirmed', greatest(last_value, $1)) from levada.confirmed", confirmed)
	if err == nil {
		t.recorded.Store(confirmed)
	}
	return err
}

// recordLast only spares the next Tail some repeats, so it may fail.
func (t *Tail) recordLast() {
	ctx, cancel := context.WithTimeout(context.Background(), pg.CloseTimeout)
	defer cancel()
	if conn, err := t.db.Connect(ctx, "control", pg.Settings{"synchronous_commit": "local"}); err == nil {
		defer pg.HangUp(conn)
		_ = t.recordConfirmed(ctx, conn)
	}
}

func (t *Tail) receive() ([]byte, error) {
	t.stream.Pause = t.pause()
	message, err := t.stream.Next()
	if err != nil {
		return nil, t.streamFailed(t.running, err)
	}
	if _, position, ok := stream.ReadBegin(message); ok {
		t.ending = position
	}
	if message[0] == 'C' && t.ending > t.source.furthest.Load() { // a commit has passed that no stream got through before
		t.source.furthest.Store(t.ending)
		t.source.silences.Store(0)
	}
	return message, nil
}

func weight(ops []row.Op) (bytes int64) {
	for i := range ops {
		bytes += int64(unsafe.Sizeof(ops[i])) + int64(len(ops[i].Key)+len(ops[i].Row))
	}
	return min(bytes, queuedBytes())
}

// Epoch returns the epoch of every commit that the Tail gives, with the schema at Start.
func (t *Tail) Epoch() row.Epoch { return t.epoch.Epoch }

// History names the lifetime of the Postgres server that this Tail reads. All commits that any Tail gives under one such name
// are in one history.
func (t *Tail) History() uint64 { return t.epoch.History }

// Start returns a position such that the Tail gives every version after it. It is the version last confirmed, or for
// a new slot a position that is no commit and is not after any later Copy's.
func (t *Tail) Start() uint64 { return t.start }

// Next returns the next commit, or the next piece of a large one, for the caller to keep. A heartbeat has no ops.
//
// A piece with More comes as soon as it is decoded, and has not passed the fence. Nobody may be shown its rows before the last
// piece has come, which may be never: any error but the context's is final, and the slot has then been let go.
func (t *Tail) Next(ctx context.Context) (row.Transaction, error) {
	if t.head == nil {
		select {
		case tx, ok := <-t.queue:
			if !ok {
				return tx, context.Cause(t.running)
			}
			t.head = &tx
		case <-ctx.Done():
			return row.Transaction{}, ctx.Err()
		}
	}
	tx := *t.head
	if !tx.More {
		var err error
		if tx.Line, err = t.awaitFence(ctx, tx.Version); err != nil {
			return row.Transaction{}, err
		}
		t.delivered.Store(tx.Version)
	}
	t.head = nil
	t.room.Release(weight(tx.Ops))
	return tx, nil
}

// awaitFence returns a line whose fence has reached a version.
func (t *Tail) awaitFence(ctx context.Context, version uint64) (line string, _ error) {
	passed := t.guard.fence.passage()
	for ; passed.version < version; passed = t.guard.fence.passage() {
		select {
		case <-passed.next:
		case <-t.done:
			if t.guard.fence.passage().version < version {
				return "", context.Cause(t.running)
			}
		case <-ctx.Done():
			return "", ctx.Err()
		}
	}
	return passed.line, nil
}

// Buffered reports whether Next would return a transaction at once.
func (t *Tail) Buffered() bool {
	if t.head == nil && len(t.queue) > 0 {
		t.head = new(<-t.queue)
	}
	return t.head != nil && (t.head.More || t.head.Version <= t.guard.fence.passage().version)
}

// Pace says that the caller has no use for commits more often than this. They then gather before their fence, which
// spares Postgres the fences in between, and each commit a second wait.
func (t *Tail) Pace(gap time.Duration) {
	t.paced.Store(int64(gap))
	t.guard.fence.lanes.paced.Store(int64(gap))
}

// Confirm lets Postgres forget the commits up to a version. It is cheap. It ignores a version that Next has not yet
// given whole, and one before the last confirmed.
func (t *Tail) Confirm(version uint64) {
	for last := t.confirmed.Load(); last < version && version <= t.delivered.Load(); last = t.confirmed.Load() {
		t.confirmed.CompareAndSwap(last, version)
	}
}

var errClosed = errors.New("the tail is closed")

// Close sends the last confirmation and lets go of the slot.
func (t *Tail) Close() {
	t.fail(errClosed)
	<-t.done
}

func (t *Tail) enqueue(tx row.Transaction) error {
	if err := t.room.Acquire(t.running, weight(tx.Ops)); err != nil {
		return err
	}
	select {
	case t.queue <- tx:
		return nil
	case <-t.running.Done():
		return t.running.Err()
	}
}
