package write

import (
	"context"
	"net/http"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/jackc/pgx/v5"

	"github.com/levada-sync/levada/internal/write/mutator"
	"github.com/levada-sync/levada/protocol"
)

func (f *fixture) wantItToWait(w *Writer) {
	f.Helper()
	if f.untilItHasFailedOften(w); w.givenUp.Load() > 0 {
		f.Fatal("the write was given up for a fault that would have passed")
	}
}

func TestAShortWaitForARowCostsNoWrite(t *testing.T) {
	f := newFixture(t, "CREATE TABLE hot AS SELECT 0 AS n")
	commit := f.begin("SELECT FROM hot FOR UPDATE")
	w := f.backendOf(hasty, http.StatusInternalServerError, nil)
	f.submitSQL(w, "c", "SET LOCAL lock_timeout = 50; UPDATE hot SET n = 1")
	f.wantItToWait(w)
	commit()
	f.wantBothSaved("c")
}

func TestAMutatorThatHangsOnADeadServiceIsNotGivenUp(t *testing.T) {
	f := newFixture(t)
	var mended atomic.Bool
	w := f.backendOf(hasty, 0, func(w http.ResponseWriter, r mutator.Request) bool {
		if mended.Load() || r.ID == 0 {
			return false
		}
		w.WriteHeader(http.StatusGatewayTimeout) // as a backend does whose mutator has run out of time
		return true
	})
	f.submitSQL(w, "c", "SELECT")
	f.wantItToWait(w)
	mended.Store(true)
	f.wantBothSaved("c")
}

func TestARowThatIsLockedCostsNoWriteThatWillNotWaitForIt(t *testing.T) {
	f := newFixture(t, "CREATE TABLE hot AS SELECT 0 AS n")
	commit := f.begin("UPDATE hot SET n = 1")
	w := f.backendOf(hasty, http.StatusInternalServerError, nil)
	f.submitSQL(w, "c", "SELECT FROM hot FOR UPDATE NOWAIT")
	f.wantItToWait(w)
	f.until("the reason is known", func() bool { return strings.Contains(w.Trouble().LastError, "rows of the table hot") })
	f.submitSQL(w, "d", "SELECT 1/0")
	commit()
	f.wantBothSaved("c")
	f.wantGivenUp("d", "the backend failed on it")
}

// The holder has locked no row, so only a look during the wait can tell. The same goes for a row whose holders keep changing.
func TestAWaitThatIsTooShortForTheUsualLooksIsSeen(t *testing.T) {
	f := newFixture(t)
	commit := f.begin("SELECT pg_advisory_xact_lock(7)")
	w := f.backendOf(Config{}, http.StatusInternalServerError, nil)
	f.submitSQL(w, "c", "SET LOCAL lock_timeout = 100; SELECT pg_advisory_xact_lock(7)")
	f.until("the wait is seen", func() bool { return strings.Contains(w.Trouble().LastError, "a short wait for a lock") })
	commit()
	f.wantBothSaved("c")
}

func TestAMutatorThatIdlesInItsTransactionForItsFullTimeIsNotGivenUp(t *testing.T) {
	f := newFixture(t)
	var mended atomic.Bool
	w := f.backendOf(hasty, 0, func(w http.ResponseWriter, r mutator.Request) bool {
		if mended.Load() || r.ID == 0 {
			return false
		}
		conn, err := pgx.Connect(f.Context(), f.url)
		if err == nil {
			_, _ = conn.Exec(f.Context(), "BEGIN; SELECT levada.claim('"+r.Ticket+"')")
			time.Sleep(4 * probeGap) // the call to the service
			_, _ = conn.Exec(f.Context(), "ROLLBACK")
			conn.Close(context.Background())
		}
		w.WriteHeader(http.StatusGatewayTimeout)
		return true
	})
	w.pool.watchdog.longWork = probeGap / 2
	f.submitSQL(w, "c", "SELECT")
	f.until("it has failed often", func() bool { return w.retried.Load() > mostOwnFailures || w.givenUp.Load() > 0 })
	mended.Store(true)
	f.wantBothSaved("c")
}

func TestMutatorsThatHangLeaveTheBackendToOthers(t *testing.T) {
	f := newFixture(t)
	down, mend := context.WithCancel(t.Context())
	const clients = 2 * writesForUser
	var tried sync.Map
	var hanging atomic.Int64
	w := f.backendOf(hasty, 0, func(w http.ResponseWriter, r mutator.Request) bool {
		if down.Err() != nil || r.Client == "other" {
			return false
		}
		if _, again := tried.LoadOrStore(r.Client, true); again {
			hanging.Add(1)
			<-down.Done()
		}
		w.WriteHeader(http.StatusGatewayTimeout)
		return true
	})
	defer mend()
	for i := range clients {
		f.submitSQL(w, strconv.Itoa(i), "SELECT")
	}
	f.until("all have hung", func() bool { return w.retried.Load() >= clients && hanging.Load() >= hangingRequests })
	f.settle(w, "other", time.Now(), &protocol.Write{ID: 1, Mutator: "sql"})
	if places := len(w.backend.patient); places > hangingRequests {
		t.Errorf("%d writes that hang are in the backend", places)
	}
	mend()
	for i := range clients {
		f.wantBothSaved(strconv.Itoa(i))
	}
}

// At every failure, some transaction has kept rows locked since the one before, as a pool of workers does.
func TestAMutatorThatAlwaysCrashesIsGivenUpBesideLongTransactions(t *testing.T) {
	f := newFixture(t)
	attempts, turn := context.WithCancel(t.Context())
	defer turn()
	failNow := make(chan struct{})
	w := f.backendOf(hasty, 0, func(w http.ResponseWriter, r mutator.Request) bool {
		if r.ID != 1 {
			return false
		}
		select {
		case <-failNow:
		case <-attempts.Done():
		}
		w.WriteHeader(http.StatusInternalServerError)
		return true
	})
	const work = "INSERT INTO event (n) VALUES (1)"
	older, newer := f.begin(work), f.begin(work)
	f.submitSQL(w, "c", "SELECT")
	for failed := int64(0); w.givenUp.Load() == 0; failed++ {
		if failed == 16 {
			t.Fatal("it is never given up:", w.Trouble().LastError)
		}
		failNow <- struct{}{}
		f.until("it has failed again", func() bool { return w.retried.Load() > failed || w.givenUp.Load() > 0 })
		older()
		older, newer = newer, f.begin(work)
	}
}

func TestOneUsersMutatorsThatHangLeaveTurnsToOthersThatHaveHung(t *testing.T) {
	f := newFixture(t)
	down, mend := context.WithCancel(t.Context())
	defer mend()
	var tried sync.Map
	w := f.backendOf(hasty, 0, func(w http.ResponseWriter, r mutator.Request) bool {
		if _, again := tried.LoadOrStore(r.Client, true); again {
			<-down.Done()
		}
		w.WriteHeader(http.StatusGatewayTimeout)
		return true
	})
	const clients = 3 * writesForUser
	for i := range clients {
		f.submitSQL(w, strconv.Itoa(i), "SELECT")
	}
	line := &w.backend.hanging.users
	f.until("only a few of the user's writes are in the line that all share", func() bool {
		line.mu.Lock()
		defer line.mu.Unlock()
		return line.users["1"].writes == clients && len(line.users["1"].semaphore) == writesForUser
	})
}

// The backend still reaches Postgres, and so passes its probes. Nothing but the status tells a passing fault from a lasting one.
func TestAMutatorThatFailsOnADeadServiceIsGivenUpUnlessItAnswers503(t *testing.T) {
	f := newFixture(t)
	var mended atomic.Bool
	w := f.backendOf(hasty, 0, func(w http.ResponseWriter, r mutator.Request) bool {
		if mended.Load() || r.ID != 1 {
			return false
		}
		status, _ := strconv.Atoi(r.Client)
		w.WriteHeader(status)
		return true
	})
	f.submitSQL(w, "503", "SELECT")
	f.wantItToWait(w)
	f.submitSQL(w, "500", "SELECT")
	f.wantGivenUp("500", "the backend failed on it")
	mended.Store(true)
	f.wantBothSaved("503")
}
