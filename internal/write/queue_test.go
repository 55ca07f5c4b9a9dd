package write

import (
	"context"
	"encoding/json"
	"fmt"
	"net/http"
	"net/http/httptest"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/jackc/pgx/v5"

	"github.com/levada-sync/levada/internal/dev/localpg/pgtest"
	"github.com/levada-sync/levada/internal/write/mutator"
	"github.com/levada-sync/levada/protocol"
)

const retitle = `{"update": "doc", "row": {"id": 1, "title": "x"}}`

// begin runs statements in a transaction that stays open until commit is called.
func (f *fixture) begin(sql string) (commit func()) {
	conn := pgtest.Connect(f.T, f.url)
	run := func(sql string) {
		if _, err := conn.Exec(f.Context(), sql); err != nil {
			f.Fatal(err)
		}
	}
	run("BEGIN; " + sql)
	return func() { run("COMMIT") }
}

func TestFullQueueFinishesItsWritesAndThenFails(t *testing.T) {
	f := newFixture(t)
	commit := f.begin("LOCK event")
	w := f.node(Config{})
	q, failed := f.open(w, "c")
	for id := range uint64(3 * maxQueuedWrites) {
		q.Submit(event(id+1), personOne)
	}
	if queued := w.queued.Load(); queued > maxQueuedWrites {
		t.Errorf("%d writes are queued", queued)
	}
	commit()
	if got := <-failed; got.Code != protocol.Overloaded {
		t.Error(got)
	}
	f.want(fmt.Sprintf("SELECT count(*) = max(n) AND max(n) >= %d FROM event", maxQueuedWrites), "true")
}

func TestStuckWritesDelayOnlyTheirClients(t *testing.T) {
	f := newFixture(t)
	commit := f.begin("SELECT FROM doc FOR UPDATE")
	w := f.node(Config{Connections: 2})
	for i := range 4 {
		q, _ := f.open(w, fmt.Sprint("stuck", i))
		q.Submit(ops(1, retitle), personOne)
		q.Submit(event(2), personOne)
	}
	q, _ := f.open(w, "free")
	for id := range uint64(100) {
		q.Submit(event(id+1), personOne)
	}
	f.untilLast("free", "100")
	f.want("SELECT count(*) FROM event", "100")
	f.want("SELECT count(*) FROM pg_stat_activity WHERE application_name = 'levada-write' AND state IS NOT NULL "+
		"AND datname = current_database()", "2")
	commit()
	f.until("the others finish", func() bool { return w.saved.Load() == 108 })
}

func TestRowTakenAwayWhileAWriteWaitsForIt(t *testing.T) {
	for name, c := range map[string]struct{ other, write string }{
		"update": {"UPDATE doc SET team = 2 WHERE id = 1", `{"update": "doc", "row": {"id": 1, "team": 1}}`},
		"delete": {"UPDATE doc SET team = 2 WHERE id = 1", `{"delete": "doc", "row": {"id": 1}}`},
		"upsert": {"INSERT INTO doc VALUES (3, 2, 'new')", `{"upsert": "doc", "row": {"id": 3, "team": 1, "title": "x"}}`},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t)
			commit := f.begin(c.other)
			q, _ := f.open(f.node(Config{}), "c")
			q.Submit(ops(1, c.write), personOne)
			f.until("the write waits", func() bool {
				return f.value("SELECT count(*) FROM pg_stat_activity WHERE wait_event_type = 'Lock' "+
					"AND datname = current_database()") == "1"
			})
			commit()
			f.untilLast("c", "1")
			f.want(ledgered, "1 [1]")
			f.want("SELECT count(*) FROM doc WHERE team = 2", "2")
		})
	}
}

// serveMutators is a backend as docs/writes.md describes it, which fails in a new way for each of its first requests.
func (f *fixture) serveMutators() string {
	var requests atomic.Int64
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		var request mutator.Request
		n := requests.Add(1)
		if r.Header.Get("Authorization") != "Bearer s" || json.NewDecoder(r.Body).Decode(&request) != nil || n == 1 {
			http.Error(w, `{"outcome": "rejected"}`, http.StatusUnauthorized)
			return
		}
		answer := `{"outcome": "done"}`
		switch request.Mutator {
		case "add":
			conn, err := pgx.Connect(r.Context(), f.url)
			if err != nil {
				panic(http.ErrAbortHandler)
			}
			defer conn.Close(r.Context())
			_, err = conn.Exec(r.Context(), "INSERT INTO event (n) SELECT $2::int8 + $3::int8 WHERE levada.claim($1)",
				request.Ticket, string(request.Args), string(request.Claims["sub"]))
			if err != nil || n == 2 {
				panic(http.ErrAbortHandler)
			}
		case "refuse":
			answer = `{"outcome": "rejected", "message": "no\u0000way"}`
		}
		if n == 3 {
			answer = "<html>"
		}
		fmt.Fprint(w, answer)
	}))
	f.Cleanup(server.Close)
	return server.URL
}

func TestMutators(t *testing.T) {
	f := newFixture(t)
	w := f.node(Config{MutatorURL: f.serveMutators(), MutatorSecret: "s"})
	q, failed := f.open(w, "c")
	for i, name := range []string{"add", "refuse", "forget to claim", "add"} {
		q.Submit(&protocol.Write{ID: uint64(i + 1), Mutator: name, Args: fmt.Append(nil, 10*i)}, personOne)
	}
	q.Submit(&protocol.Write{ID: 6, Mutator: "add", Args: json.RawMessage("0")}, personOne)
	if got := <-failed; got.Code != protocol.WriteGap {
		t.Error(got)
	}
	f.want(events, "1 31")
	f.want(ledgered, "4 [2, 3]")
	if got := f.rejections("c")[0]; got.Code != protocol.Mutator || got.Message != "no way" || w.retried.Load() != 3 {
		t.Errorf("got %v after %d retries", got, w.retried.Load())
	}

	f.settle(f.node(Config{}), "d", time.Now(), &protocol.Write{ID: 1, Mutator: "add"})
	if got := f.rejections("d"); len(got) != 1 || got[0].Code != protocol.BadWrite {
		t.Errorf("with no backend: %v", got)
	}
}

func TestBackendNeedsOnlyTheDocumentedGrants(t *testing.T) {
	f := newFixture(t)
	f.exec(`CREATE ROLE backend; GRANT USAGE ON SCHEMA levada TO backend;
		GRANT EXECUTE ON FUNCTION levada.claim(text), levada.report(text, text) TO backend; SET ROLE backend`)
	claim := fmt.Sprintf("SELECT levada.claim('%s')", ticket{Client: "a:b", Issued: time.Now(), ID: 1})
	f.want(claim, "true")
	f.want(claim, "false")
	f.exec(fmt.Sprintf("SELECT levada.report('%s', '{}')", ticket{Client: "a:b", Issued: time.Now(), ID: 1}))
	f.exec("RESET ROLE; DROP OWNED BY backend; DROP ROLE backend")
}

func (p *pool) running() int {
	_, taken, _ := p.all.counts()
	return taken
}

// Long writes and those that have failed before share half of the pool, and a user can make either kind at will.
func TestAUserWithManySocketsLeavesRoomForOthersLongAndRetriedWrites(t *testing.T) {
	f := newFixture(t)
	p, err := newPool(f.url, 4*writesForUser)
	if err != nil {
		t.Fatal(err)
	}
	defer p.close()
	commit := f.begin("SELECT pg_advisory_xact_lock(7)")
	long := append(slices.Repeat([]statement{{sql: "SET LOCAL lock_timeout = 0"}}, shortStatements),
		statement{sql: "SELECT pg_advisory_xact_lock_shared(7)"})
	var greedy sync.WaitGroup
	for i := range 10 * writesForUser {
		greedy.Go(func() { p.run(t.Context(), attempt{user: "greedy", statements: long, patient: i%2 == 0}) })
	}
	f.until("the greedy user's writes are running", func() bool { return p.running() >= writesForUser })
	const count = "SELECT count(*) FROM pg_stat_activity WHERE wait_event = 'advisory' AND datname = current_database()"
	for seen := ""; seen != fmt.Sprint(writesForUser); {
		r := p.run(t.Context(), attempt{user: "modest", statements: []statement{{sql: count}}, patient: true})
		if seen = r.verdict; r.err != nil || len(seen) > 1 || seen > fmt.Sprint(writesForUser) || p.running() > writesForUser {
			t.Errorf("%d of one user's writes ran at once: %v", p.running(), r.err)
			break
		}
	}
	commit()
	greedy.Wait()
}

func TestAUserWithManySocketsTakesOnlyAFewConnections(t *testing.T) {
	p, err := newPool(newFixture(t).url, 2*writesForUser)
	if err != nil {
		t.Fatal(err)
	}
	defer p.close()
	ctx, cancel := context.WithCancel(t.Context())
	var greedy sync.WaitGroup
	for range 10 * writesForUser {
		greedy.Go(func() { p.run(ctx, attempt{user: "greedy", statements: []statement{{sql: "SELECT pg_sleep(1)"}}}) })
	}
	const count = "SELECT count(*) FROM pg_stat_activity WHERE wait_event = 'PgSleep' AND datname = current_database()"
	for seen := ""; seen != fmt.Sprint(writesForUser); {
		r := p.run(ctx, attempt{user: "modest", statements: []statement{{sql: count}}})
		if seen = r.verdict; r.err != nil || len(seen) > 1 || seen > fmt.Sprint(writesForUser) {
			t.Fatalf("%s of one user's writes ran at once: %v", seen, r.err)
		}
	}
	cancel()
	greedy.Wait()
	if len(p.users.users) != 0 {
		t.Errorf("%d users are remembered", len(p.users.users))
	}
}

func TestTheSizeOfAWriteCountsItsListOfKeptColumns(t *testing.T) {
	const names, stringBytes = 300_000, 16
	write := &protocol.Write{Ops: []protocol.Op{{Update: "t", Keep: make([]string, names)}}}
	if n := size(write); n < names*stringBytes {
		t.Errorf("a write that holds %d bytes counts as %d", names*stringBytes, n)
	}
}

// Each write logs the ledger's row again, and is charged for the rejections in it.
func TestAWriteThatRunsAloneDropsTheRejectionsThatLaterWritesAcknowledge(t *testing.T) {
	f := newFixture(t)
	q, _ := f.open(f.node(Config{}), "c")
	const missing = `{"update": "notice", "row": {"id": 9, "author": 1}}`
	q.Submit(ops(1, missing), personOne)
	q.Submit(ops(2, missing), personOne)
	f.untilLast("c", "2")
	release, releaseLast := f.begin("LOCK event"), f.begin("LOCK doc")
	last := ops(5, retitle)
	last.Settled = 2
	for _, write := range []*protocol.Write{event(3), ops(4, missing), last} {
		q.Submit(write, personOne)
	}
	release()
	f.untilLast("c", "4")
	if kept := f.rejections("c"); len(kept) != 1 || kept[0].ID != 4 {
		t.Errorf("the ledger keeps %v", kept)
	}
	releaseLast()
}
