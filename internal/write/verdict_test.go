package write

import (
	"encoding/json"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/jackc/pgx/v5"

	"github.com/levada-sync/levada/internal/write/mutator"
	"github.com/levada-sync/levada/internal/write/sqlgen"
	"github.com/levada-sync/levada/protocol"
)

func addEvent(id uint64) *protocol.Write {
	return &protocol.Write{ID: id, Mutator: "add", Args: json.RawMessage(`"INSERT INTO event DEFAULT VALUES"`)}
}

// fillLedger leaves a client with one write, whose result takes all the room.
func (f *fixture) fillLedger(w *Writer, client string) {
	f.settle(w, client, time.Now(), addEvent(1))
	f.exec(`UPDATE levada.ledger SET rejected = '[{"id": 1, "code": "saved", "message": "` + strings.Repeat("x", 70<<10) + `"}]'`)
}

func TestAWriteWaitsOnItsSocketForRoomInTheLedger(t *testing.T) {
	f := newFixture(t)
	w := f.backendOf(Config{ackPatience: time.Hour}, http.StatusServiceUnavailable, nil)
	f.fillLedger(w, "c")
	q, _ := f.open(w, "c")
	q.Submit(addEvent(2), personOne)
	f.until("the write waits", func() bool {
		q.mu.Lock()
		defer q.mu.Unlock()
		return q.acked != nil
	})
	q.Acknowledge(1)
	f.untilLast("c", "2")
	f.want("SELECT count(*) FROM event", "2")
}

func TestAClientThatAcknowledgesNothingLosesItsSocket(t *testing.T) {
	f := newFixture(t)
	w := f.backendOf(Config{ackPatience: time.Millisecond}, http.StatusServiceUnavailable, nil)
	f.fillLedger(w, "c")
	q, failed := f.open(w, "c")
	q.Submit(addEvent(2), personOne)
	if got := <-failed; got.Code != protocol.WriteGap {
		t.Error(got)
	}
}

func TestAClaimThatFailedBeforeAnAcknowledgementRejectsNothing(t *testing.T) {
	f := newFixture(t)
	w := f.backendOf(Config{}, http.StatusServiceUnavailable, nil)
	f.fillLedger(w, "c")
	q, _ := f.open(w, "c")
	q.Acknowledge(1)
	p := pending{write: addEvent(2), claims: personOne, schema: ruled, queue: q}
	p.answer = &keptAnswer{mutator.Answer{Outcome: "done"}, w.renew(ticket{}, p.write, nil)}
	if refusal := q.settle(t.Context(), p); refusal != nil || len(f.rejections("c")) > 0 {
		t.Errorf("got %v and %v", refusal, f.rejections("c"))
	}
	f.want("SELECT count(*) FROM event", "2")
}

func TestAClaimThatWasDeclinedForAPassingReasonIsMadeAgain(t *testing.T) {
	f := newFixture(t)
	var requests atomic.Int64
	w := f.backendOf(Config{}, http.StatusServiceUnavailable, func(w http.ResponseWriter, r mutator.Request) bool {
		return requests.Add(1) != 2 && json.NewEncoder(w).Encode(mutator.Answer{Outcome: "done", Declined: true}) == nil
	})
	for id, want := range []protocol.Code{"", "", protocol.WriteGap} { // the second is a repeat
		if got := f.settle(w, "c", time.Now(), addEvent(uint64(max(1, 3*id-3)))); got != want {
			t.Errorf("write %d gave %q", id, got)
		}
	}
	f.want("SELECT count(*) FROM event", "1")
}

func TestATimeoutOfAnIdleTransactionIsNotTheWritesFaultWhateverTheBackendSays(t *testing.T) {
	f := newFixture(t)
	var requests, stepwise atomic.Int64
	var w *Writer
	w = f.backendOf(hasty, http.StatusServiceUnavailable, func(response http.ResponseWriter, r mutator.Request) bool {
		if r.Mutator == mutator.Probe || requests.Add(1) > mostOwnFailures+1 {
			return false
		} else if r.Guard.Stepwise {
			stepwise.Add(1)
		}
		conn, err := pgx.Connect(t.Context(), f.url)
		if err != nil {
			panic(http.ErrAbortHandler)
		}
		_, _ = conn.Exec(t.Context(), "BEGIN; SELECT levada.claim('"+r.Ticket+"')")
		for !seenIdle(w.backend.watchdog) && t.Context().Err() == nil {
			time.Sleep(closeGap)
		}
		_, _ = conn.Exec(t.Context(), "ROLLBACK")
		_ = conn.Close(t.Context())
		response.Header().Set("Levada-Time-In", "postgres")
		response.WriteHeader(http.StatusGatewayTimeout)
		return true
	})
	f.settle(w, "c", time.Now(), addEvent(1))
	f.want("SELECT count(*) FROM event", "1")
	if stepwise.Load() != mostOwnFailures {
		t.Errorf("after a timeout, a refusal must need only one run: %d requests said so", stepwise.Load())
	}
}

func seenIdle(d *watchdog) bool {
	d.mu.Lock()
	defer d.mu.Unlock()
	for r := range d.requests {
		if r.seen.idle > r.seen.busy {
			return true
		}
	}
	return false
}

func TestAMutatorWithATableThatPostgresCannotNameIsRejectedAtOnce(t *testing.T) {
	f := newFixture(t)
	w := f.backendOf(Config{}, http.StatusServiceUnavailable, nil)
	guessing, listing := addEvent(1), addEvent(2)
	guessing.Guessed, listing.Block, listing.Tables = json.RawMessage(`[["no\u0000pe", "it"]]`), 1, []string{"no\x00pe"}
	for i, write := range []*protocol.Write{guessing, listing} {
		f.settle(w, "c", time.Now(), write)
		if got := f.rejections("c"); len(got) != i+1 || got[i].Code != protocol.BadWrite {
			t.Errorf("write %d gave %v", write.ID, got)
		}
	}
}

func TestAUsersMutatorsWaitOnceTheirRowsAreOverItsQuota(t *testing.T) {
	f := newFixture(t)
	w := f.backendOf(Config{}, http.StatusServiceUnavailable, func(w http.ResponseWriter, _ mutator.Request) bool {
		return json.NewEncoder(w).Encode(mutator.Answer{Outcome: "done", Committed: 1, Written: sqlgen.MaxWrittenBytes}) == nil
	})
	q, _ := f.open(w, "c")
	for id := range uint64(40) {
		q.Submit(addEvent(id+1), personOne)
	}
	f.until("a write waits, or all are settled", func() bool { return w.paced.Load() > 0 || f.value("SELECT last FROM levada.ledger") == "40" })
	if w.paced.Load() == 0 {
		t.Error("no write had to wait")
	}
}
