package write

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/jackc/pgx/v5/pgconn"

	"github.com/levada-sync/levada/internal/dev/localpg/pgtest"
	"github.com/levada-sync/levada/internal/write/ledger"
	"github.com/levada-sync/levada/protocol"
)

const (
	events   = "SELECT string_agg(n::text, ' ' ORDER BY id) FROM event"
	ledgered = "SELECT concat(last, ' ', jsonb_path_query_array(rejected, '$[*].id')) FROM levada.ledger"
	denied   = `{"insert": "fixed", "row": {"id": 1}}`
)

func event(id uint64) *protocol.Write {
	return ops(id, fmt.Sprintf(`{"insert": "event", "row": {"n": %d}}`, id))
}

func TestRacingNodesApplyEachWriteOnceInOrder(t *testing.T) {
	f := newFixture(t)
	var writers []*Writer
	for range 3 {
		writers = append(writers, f.node(Config{}))
		q, _ := f.open(writers[len(writers)-1], "c")
		for id := uint64(1); id <= 200; id++ {
			if id%10 == 0 {
				q.Submit(ops(id, denied), personOne)
			} else {
				q.Submit(event(id), personOne)
			}
		}
	}
	f.until("all three have finished", func() bool {
		var done int64
		for _, w := range writers {
			done += w.saved.Load() + w.rejected.Load() + w.repeated.Load()
		}
		return done == 600
	})
	f.want(events, f.value("SELECT string_agg(n::text, ' ') FROM generate_series(1, 200) n WHERE n % 10 <> 0"))
	if got := len(f.rejections("c")); got != 20 {
		t.Errorf("%d rejections, want 20", got)
	}
}

func TestRejectionLosesToARetryThatSucceeds(t *testing.T) {
	for _, id := range []uint64{1, 2} { // the ledger's row is made by the one and locked by the other
		t.Run(fmt.Sprint(id), func(t *testing.T) {
			f := newFixture(t)
			w := f.node(Config{})
			if id == 2 {
				f.settle(w, "c", time.Now(), event(1))
			}
			other := pgtest.Connect(t, f.url)
			claim := fmt.Sprintf("BEGIN; SELECT levada.claim('%s')", ticket{Client: "c", Issued: time.Now(), ID: id})
			if _, err := other.Exec(t.Context(), claim); err != nil {
				t.Fatal(err)
			}
			q, _ := f.open(w, "c")
			q.Submit(ops(id, denied), personOne)
			f.until("the rejection waits", func() bool { return w.retried.Load() > 0 })
			if _, err := other.Exec(t.Context(), "COMMIT"); err != nil {
				t.Fatal(err)
			}
			f.until("it gives way", func() bool { return w.repeated.Load() == 1 })
			f.want(ledgered, fmt.Sprint(id, " []"))
		})
	}
}

// Postgres streams a commit before its queries see it, so a client can know of one that is still open here.
func TestAWriteWaitsForTheOneThatItsClientHasSeenSettled(t *testing.T) {
	for _, id := range []uint64{1, 2} { // the ledger's row is made by the one and changed by the other
		t.Run(fmt.Sprint(id), func(t *testing.T) {
			f := newFixture(t)
			w := f.node(Config{})
			if id == 2 {
				f.settle(w, "c", time.Now(), ops(1, denied))
			}
			other := pgtest.Connect(t, f.url)
			claim := fmt.Sprintf("BEGIN; SELECT levada.claim('%s')", ticket{Client: "c", Issued: time.Now(), ID: id})
			if _, err := other.Exec(t.Context(), claim); err != nil {
				t.Fatal(err)
			}
			next, retried := event(id+1), w.retried.Load()
			next.Settled = id
			q, failed := f.open(w, "c")
			q.Submit(next, personOne)
			f.until("it waits", func() bool { return w.retried.Load() > retried || len(failed) > 0 })
			if len(failed) > 0 {
				t.Fatal(<-failed)
			}
			if _, err := other.Exec(t.Context(), "COMMIT"); err != nil {
				t.Fatal(err)
			}
			f.until("it is saved", func() bool { return w.saved.Load() == 1 })
			f.want(ledgered, map[uint64]string{1: "2 []", 2: "3 [1]"}[id]) // the id remains of an acknowledged entry
		})
	}
}

// Its snapshot is older than the lock that it waits for. Were it told no, its write would be rejected as unclaimed.
func TestABackendThatCannotSeeTheLastWriteIsToldToTryAgain(t *testing.T) {
	f := newFixture(t)
	backend := pgtest.Connect(t, f.url)
	claim := func(id uint64) string {
		return fmt.Sprintf("SELECT levada.claim('%s')", ticket{Client: "c", Issued: time.Now(), ID: id, Settled: id - 1})
	}
	for id := uint64(1); id <= 2; id++ { // the ledger's row is made by the one and changed by the other
		if _, err := backend.Exec(t.Context(), "ROLLBACK; BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT"); err != nil {
			t.Fatal(err)
		}
		f.exec(claim(id))
		_, err := backend.Exec(t.Context(), claim(id+1))
		if failure, ok := errors.AsType[*pgconn.PgError](err); !ok || failure.Code != "40001" {
			t.Fatalf("after write %d: %v", id, err)
		}
	}
	f.exec(claim(9) + "; DELETE FROM levada.ledger; " + claim(9))
	f.want("SELECT count(*)::text FROM levada.ledger", "0")
}

func TestTransientFailuresAreRetried(t *testing.T) {
	f := newFixture(t, `CREATE SEQUENCE tries;
		CREATE FUNCTION flaky() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN
		  CASE nextval('tries')
		    WHEN 1 THEN RAISE deadlock_detected;
		    WHEN 2 THEN RAISE serialization_failure;
		    WHEN 3 THEN RAISE query_canceled;
		    WHEN 4 THEN RAISE disk_full;
		    WHEN 5 THEN RAISE read_only_sql_transaction;
		    WHEN 6 THEN PERFORM pg_terminate_backend(pg_backend_pid()), pg_sleep(10);
		    ELSE NULL;
		  END CASE;
		  RETURN NEW; END $$;
		CREATE CONSTRAINT TRIGGER flaky AFTER INSERT ON event INITIALLY DEFERRED FOR EACH ROW EXECUTE FUNCTION flaky()`)
	w := f.node(Config{})
	f.settle(w, "c", time.Now(), event(1))
	f.want(ledgered, "1 []")
	f.want(events, "1")
	if got := w.retried.Load(); got != 6 {
		t.Errorf("%d retries, want 6", got)
	}
}

func TestCommitsAreSynchronous(t *testing.T) {
	f := newFixture(t,
		`DO $$ BEGIN EXECUTE format('ALTER DATABASE %I SET synchronous_commit = off', current_database()); END $$`,
		`ALTER TABLE event ADD mode text DEFAULT current_setting('synchronous_commit')`)
	f.settle(f.node(Config{}), "c", time.Now(), event(1))
	f.exec(fmt.Sprintf("SELECT levada.claim('%s'); INSERT INTO event (n) VALUES (2)",
		ticket{Client: "c", Issued: time.Now(), ID: 2}))
	f.exec("INSERT INTO event (n) VALUES (3)")
	f.want("SELECT string_agg(mode, ' ' ORDER BY n) FROM event", "on on off")
}

func TestRejectionsAreKeptUntilAcknowledgedAndBounded(t *testing.T) {
	f := newFixture(t)
	w := f.node(Config{})
	f.settle(w, "c", time.Now(), ops(1, denied))
	f.exec(fmt.Sprintf(`UPDATE levada.ledger SET last = %d,
		rejected = (SELECT jsonb_agg(jsonb_build_object('id', n)) FROM generate_series(1, %[1]d) n)`, maxRejections))

	next := ops(maxRejections+1, denied)
	if code := f.settle(w, "c", time.Now(), next); code != protocol.WriteGap || len(f.rejections("c")) != maxRejections {
		t.Fatalf("one rejection too many gave %q and left %d", code, len(f.rejections("c")))
	}
	next.Settled = maxRejections - 1
	f.settle(w, "c", time.Now(), next)
	f.want(ledgered, "513 [511, 512, 513]") // the id remains of the last that was acknowledged
	f.settle(w, "c", time.Now(), event(514))
	f.want(ledgered, "514 [511, 512, 513]")
}

func TestWritesOutOfStepCloseTheSocket(t *testing.T) {
	f := newFixture(t)
	w := f.node(Config{})
	f.settle(w, "c", time.Now(), event(1))
	for _, c := range []struct {
		client      string
		id, settled uint64
		want        protocol.Code
	}{
		{"c", 3, 1, protocol.WriteGap}, {"new", 2, 0, protocol.WriteGap},
		{"c", 3, 2, protocol.LedgerBehind}, {"new", 2, 1, protocol.LedgerBehind},
		{"c", 0, 0, protocol.BadMessage}, {"c", 1 << 63, 0, protocol.BadMessage},
	} {
		for _, write := range []*protocol.Write{event(c.id), ops(c.id, denied)} {
			write.Settled = c.settled
			q, failed := f.open(w, c.client)
			q.Submit(write, personOne)
			if got := <-failed; got.Code != c.want {
				t.Errorf("%+v: got %v", c, got)
			}
		}
	}
	f.want("SELECT string_agg(concat_ws(' ', client, last, rejected, retired), ', ' ORDER BY client) FROM levada.ledger",
		"c 1 [] t, new 0 [] t")
}

func TestCollectedClientIsRefused(t *testing.T) {
	f := newFixture(t)
	w, longAgo := f.node(Config{}), time.Now().AddDate(0, 0, -ledger.LongestDays-2)
	f.exec(fmt.Sprintf(`INSERT INTO levada.ledger (client, last, touched)
		SELECT 'c' || n, 1, now() - interval '%d days' FROM generate_series(1, 2500) n`, ledger.LongestDays+1))
	if refusal := w.Keeper.Admit(t.Context(), "c2", longAgo); refusal != nil {
		t.Fatal(refusal)
	}
	if err := w.Keeper.Collect(t.Context()); err != nil {
		t.Fatal(err)
	}
	f.want("SELECT string_agg(client, ' ') FROM levada.ledger", "c2")

	if refusal := w.Keeper.Admit(t.Context(), "c1", longAgo); refusal == nil || refusal.Code != protocol.ClientExpired {
		t.Errorf("a collected client was answered %v", refusal)
	}
	if code := f.settle(w, "c1", longAgo, event(1)); code != protocol.ClientExpired {
		t.Errorf("its old write was answered %q", code)
	}
	f.settle(w, "c2", longAgo, event(2))
	f.want(events, "2")
}

func TestNodesNeedNotAgreeOnTheRetention(t *testing.T) {
	f := newFixture(t)
	brief, long := f.node(Config{Retention: time.Hour}), f.node(Config{})
	issued, ahead := time.Now().Add(-3*time.Hour), time.Now().Add(3*time.Hour)
	f.settle(long, "c1", issued, event(1))
	f.settle(long, "of a node whose clock is ahead", ahead, event(1))
	f.exec("UPDATE levada.ledger SET touched = touched - interval '2 hours'")
	for _, w := range []*Writer{brief, long} {
		if err := w.Keeper.Collect(t.Context()); err != nil {
			t.Fatal(err)
		}
	}
	f.want("SELECT string_agg(client, ' ') FROM levada.ledger", "of a node whose clock is ahead")
	if code := f.settle(long, "c1", issued, event(1)); code != protocol.ClientExpired {
		t.Errorf("a write whose row another node collected was answered %q", code)
	}
	f.want(events, "1 1")
}
