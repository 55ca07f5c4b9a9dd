package write

import (
	"context"
	"errors"
	"fmt"
	"net"
	"net/http"
	"strconv"
	"sync/atomic"
	"testing"
	"time"

	"github.com/levada-sync/levada/internal/dev/localpg/pgtest"
	"github.com/levada-sync/levada/internal/pg"
	"github.com/levada-sync/levada/internal/pg/seal"
	"github.com/levada-sync/levada/internal/write/ledger"
	"github.com/levada-sync/levada/internal/write/mutator"
	"github.com/levada-sync/levada/protocol"
)

func TestARetiredIDTakesNoMoreWrites(t *testing.T) {
	f := newFixture(t)
	w := f.node(Config{})
	retire := func(client string, settled uint64, want protocol.Code) {
		t.Helper()
		if got := w.Retire(t.Context(), Socket{Client: client, User: "1", Issued: time.Now()}, settled); got.Code != want {
			t.Errorf("%s, which has seen %d settled, is told %v", client, settled, got)
		}
	}
	f.settle(w, "c", time.Now(), event(1))
	retire("c", 1, protocol.Behind) // only the node's copy was behind
	f.settle(w, "c", time.Now(), event(2))

	for client, next := range map[string]uint64{"c": 3, "without a row": 1} {
		retire(client, next, protocol.LedgerBehind)
		if code := f.settle(w, client, time.Now(), event(next)); code == "" {
			t.Errorf("a node that still had write %d of %s applied it", next, client)
		}
		retire(client, next, protocol.LedgerBehind) // the client did not hear it the first time
		retire(client, next-1, protocol.ClientExpired)
	}
	f.want("SELECT string_agg(last::text, ' ' ORDER BY client) FROM levada.ledger", "2 0")
}

// followed returns the history of the fixture's Postgres, and a node that follows what the test says.
func (f *fixture) followed() (w *Writer, real uint64, node *atomic.Uint64) {
	if err := pgtest.Connect(f, f.url).QueryRow(f.Context(), "SELECT "+pg.HistorySQL).Scan(&real); err != nil {
		f.Fatal(err)
	}
	node = new(atomic.Uint64)
	node.Store(real)
	return f.node(Config{History: node.Load}), real, node
}

func TestANodeWritesOnlyInTheHistoryThatItFollows(t *testing.T) {
	f := newFixture(t)
	w, real, node := f.followed()
	f.settle(w, "c", time.Now(), event(1))
	node.Store(real + 1)
	if r := w.pool.run(t.Context(), attempt{statements: []statement{{sql: "SELECT 1"}}}); !errors.Is(r.err, errOtherHistory) {
		t.Errorf("got %+v", r)
	}
	node.Store(real)
	f.settle(w, "c", time.Now(), event(2))
	f.want(ledgered, "2 []")
}

func TestOnlyASocketWhoseWriteWasLostIsClosed(t *testing.T) {
	f := newFixture(t)
	w, real, _ := f.followed()
	f.settle(w, "kept", time.Now(), event(1))
	kept, keptFailed := f.open(w, "kept")
	lost, lostFailed := f.open(w, "lost")
	w.history.finished.note(kept, finishedWrite{1, real - 1})
	w.history.finished.note(lost, finishedWrite{1, real - 1})
	w.history.closeStranded(t.Context())
	if got := <-lostFailed; got.Code != protocol.Unavailable || len(keptFailed) > 0 {
		t.Errorf("one socket got %v, and the other %d errors", got, len(keptFailed))
	}
	if queues, _ := w.history.finished.outside(real); len(queues) > 0 {
		t.Error("Postgres would be asked again")
	}
}

func TestAWriteAfterOneThatPostgresLostIsNotBlamedOnItsClient(t *testing.T) {
	f := newFixture(t)
	w, real, _ := f.followed()
	q, failed := f.open(w, "lost")
	w.history.finished.note(q, finishedWrite{1, real - 1})
	q.Submit(event(2), personOne)
	if got := <-failed; got.Code != protocol.Unavailable {
		t.Error(got)
	}
	f.want("SELECT count(*) FROM levada.ledger WHERE last > 0", "0")
}

// The backend's request stands for one from before a restore, whose write may have been rejected in the history that was lost.
func TestAMutatorThatWasHeldAcrossARestartClaimsNothing(t *testing.T) {
	f := newFixture(t)
	now, err := strconv.ParseUint(f.value("SELECT "+pg.HistorySQL), 10, 64)
	if err != nil {
		t.Fatal(err)
	}
	var history atomic.Uint64
	history.Store(now - 1)
	var requests atomic.Int64
	var held atomic.Value
	w := f.backendOf(Config{History: history.Load}, 503, func(_ http.ResponseWriter, r mutator.Request) bool {
		history.Store(now) // the node follows while the backend holds the request
		requests.Add(1)
		held.CompareAndSwap(nil, r.Ticket)
		return false
	})
	f.settle(w, "c", time.Now(), &protocol.Write{ID: 1, Mutator: "sql"})
	f.want(ledgered, "1 []")
	if requests.Load() < 2 {
		t.Error("the write was saved by a request from another history")
	}
	f.exec("DELETE FROM levada.ledger") // as a restore would
	f.wantClaimToWait(fmt.Sprint(held.Load()))
}

// A dump is restored without a restart, and in place even without the end of any connection.
func TestANodeUsesOnlyTheLedgerThatItFollows(t *testing.T) {
	f := newFixture(t)
	_, history, _ := f.followed()
	followed, _ := strconv.ParseUint(f.value("SELECT "+seal.LedgerSQL), 10, 32)
	w := f.node(Config{History: func() uint64 { return history }, Ledger: func() uint32 { return uint32(followed) }})
	f.settle(w, "c", time.Now(), event(1))
	f.exec(`ALTER TABLE levada.ledger RENAME TO lost; CREATE TABLE levada.ledger (LIKE levada.lost INCLUDING ALL)`)

	first := ticket{Client: "d", Issued: time.Now(), ID: 1, History: history, Ledger: w.history.ledger()}
	if o := w.reject(t.Context(), first, ledger.ErrRestored, attempt{}); o.ledger != verdictStale {
		t.Errorf("an id was used: %+v", o)
	}
	f.wantClaimToWait(first.String())
	if got := w.Retire(t.Context(), Socket{Client: "c", Issued: time.Now()}, 1); got.Code != protocol.Unavailable {
		t.Errorf("a client that has lost writes is told %v", got)
	}
	if got := w.Keeper.Admit(t.Context(), "c", time.Now().Add(-ledger.LongestRetention)); got.Code != protocol.Unavailable {
		t.Errorf("an old client is told %v", got)
	}
	f.want("SELECT count(*) FROM levada.ledger", "0")
}

func TestWritesThatWaitForAnotherHistoryOpenFewConnections(t *testing.T) {
	f := newFixture(t)
	var node atomic.Uint64
	var dials atomic.Int64
	node.Store(1)
	w := f.node(Config{History: node.Load})
	dial := w.pool.config.DialFunc
	w.pool.config.DialFunc = func(ctx context.Context, network, address string) (net.Conn, error) {
		dials.Add(1)
		return dial(ctx, network, address)
	}
	began := time.Now()
	for range 200 {
		if r := w.pool.run(t.Context(), attempt{statements: []statement{{sql: "SELECT 1"}}}); !errors.Is(r.err, errOtherHistory) {
			t.Fatalf("got %+v", r)
		}
	}
	strayed := dials.Load()
	if took := time.Since(began); strayed > 1+took.Milliseconds()/2000 {
		t.Errorf("%d connections were opened in %v", strayed, took)
	}
	present, _ := strconv.ParseUint(f.value("SELECT "+pg.HistorySQL), 10, 64)
	node.Store(present)
	if r := w.pool.run(t.Context(), attempt{statements: []statement{{sql: "SELECT 1"}}}); r.err != nil || dials.Load() != strayed {
		t.Errorf("once the node had followed, it got %v, after %d more logins", r.err, dials.Load()-strayed)
	}
}

func (f *fixture) wantClaimToWait(ticket string) {
	f.exec(fmt.Sprintf(`DO $$ BEGIN RAISE 'the claim returned %%', levada.claim('%s');
		EXCEPTION WHEN cannot_connect_now THEN NULL; END $$`, ticket))
}
