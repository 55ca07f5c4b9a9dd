package write

import (
	"context"
	"encoding/json"
	"fmt"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/jackc/pgx/v5"

	"github.com/levada-sync/levada/internal/dev/localpg/pgtest"
	"github.com/levada-sync/levada/internal/row"
	"github.com/levada-sync/levada/internal/write/mutator"
	"github.com/levada-sync/levada/protocol"
)

// hasty gives a write up at the third failure of its own.
var hasty = Config{giveUpAfter: time.Nanosecond, giveUpAloneAfter: time.Nanosecond}

// backendOf serves mutators whose arguments are their SQL. It claims first, unless before has answered, and gives the
// status failed to every error.
func (f *fixture) backendOf(config Config, failed int, before func(http.ResponseWriter, mutator.Request) (answered bool)) *Writer {
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		var request mutator.Request
		if json.NewDecoder(r.Body).Decode(&request) != nil || before != nil && before(w, request) {
			return
		}
		conn, err := pgx.Connect(r.Context(), f.url)
		if err == nil {
			defer conn.Close(context.Background())
			err = pgx.BeginFunc(r.Context(), conn, func(tx pgx.Tx) error {
				var claimed bool
				var sql string
				err := tx.QueryRow(r.Context(), "SELECT levada.claim($1)", request.Ticket).Scan(&claimed)
				if claimed && json.Unmarshal(request.Args, &sql) == nil {
					_, err = tx.Exec(r.Context(), sql)
				}
				return err
			})
		}
		if err != nil {
			w.WriteHeader(failed)
			return
		}
		_ = json.NewEncoder(w).Encode(mutator.Answer{Outcome: "done"})
	}))
	f.Cleanup(server.Close)
	config.MutatorURL = server.URL
	return f.running(config)
}

// submitSQL sends a mutator of backendOf, and one after it that does nothing.
func (f *fixture) submitSQL(w *Writer, client, sql string) {
	q, _ := f.open(w, client)
	args, _ := json.Marshal(sql)
	q.Submit(&protocol.Write{ID: 1, Mutator: "sql", Args: args}, personOne)
	q.Submit(&protocol.Write{ID: 2, Mutator: "sql", Args: json.RawMessage(`"SELECT"`)}, personOne)
}

func (f *fixture) wantBothSaved(client string) {
	f.Helper()
	f.untilLast(client, "2")
	f.want("SELECT rejected FROM levada.ledger WHERE client = '"+client+"'", "[]")
}

func TestAMutatorThatFailsForOthersLockWaitsAndTheOperatorIsToldWhy(t *testing.T) {
	t.Parallel()
	for _, status := range []int{http.StatusInternalServerError, http.StatusGatewayTimeout} {
		t.Run(http.StatusText(status), func(t *testing.T) {
			f := newFixture(t)
			commit := f.begin("LOCK event")
			w := f.backendOf(hasty, status, nil)
			f.submitSQL(w, "c", "SET LOCAL lock_timeout = '2s'; INSERT INTO event (n) VALUES (1)")
			f.untilItHasFailedOften(w)
			f.until("the reason is known", func() bool {
				trouble := w.Trouble()
				return w.givenUp.Load() > 0 || strings.Contains(trouble.LastError, "waited for a lock of process") &&
					trouble.Write == `write 1 of user 1, client c (mutator "sql")`
			})
			commit()
			f.wantBothSaved("c")
		})
	}
}

func TestAGatewayThatTimesOutEveryPostCostsNoWrite(t *testing.T) {
	f := newFixture(t)
	var mended atomic.Bool
	w := f.backendOf(hasty, http.StatusInternalServerError, func(w http.ResponseWriter, _ mutator.Request) bool {
		if mended.Load() {
			return false
		}
		w.WriteHeader(http.StatusGatewayTimeout)
		return true
	})
	f.submitSQL(w, "c", "SELECT")
	f.untilItHasFailedOften(w)
	mended.Store(true)
	f.wantBothSaved("c")
}

func TestAnOutageThatLetsSomeWritesThroughCostsNoneOfTheOthers(t *testing.T) {
	f := newFixture(t)
	var mended atomic.Bool
	w := f.backendOf(hasty, http.StatusInternalServerError, func(w http.ResponseWriter, r mutator.Request) bool {
		if mended.Load() || r.Client == "lucky" {
			return false
		}
		w.WriteHeader(http.StatusInternalServerError)
		return true
	})
	f.submitSQL(w, "c", "SELECT")
	for id := uint64(1); w.retried.Load() < 3*mostOwnFailures && w.givenUp.Load() == 0; id++ {
		f.settle(w, "lucky", time.Now(), &protocol.Write{ID: id, Mutator: "sql"})
	}
	mended.Store(true)
	f.wantBothSaved("c")
}

func TestMutatorsThatAllTimeOutWaitLongerThanOneThatDoes(t *testing.T) {
	f := newFixture(t)
	broken, mend := context.WithCancel(t.Context())
	var arrived atomic.Int64
	inStep := make(chan struct{}) // or one might fail three times before the other has begun
	w := f.backendOf(Config{giveUpAfter: time.Nanosecond}, http.StatusGatewayTimeout, func(w http.ResponseWriter, r mutator.Request) bool {
		if broken.Err() != nil || r.ID == 0 {
			return false
		}
		select {
		case inStep <- struct{}{}:
		case <-inStep:
		case <-broken.Done():
		}
		arrived.Add(1)
		w.WriteHeader(http.StatusGatewayTimeout)
		return true
	})
	f.submitSQL(w, "c", "SELECT")
	f.submitSQL(w, "d", "SELECT")
	f.until("both have failed for long", func() bool { return arrived.Load() > 20 || w.givenUp.Load() > 0 })
	mend()
	f.wantBothSaved("c")
	f.wantBothSaved("d")
}

func TestAWriteThatIsUnderWayWhenABadDeploymentEndsIsNotGivenUp(t *testing.T) {
	f := newFixture(t)
	broken, mend := context.WithCancel(t.Context())
	var arrived atomic.Int64
	const last = unprobedErrors + 2*mostOwnFailures
	w := f.backendOf(Config{giveUpAfter: time.Nanosecond}, 0, func(w http.ResponseWriter, r mutator.Request) bool {
		if broken.Err() != nil || r.Client != "c" {
			return false
		}
		if arrived.Add(1) >= last {
			<-broken.Done()
		}
		w.WriteHeader(http.StatusInternalServerError)
		return true
	})
	f.submitSQL(w, "c", "SELECT")
	f.until("its last failure is under way", func() bool { return arrived.Load() >= last })
	f.settle(w, "other", time.Now(), &protocol.Write{ID: 1, Mutator: "sql"})
	mend()
	f.wantBothSaved("c")
}

// The one write that is saved might be the last of the old deployment's.
func TestOneWriteThatGoesThroughDoesNotMakeABadDeploymentTheFaultOfAllOthers(t *testing.T) {
	synctest.Test(t, failAroundOneSuccess)
}

func failAroundOneSuccess(t *testing.T) {
	w := &Writer{log: slog.New(slog.DiscardHandler)}
	var failed [2]failures
	failInTurns := func(meanwhile func()) (givenUp bool) {
		for i := range 2 * defaultGiveUpAfter / time.Second {
			time.Sleep(time.Second)
			meanwhile()
			err := ownFailure{error: context.Canceled, anybodys: true}
			o := w.countFailure(t.Context(), &failed[i%2], ticket{ID: 1}, pending{write: event(1)}, err)
			givenUp = givenUp || o.rejection != nil
		}
		return givenUp
	}
	succeed := func() { w.succeeded.note(time.Now()) }
	failInTurns(func() {})
	time.Sleep(time.Second)
	if succeed(); failInTurns(func() {}) {
		t.Error("a write was given up, although no other has gone through since the one")
	}
	if !failInTurns(succeed) {
		t.Error("no write was given up, although others keep going through")
	}
}

func TestAMutatorThatFailsAtOnceWhileATableIsLockedWaitsUntilItIsFree(t *testing.T) {
	f := newFixture(t)
	commit := f.begin("LOCK event IN SHARE MODE")
	w := f.backendOf(hasty, http.StatusInternalServerError, nil)
	f.submitSQL(w, "c", "SET LOCAL lock_timeout = 1; INSERT INTO event (n) VALUES (1)")
	f.untilItHasFailedOften(w)
	f.until("the reason is known", func() bool {
		return w.givenUp.Load() > 0 || strings.Contains(w.Trouble().LastError, "has locked the table event")
	})
	f.submitSQL(w, "d", "SELECT 1/0")
	commit()
	f.wantBothSaved("c")
	f.wantGivenUp("d", "the backend failed on it")
}

func TestAMutatorThatIsAtWorkWhenItsTimeRunsOutIsGivenUp(t *testing.T) {
	f := newFixture(t)
	w := f.backendOf(Config{giveUpAfter: time.Nanosecond}, http.StatusGatewayTimeout, nil)
	f.submitSQL(w, "c", "SET LOCAL statement_timeout = '1500ms'; SELECT pg_sleep(600)")
	f.wantGivenUp("c", "took too long in the backend")
}

// Writes that hang can fill the backend, so that no probe gets through for as long as they are tried.
func TestAMutatorThatHasHadItsFullTimeIsGivenUpAlthoughTheBackendIsTooBusyForAProbe(t *testing.T) {
	f := newFixture(t)
	w := f.backendOf(hasty, http.StatusGatewayTimeout, func(w http.ResponseWriter, r mutator.Request) bool {
		if r.ID == 0 {
			w.WriteHeader(http.StatusServiceUnavailable)
		}
		return r.ID == 0
	})
	w.pool.watchdog.longWork = probeGap / 2
	f.submitSQL(w, "c", "SET LOCAL statement_timeout = '3s'; SELECT pg_sleep(600)")
	f.wantGivenUp("c", "took too long in the backend")
}

func TestAnAnswerThatIsTooLongEndsItsWrite(t *testing.T) {
	f := newFixture(t)
	w := f.backendOf(Config{giveUpAfter: time.Nanosecond}, 0, func(w http.ResponseWriter, r mutator.Request) bool {
		if r.ID == 1 {
			_ = json.NewEncoder(w).Encode(mutator.Answer{Outcome: "rejected", Message: strings.Repeat("no", mutator.MaxAnswerBytes)})
		}
		return r.ID == 1
	})
	f.submitSQL(w, "c", "SELECT")
	f.wantGivenUp("c", "too long")
}

func TestAClaimLimitsItsTransactionSoThatASilentBackendLetsGo(t *testing.T) {
	f := newFixture(t)
	claim := func(client string) string {
		return fmt.Sprintf("SELECT levada.claim('%s')", ticket{Client: client, Issued: time.Now(), ID: 1})
	}
	const limits = "SELECT current_setting('idle_in_transaction_session_timeout') || ' ' || current_setting('statement_timeout')"
	f.exec("SET idle_in_transaction_session_timeout = '1d'; SET statement_timeout = '25s'")
	f.exec("BEGIN; " + claim("a"))
	f.want(limits, "30s 25s")
	f.exec("COMMIT")
	f.want(limits, "1d 25s")
	if f.Failed() {
		return
	}

	f.begin("SET LOCAL levada.timeout_ms = 5000; " + claim("c")) // and nothing more is heard
	f.settle(f.node(Config{}), "c", time.Now(), event(1))
	f.want(events, "1")
}

func TestAWriteThatOutlastsAnAttemptIsGivenUp(t *testing.T) {
	t.Parallel()
	const atCommit = `
		CREATE FUNCTION dawdle() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN PERFORM pg_sleep(NEW.n); RETURN NEW; END $$;
		CREATE CONSTRAINT TRIGGER dawdle AFTER INSERT ON event INITIALLY DEFERRED FOR EACH ROW EXECUTE FUNCTION dawdle()`
	deaf := strings.Replace(slowEvents, "END $$", "EXCEPTION WHEN query_canceled THEN RETURN NEW; END $$", 1)
	for name, ddl := range map[string]string{"in its operations": slowEvents, "in its commit": atCommit, "though its cancel is lost": deaf} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t, ddl)
			w := f.running(Config{giveUpAfter: time.Nanosecond})
			w.pool.timeout = 2 * suspectAfter
			q, _ := f.open(w, "c")
			const slow = `{"insert": "event", "row": {"n": 1}}`
			q.Submit(ops(1, strings.Repeat(slow+",", 100)+slow), personOne)
			q.Submit(ops(2, `{"insert": "event", "row": {"n": 0}}`), personOne)
			f.wantGivenUp("c", "took too long in Postgres")
			f.want("SELECT array_agg(n) FROM event", "{0}")
		})
	}
}

// The trigger lifts the limit on waits for locks, so that one wait fills a whole attempt.
func TestAWriteThatWaitsForAWholeAttemptIsNotGivenUp(t *testing.T) {
	f := newFixture(t, `CREATE FUNCTION wait() RETURNS trigger LANGUAGE plpgsql SET lock_timeout = 0 AS
		$$ BEGIN PERFORM pg_advisory_xact_lock(7); RETURN NEW; END $$;
		CREATE TRIGGER wait BEFORE INSERT ON event FOR EACH ROW EXECUTE FUNCTION wait()`)
	commit := f.begin("SELECT pg_advisory_xact_lock(7)")
	w := f.node(hasty)
	w.pool.config.RuntimeParams["statement_timeout"] = "4s"
	go w.Run(f.Context())
	q, _ := f.open(w, "c")
	q.Submit(event(1), personOne)
	q.Submit(event(2), personOne)
	f.until("it has failed often", func() bool { return w.retried.Load() >= mostOwnFailures || w.givenUp.Load() > 0 })
	commit()
	f.wantBothSaved("c")
}

func TestAWriteThatAnOperatorCancelsIsNotGivenUp(t *testing.T) {
	f := newFixture(t, `CREATE SEQUENCE tries; CREATE FUNCTION cancel() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN
		IF nextval('tries') < 6 THEN PERFORM pg_cancel_backend(pg_backend_pid()), pg_sleep(10); END IF; RETURN NEW; END $$;
		CREATE TRIGGER cancel BEFORE INSERT ON event FOR EACH ROW EXECUTE FUNCTION cancel()`)
	f.settle(f.node(hasty), "c", time.Now(), event(1))
	f.want(ledgered, "1 []")
}

func raising(code string) string {
	return `CREATE FUNCTION refuse() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN
		IF NEW.n = 1 THEN RAISE 'no' USING ERRCODE = '` + code + `'; END IF; RETURN NEW; END $$;
		CREATE TRIGGER refuse BEFORE INSERT ON event FOR EACH ROW EXECUTE FUNCTION refuse()`
}

func TestAnErrorThatOnlySoundsLikeAnOutageRejectsItsWrite(t *testing.T) {
	t.Parallel()
	for _, code := range []string{"08P01", "25001", "28000", "40002"} {
		t.Run(code, func(t *testing.T) {
			f := newFixture(t, raising(code))
			w := f.node(Config{})
			q, _ := f.open(w, "c")
			q.Submit(event(1), personOne)
			f.until("it is rejected, or stuck", func() bool { return w.rejected.Load() > 0 || w.retried.Load() > 10 })
			f.want(ledgered, "1 [1]")
			if w.givenUp.Load() > 0 {
				t.Error("it was given up, and not rejected for its error")
			}
		})
	}
}

func TestAnErrorThatKeepsComingEndsItsWriteOnceAnotherHasGoneThrough(t *testing.T) {
	t.Parallel()
	for _, code := range []string{"40001", "25006", "55006", "53200"} {
		t.Run(code, func(t *testing.T) {
			f := newFixture(t, raising(code))
			w := f.node(Config{giveUpAfter: time.Nanosecond})
			q, _ := f.open(w, "c")
			q.Submit(event(1), personOne)
			q.Submit(event(2), personOne)
			if f.untilItHasFailedOften(w); w.givenUp.Load() > 0 {
				t.Error("it was given up, although every write might have had that error")
			}
			f.settle(w, "other", time.Now(), ops(1, retitle))
			f.wantGivenUp("c", code)
		})
	}
}

func TestAWriteIsGivenUpAlthoughItsClientReconnectsAfterEachFailure(t *testing.T) {
	f := newFixture(t, raising("XX000"))
	w := f.node(hasty)
	for range 3 * mostOwnFailures {
		ctx, hangUp := context.WithCancel(t.Context())
		attempts := 0
		schema := func() *row.Schema { // which is asked for at the start of each attempt
			if attempts++; attempts == 2 {
				hangUp()
			}
			return testSchema
		}
		w.settle(ctx, ticket{Client: "c", Issued: time.Now(), ID: 1}, pending{write: event(1), claims: personOne, schema: schema})
		hangUp()
	}
	f.want(ledgered, "1 [1]")
}

func TestAConnectionThatHasBecomeReadOnlyIsReplaced(t *testing.T) {
	f := newFixture(t)
	w := f.node(Config{})
	w.pool.run(t.Context(), attempt{statements: []statement{{sql: "SET default_transaction_read_only = on"}}})
	q, _ := f.open(w, "c")
	q.Submit(event(1), personOne)
	f.until("it is saved, or stuck", func() bool { return w.saved.Load() > 0 || w.retried.Load() > 3 })
	f.want(events, "1")
}

func TestAPreparedStatementThatTheNodeHasLostTrackOfCostsNoWrite(t *testing.T) {
	f := newFixture(t)
	w := f.node(Config{})
	w.pool.run(t.Context(), attempt{statements: []statement{{sql: "PREPARE w2 AS SELECT"}}})
	f.settle(w, "c", time.Now(), event(1))
	f.want(ledgered, "1 []")
}

func TestARejectionIsStoredAlthoughTheDatabaseLacksItsCharacters(t *testing.T) {
	f := newFixture(t)
	name := f.value("SELECT current_database()")
	f.exec("CREATE DATABASE " + name + "_latin ENCODING 'LATIN1' LOCALE 'C' LOCALE_PROVIDER libc TEMPLATE template0")
	f.url = strings.Replace(f.url, "/"+name, "/"+name+"_latin", 1)
	f.conn = pgtest.Connect(t, f.url)
	f.exec(testDDL + "; SET client_encoding = 'UTF8'")
	if err := Install(t.Context(), f.url); err != nil {
		t.Fatal(err)
	}
	w := f.node(Config{})
	for id, c := range [][2]string{{"déjà vu", "déjà vu"}, {"You can’t pay 5 €", "You can't pay 5 ?"}} {
		next := ticket{Client: "c", Issued: time.Now(), ID: uint64(id + 1)}
		f.until("the rejection is stored", func() bool {
			return w.reject(t.Context(), next, protocol.Errorf(protocol.Mutator, "%s", c[0]), attempt{}).retry == nil
		})
		if got := f.rejections("c")[id].Message; got != c[1] {
			t.Errorf("%q became %q", c[0], got)
		}
	}
}
