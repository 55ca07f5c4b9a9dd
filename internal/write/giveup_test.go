package write

import (
	"encoding/json"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"
	"time"

	"github.com/jackc/pgx/v5"

	"github.com/levada-sync/levada/internal/write/mutator"
	"github.com/levada-sync/levada/protocol"
)

// bluntBackend follows the contract, but answers 500 to all that goes wrong: to the mutator "crashes", and to every
// request while it cannot reach its database.
type bluntBackend struct {
	*httptest.Server
	lostDatabase atomic.Bool
}

func (f *fixture) bluntBackend() *bluntBackend {
	b := new(bluntBackend)
	b.Server = httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		var request mutator.Request
		_ = json.NewDecoder(r.Body).Decode(&request)
		conn, err := pgx.Connect(r.Context(), f.url)
		if err != nil {
			w.WriteHeader(http.StatusInternalServerError)
			return
		}
		defer conn.Close(f.Context())
		err = pgx.BeginFunc(r.Context(), conn, func(tx pgx.Tx) error {
			if b.lostDatabase.Load() {
				return pgx.ErrTxClosed
			}
			var claimed bool
			err := tx.QueryRow(r.Context(), "SELECT levada.claim($1)", request.Ticket).Scan(&claimed)
			if claimed {
				_, err = tx.Exec(r.Context(), "INSERT INTO event (n) VALUES (1 / ($1 = 'works')::int)", request.Mutator)
			}
			return err
		})
		if err != nil {
			w.WriteHeader(http.StatusInternalServerError)
			return
		}
		_ = json.NewEncoder(w).Encode(mutator.Answer{Outcome: "done"})
	}))
	f.Cleanup(b.Close)
	return b
}

// untilItHasFailedOften returns after more retries than it takes to give a write up, or once one has been given up.
func (f *fixture) untilItHasFailedOften(w *Writer) {
	f.Helper()
	retries := w.retried.Load()
	f.until("it has failed often", func() bool {
		return w.retried.Load() > retries+2*mostOwnFailures || w.givenUp.Load() > 0
	})
}

func TestAMutatorThatAlwaysFailsIsGivenUpOnAnIdleNodeButNotInAnOutage(t *testing.T) {
	f := newFixture(t)
	b := f.bluntBackend()
	w := f.running(Config{MutatorURL: b.URL, giveUpAfter: time.Nanosecond, giveUpAloneAfter: time.Nanosecond})
	b.lostDatabase.Store(true)
	q, _ := f.open(w, "c")
	q.Submit(&protocol.Write{ID: 1, Mutator: "crashes"}, personOne)
	q.Submit(&protocol.Write{ID: 2, Mutator: "works"}, personOne)
	f.untilItHasFailedOften(w)
	if w.givenUp.Load() > 0 {
		t.Fatal("an outage cost a write")
	}
	b.lostDatabase.Store(false)
	f.wantGivenUp("c", "although it was up")
	f.want("SELECT count(*) FROM event", "1")
}

func TestProbesAloneGiveAWriteUpOnlyAfterTheLongerWait(t *testing.T) {
	f := newFixture(t)
	w := f.running(Config{MutatorURL: f.bluntBackend().URL, giveUpAfter: time.Nanosecond})
	q, _ := f.open(w, "c")
	q.Submit(&protocol.Write{ID: 1, Mutator: "crashes"}, personOne)
	f.untilItHasFailedOften(w)
	if w.givenUp.Load() > 0 {
		t.Error("the write was given up at once")
	}
}

func TestOneAnswerToAnotherWriteDoesNotMakeAnOutageTheFaultOfThisOne(t *testing.T) {
	f := newFixture(t)
	b := f.bluntBackend()
	w := f.running(Config{MutatorURL: b.URL, giveUpAfter: time.Nanosecond, giveUpAloneAfter: time.Nanosecond})
	b.lostDatabase.Store(true)
	q, _ := f.open(w, "c")
	q.Submit(&protocol.Write{ID: 1, Mutator: "works"}, personOne)
	f.until("it has failed", func() bool { return w.retried.Load() > 0 })
	w.backend.answered.note(time.Unix(0, 1)) // as for a write that committed just before the outage
	f.untilItHasFailedOften(w)
	b.lostDatabase.Store(false)
	f.untilLast("c", "1")
	f.want("SELECT rejected FROM levada.ledger", "[]")
}
