package write

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"math"
	"strconv"
	"sync"
	"time"

	"github.com/levada-sync/levada/internal/pg"
	"github.com/levada-sync/levada/internal/pg/seal"
	"github.com/levada-sync/levada/protocol"
)

// Postgres can lose commits whenever its history changes, in a crash, a failover or a restore. Three rules keep that from
// repeating or stranding a write:
//
//   - A node writes only in the history that its copy follows. If delivered commits were lost, it gets there only with
//     a new copy, and has then closed its sockets and dropped their writes. A mutator's ticket names that history.
//     A dump is restored without a restart, so the same holds for the ledger. That also keeps writes out of a restore
//     that is under way, and the ids of one installation out of the next.
//   - A write that was committed and lost before it was delivered is asked of its client again.
//   - A client whose settled writes were lost goes on under a new id only once the old id is retired.

var (
	errOtherHistory = errors.New("the database has restarted or been replaced, and this node has yet to follow it")
	errStale        = errors.New("levada apply or a restore has changed the tables or rules, and this node has yet to hear how")
)

// historyGuard keeps writes to the history and the ledger that the node follows. Any goroutine may use it.
type historyGuard struct {
	pool      *pool
	ledgerOID func() uint32                    // as Config.Ledger
	reached   func() (history, version uint64) // as Config.Reached
	finished  finishedWrites
}

func (h *historyGuard) ledger() uint32 {
	if h.ledgerOID == nil {
		return 0
	}
	return h.ledgerOID()
}

// expectLedger fails unless the ledger is the one that the node follows, and the seal lets writes in. A connection can outlive a ledger.
func (h *historyGuard) expectLedger() statement { return h.expectLedgerAnd("levada.expect_seal()") }

// expectUnbroken is expectLedger for what a hello may need, since clients connect during a pause.
func (h *historyGuard) expectUnbroken() statement {
	return h.expectLedgerAnd("levada.expect_unbroken()")
}

func (h *historyGuard) expectLedgerAnd(check string) statement {
	return statement{
		sql: "SELECT levada.expect_first(CASE WHEN $1::bigint IN (0, " + seal.LedgerSQL + ") THEN 'ok' ELSE '" + verdictStale + "' END) " +
			"FROM " + check,
		args: [][]byte{strconv.AppendUint(nil, uint64(h.ledger()), 10)},
	}
}

// goneTables lists the tables that clients write, and that were dropped or replaced.
type goneTables string

func (g goneTables) Error() string {
	return "these synced tables were dropped or replaced, so the write waits; levada status says what to run: " + string(g)
}

// unlessHalfRestored turns a rejection into a retry if a restore may have caused it. That is so while a synced table has no
// key. While one is gone, it is so unless the app has judged the write, and that table was gone before the attempt began.
func (w *Writer) unlessHalfRestored(ctx context.Context, p pending, o outcome) outcome {
	if o.rejection == nil || o.rejection == unclaimed ||
		!o.mayLackTable && o.rejection.Code != protocol.Constraint && o.rejection.Code != protocol.Mutator {
		return o
	}
	r := w.pool.run(ctx, attempt{user: p.user(), statements: []statement{{sql: "SELECT levada.gone_tables()"}}})
	if r.err != nil {
		return outcome{retry: r.err}
	}
	if gone := goneTables(r.verdict); gone != "" && (o.mayLackTable || gone != p.gone) {
		return outcome{retry: gone}
	}
	return outcome{rejection: o.rejection}
}

// check does for a mutator, which runs on the backend's connection, what the pool does for other writes. It spares
// the first attempt, whose client has only just sent it.
func (h *historyGuard) check(ctx context.Context, user string, again bool) error {
	if !again || h.pool.history() == 0 {
		return nil
	}
	return h.pool.run(ctx, attempt{user: user, patient: true, statements: []statement{h.expectLedger()}}).err
}

// awaitLog returns nil once the node has passed every commit made so far, or there is no more need to wait.
func (h *historyGuard) awaitLog(ctx context.Context, user string, needless func() bool) error {
	if h.reached == nil {
		return nil
	}
	r := h.pool.run(ctx, attempt{user: user, statements: []statement{{
		sql: "SELECT " + pg.HistorySQL + " || ' ' || (pg_current_wal_insert_lsn() - '0/0') FROM " + pg.HeartbeatSQL,
	}}})
	var history, now uint64
	_, err := fmt.Sscan(r.verdict, &history, &now)
	if err = cmp.Or(r.err, err); err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, attemptTimeout)
	defer cancel()
	// After a failover or a restore, the node's version may be a lost one that is beyond all that Postgres now has.
	passed := func() bool {
		from, version := h.reached()
		return from == history && version > now
	}
	for !passed() && !needless() {
		if follows := h.pool.history(); follows != 0 && follows != history {
			return errOtherHistory
		}
		select {
		case <-time.After(firstRetry):
		case <-ctx.Done():
			return errors.New("the node is behind, and may have missed a migration")
		}
	}
	return nil
}

// Retire ends a client's id, if the ledger lacks the write that the client has seen settled. It returns what to tell the
// client, which is LedgerBehind only once no write can be applied under that id any more, not even after a failover.
func (w *Writer) Retire(ctx context.Context, s Socket, settled uint64) *protocol.Error {
	t := w.ticket(s, 0, min(settled, math.MaxInt64))
	r := w.pool.run(ctx, attempt{user: s.User, statements: []statement{w.history.expectUnbroken(), {
		sql: "SELECT levada.retire($1, $2, $3, $4, $5)",
		args: [][]byte{
			[]byte(t.Client), strconv.AppendUint(nil, t.Settled, 10), strconv.AppendInt(nil, t.Issued.Unix(), 10),
			[]byte(t.Owner), strconv.AppendInt(nil, int64(t.MostRows), 10),
		},
	}}})
	var lostFrom uint64
	if r.err == nil && r.verdict == string(protocol.LedgerBehind) {
		if r.err = w.history.awaitLog(ctx, s.User, func() bool { return false }); r.err == nil {
			lostFrom, r.err = w.history.nextID(ctx, s)
		}
	}
	switch {
	case r.err != nil:
		return protocol.Errorf(protocol.Unavailable, "this node cannot confirm that the database was restored")
	case r.verdict == verdictOK:
		return protocol.Errorf(protocol.Behind, "this node has yet to hear of writes that the database has")
	}
	refusal := t.Refusal(r.verdict)
	refusal.LostFrom = lostFrom
	return refusal
}

// nextID returns the id of a client's first write that the ledger lacks.
func (h *historyGuard) nextID(ctx context.Context, s Socket) (uint64, error) {
	r := h.pool.run(ctx, attempt{user: s.User, statements: []statement{h.expectUnbroken(), {
		sql:  "SELECT coalesce((SELECT last FROM levada.ledger WHERE client = $1), 0) + 1",
		args: [][]byte{[]byte(s.Client)},
	}}})
	if r.err != nil {
		return 0, r.err
	}
	return strconv.ParseUint(r.verdict, 10, 64)
}

// finishedWrite is the last write of a socket that Postgres was found to have.
type finishedWrite struct {
	id      uint64
	history uint64 // the node's when the write began
}

// finishedWrites has one for each open queue that has finished any. Any goroutine may use it.
type finishedWrites struct {
	mu   sync.Mutex
	last map[*Queue]finishedWrite
}

func (f *finishedWrites) note(q *Queue, write finishedWrite) {
	f.mu.Lock()
	defer f.mu.Unlock()
	if f.last == nil {
		f.last = map[*Queue]finishedWrite{}
	}
	f.last[q] = write
}

func (f *finishedWrites) forget(q *Queue) {
	f.mu.Lock()
	defer f.mu.Unlock()
	delete(f.last, q)
}

// outside returns those that were begun in another history.
func (f *finishedWrites) outside(history uint64) (queues []*Queue, writes []finishedWrite) {
	f.mu.Lock()
	defer f.mu.Unlock()
	for q, write := range f.last {
		if write.history != history {
			queues, writes = append(queues, q), append(writes, write)
		}
	}
	return queues, writes
}

// doubts reports whether a queue's last finished write has that id, and is not known to be in this history.
func (f *finishedWrites) doubts(q *Queue, id, history uint64) bool {
	f.mu.Lock()
	defer f.mu.Unlock()
	write, ok := f.last[q]
	return ok && write.id == id && write.history != history
}

func stranded() *protocol.Error {
	return protocol.Errorf(protocol.Unavailable, "the database has lost a write that was under way: send it again")
}

// confirm notes that a write is in this history too.
func (f *finishedWrites) confirm(q *Queue, write finishedWrite, history uint64) {
	f.mu.Lock()
	defer f.mu.Unlock()
	if f.last[q] == write {
		f.last[q] = finishedWrite{write.id, history}
	}
}

func (h *historyGuard) watch(ctx context.Context) {
	for ticks := time.Tick(probeGap); ; {
		select {
		case <-ctx.Done():
			return
		case <-ticks:
			h.closeStranded(ctx)
		}
	}
}

// closeStranded closes each socket whose last write is not in the history that the node now follows. Its client would wait
// for that write for ever, and sends it again only on a new socket. After a failure, the next call finds the same writes.
func (h *historyGuard) closeStranded(ctx context.Context) {
	history := h.pool.history()
	queues, writes := h.finished.outside(history)
	if len(queues) == 0 {
		return
	}
	clients := make([]string, len(queues))
	for i, q := range queues {
		clients[i] = q.socket.Client
	}
	list, _ := json.Marshal(clients) // cannot fail
	r := h.pool.run(ctx, attempt{patient: true, statements: []statement{{
		sql: `SELECT json_agg(coalesce(last, 0) ORDER BY place)
			FROM json_array_elements_text($1) WITH ORDINALITY c(client, place) LEFT JOIN levada.ledger USING (client)`,
		args: [][]byte{list},
	}}})
	var reached []uint64
	if r.err != nil || json.Unmarshal([]byte(r.verdict), &reached) != nil {
		return
	}
	for i, q := range queues {
		if reached[i] >= writes[i].id {
			h.finished.confirm(q, writes[i], history)
		} else if q.close() {
			q.socket.Fail(stranded())
		}
	}
}
