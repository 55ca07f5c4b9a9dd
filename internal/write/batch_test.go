package write

import (
	"encoding/json"
	"fmt"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/levada-sync/levada/internal/row"
	"github.com/levada-sync/levada/internal/write/mutator"
	"github.com/levada-sync/levada/protocol"
)

// runAll has a client's writes wait together, and returns once they are settled.
func (f *fixture) runAll(w *Writer, client string, schema *row.Schema, writes ...*protocol.Write) {
	q := w.Open(Socket{Client: client, Issued: time.Now(), Schema: func() *row.Schema { return schema },
		Fail: func(e *protocol.Error) { f.Error(e) }})
	defer q.Close()
	q.cancel = func() {} // as if its goroutine were busy
	for _, write := range writes {
		q.Submit(write, personOne)
	}
	q.run(f.Context())
}

// numbered returns a write for each list of operations, with ids from first on.
func numbered(first uint64, texts ...string) (writes []*protocol.Write) {
	for i, text := range texts {
		writes = append(writes, ops(first+uint64(i), text))
	}
	return writes
}

func newDoc(id int, more string) string {
	return fmt.Sprintf(`{"insert": "doc", "row": {"id": %d, "team": 1, "title": "t%[1]d"%s}}`, id, more)
}

const (
	docTransactions = "SELECT count(DISTINCT xmin::text) FROM doc WHERE id > 2"
	inertDoc        = "DROP TRIGGER guard ON doc; ALTER TABLE doc DROP CONSTRAINT doc_parent_fkey"
)

func TestWaitingWritesShareATransactionAndKeepTheirOutcomes(t *testing.T) {
	f := newFixture(t, inertDoc)
	w := f.node(Config{})
	f.runAll(w, "a", testSchema, numbered(1, newDoc(3, ""), newDoc(4, ""), newDoc(5, ""))...)
	f.want(docTransactions, "1")
	f.runAll(w, "a", testSchema, numbered(4, newDoc(6, ""), newDoc(7, "")+","+newDoc(3, ""),
		`{"update": "doc", "row": {"id": 2, "title": "theirs"}}`, newDoc(8, ""))...)
	f.want(ledgered, "7 [5, 6]")
	f.want("SELECT array_agg(id ORDER BY id) FROM doc", "{1,2,3,4,5,6,8}")
}

func TestWaitingWritesStoreNothingOfATransactionThatTheyShare(t *testing.T) {
	for ddl, transactions := range map[string]string{
		"ALTER TABLE doc ADD at timestamptz DEFAULT now()":                                       "3",
		"ALTER TABLE doc ADD at timestamptz DEFAULT CURRENT_TIMESTAMP":                           "3",
		"ALTER TABLE doc ADD at timestamp DEFAULT LOCALTIMESTAMP":                                "3",
		"ALTER TABLE doc ADD at timestamp DEFAULT timezone('utc', transaction_timestamp())":      "3",
		"ALTER TABLE doc ADD at timestamptz DEFAULT 'now'::text::timestamptz":                    "3",
		"ALTER TABLE doc ADD at int8 DEFAULT txid_current() + 1":                                 "3",
		"CREATE DOMAIN d timestamptz DEFAULT now(); CREATE DOMAIN e d; ALTER TABLE doc ADD at e": "3",
		`ALTER TABLE doc ADD at timestamptz; CREATE FUNCTION t() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN NEW.at := now(); RETURN NEW; END';
		CREATE TRIGGER t BEFORE INSERT ON doc FOR EACH ROW EXECUTE FUNCTION t()`: "3",
		"ALTER TABLE doc ADD at timestamptz DEFAULT clock_timestamp()":                                                                         "1",
		"ALTER TABLE doc ADD at uuid DEFAULT gen_random_uuid(), ADD n serial, ADD tags text[] DEFAULT ARRAY['a'], ADD v varchar(9) DEFAULT ''": "1",
	} {
		t.Run("", func(t *testing.T) {
			f := newFixture(t, inertDoc, ddl)
			t.Log(ddl)
			f.runAll(f.node(Config{}), "a", testSchema, numbered(1, newDoc(3, ""), newDoc(4, ""), newDoc(5, ""))...)
			f.want("SELECT count(DISTINCT at) FROM doc WHERE id > 2", "3")
			f.want(docTransactions, transactions)
		})
	}
}

func TestABatchThatIsSentAgainIsAppliedOnce(t *testing.T) {
	f := newFixture(t)
	w := f.node(Config{})
	writes := []*protocol.Write{event(1), event(2), event(3), event(4), event(5)}
	for i, write := range writes {
		write.Origin = fmt.Sprint("zz_run.", 10+i)
	}
	f.runAll(w, "a", testSchema, writes[:3]...)
	f.runAll(w, "a", testSchema, writes[:4]...)
	f.want("SELECT last FROM levada.origin", "13")
	f.runAll(w, "a backup", testSchema, writes...)
	f.want("SELECT array_agg(n ORDER BY id) FROM event", "{1,2,3,4,5}")
}

func TestEachWriteOfABatchEndsAsIfItWereCommitted(t *testing.T) {
	const onDoc = "CREATE TRIGGER t BEFORE INSERT ON doc FOR EACH ROW EXECUTE FUNCTION t()"
	for name, c := range map[string]struct {
		ddl, ledger, transactions string
		writes                    []string
	}{
		"a later write does not mend a deferred key": {"SELECT", "2 [1]", "1", []string{newDoc(3, `, "parent": 4`), newDoc(4, "")}},
		"a key is still deferred in a later write": {"SELECT", "2 []", "2",
			[]string{newDoc(3, ""), newDoc(4, `, "parent": 5`) + "," + newDoc(5, "")}},
		"a key that could be deferred is still not": {"ALTER TABLE doc ADD FOREIGN KEY (parent) REFERENCES doc DEFERRABLE", "2 [2]", "1",
			[]string{newDoc(3, ""), newDoc(4, `, "parent": 5`) + "," + newDoc(5, "")}},
		"a local setting ends": {`CREATE FUNCTION t() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN
			IF current_setting('app.busy', true) = 'on' THEN NEW.secret := 'leaked'; END IF;
			PERFORM set_config('app.busy', 'on', true); RETURN NEW; END $$;` + onDoc, "2 []", "2", []string{newDoc(3, ""), newDoc(4, "")}},
		"a deferred trigger has a commit of its own": {`CREATE FUNCTION t() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN RETURN NULL; END';
			CREATE CONSTRAINT TRIGGER t AFTER INSERT ON doc INITIALLY DEFERRED FOR EACH ROW EXECUTE FUNCTION t()`,
			"2 []", "2", []string{newDoc(3, ""), newDoc(4, "")}},
		"a temporary table ends": {`CREATE FUNCTION t() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN
			CREATE TEMPORARY TABLE IF NOT EXISTS seen (what text) ON COMMIT DELETE ROWS; NEW.secret := (TABLE seen LIMIT 1);
			INSERT INTO seen VALUES ('leaked'); RETURN NEW; END $$;` + onDoc, "2 []", "2", []string{newDoc(3, ""), newDoc(4, "")}},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t, c.ddl)
			f.runAll(f.node(Config{}), "a", testSchema, numbered(1, c.writes...)...)
			f.want(ledgered, c.ledger)
			f.want(docTransactions, c.transactions)
			f.want("SELECT count(secret) FROM doc", "0")
		})
	}
}

func TestABanThatComesDuringABatchStopsItsFirstWriteToo(t *testing.T) {
	f := newFixture(t, inertDoc, "INSERT INTO event VALUES (1, 0)")
	schema := row.NewSchema([]*row.Table{row.Ledger(), table("doc", 1, "id int8", "team int8", "title text"),
		table("notice", 1, "id int8", "author int8"), table("event", 1, "id int8", "n int8")})
	schema.Rules = json.RawMessage(`{"event": {` + allColumns + `, "write": true},
		"doc": {` + allColumns + `, "write": {"not": {"exists": {"from": "notice", "on": {"id": "id"}}}}}}`)
	commit := f.begin("SELECT FROM event FOR UPDATE; INSERT INTO notice VALUES (3, 2)")
	var running sync.WaitGroup
	running.Go(func() {
		f.runAll(f.node(Config{}), "a", schema, numbered(1, newDoc(3, ""), `{"update": "event", "row": {"id": 1, "n": 1}}`)...)
	})
	f.until("the batch waits", func() bool {
		return f.value("SELECT count(*) FROM pg_stat_activity WHERE wait_event_type = 'Lock' AND datname = current_database()") == "1"
	})
	commit()
	running.Wait()
	f.want(ledgered, "2 [1]")
}

// inOneGroup has each client's second write wait for a connection, and then runs them.
func (f *fixture) inOneGroup(w *Writer, schema *row.Schema, texts ...string) {
	for i := range texts {
		f.runAll(w, fmt.Sprint(i), schema, &protocol.Write{ID: 1, Barrier: true})
	}
	f.groupOf(w, schema, 2, texts...)
}

// groupOf is inOneGroup for each client's write of some id. The Writer must have written, or have been given its size.
func (f *fixture) groupOf(w *Writer, schema *row.Schema, id uint64, texts ...string) {
	leave, err := w.pool.places.take(f.Context(), "", false)
	if err != nil {
		f.Fatal(err)
	}
	var running sync.WaitGroup
	for i, text := range texts {
		running.Go(func() { f.runAll(w, fmt.Sprint(i), schema, ops(id, text)) })
		f.until("it has joined", func() bool {
			w.sharing.mu.Lock()
			defer w.sharing.mu.Unlock()
			return w.sharing.open != nil && len(w.sharing.open.members) > i
		})
	}
	leave()
	running.Wait()
}

const allOutcomes = "SELECT array_agg(coalesce(rejected->0->>'code', 'none') ORDER BY client) FROM levada.ledger WHERE last = 2"

func TestClientsShareATransactionOnlyIfNoneCanTell(t *testing.T) {
	notice := func(id, author int) string {
		return fmt.Sprintf(`{"insert": "notice", "row": {"id": %d, "author": %d}}`, id, author)
	}
	for name, c := range map[string]struct{ ddl, second, outcomes, transactions string }{
		"an inert table":   {"SELECT", notice(3, 1), "{none,none,none}", "1"},
		"one is forbidden": {"SELECT", notice(3, 2), "{none,forbidden,none}", "1"},
		"a hidden row":     {"SELECT", `{"update": "notice", "row": {"id": 1, "author": 1}}`, "{none,forbidden,none}", "1"},
		"a row given away": {"INSERT INTO notice VALUES (0, 1)", `{"update": "notice", "row": {"id": 0, "author": 2}}`, "{none,forbidden,none}", "1"},
		"a deferred key":   {"ALTER TABLE notice ADD UNIQUE (id, author) INITIALLY DEFERRED", notice(3, 1), "{none,none,none}", "3"},
		"a domain's default": {"CREATE FUNCTION f() RETURNS int8 LANGUAGE sql RETURN 1; CREATE DOMAIN d int8 DEFAULT f(); ALTER TABLE notice ADD n d",
			notice(3, 1), "{none,none,none}", "3"},
		"a check of a domain's base": {`CREATE FUNCTION f() RETURNS boolean LANGUAGE sql RETURN true; CREATE DOMAIN d int8 CHECK (f());
			CREATE DOMAIN e d; ALTER TABLE notice ADD n e[] DEFAULT '{1}'`, notice(3, 1), "{none,none,none}", "3"},
		"a domain that runs no code": {"CREATE DOMAIN d int8 DEFAULT 1 CHECK (VALUE > 0); ALTER TABLE notice ADD n d", notice(3, 1), "{none,none,none}", "1"},
		"a default that runs code":   {"CREATE FUNCTION f() RETURNS int8 LANGUAGE sql RETURN 1; ALTER TABLE notice ADD n int8 DEFAULT f()", notice(3, 1), "{none,none,none}", "3"},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t, c.ddl)
			f.inOneGroup(f.node(Config{Connections: 1}), testSchema, notice(2, 1), c.second, notice(4, 1))
			f.want(allOutcomes, c.outcomes)
			f.want("SELECT count(DISTINCT xmin::text) FROM notice WHERE id > 1", c.transactions)
		})
	}
}

func TestClientsThatUseOneTemporaryIDGetTheirOwnRows(t *testing.T) {
	f := newFixture(t, threadDDL, "DROP TRIGGER swallow ON thread")
	const text = `{"insert": "thread", "serial": "id", "row": {"id": 5000000000000001, "author": 1}},
		{"insert": "reply", "row": {"thread": 5000000000000001}}`
	f.inOneGroup(f.node(Config{Connections: 1}), threadSchema(), text, text)
	f.want("SELECT (array_agg(thread ORDER BY id), count(DISTINCT xmin::text)) FROM reply", `("{7,8}",1)`)
	f.want("SELECT array_agg((rejected->0->>'message')::jsonb#>>'{ids,0,1}' ORDER BY client) FROM levada.ledger", "{7,8}")
}

func TestTheCatalogIsSearchedOnlyAfterAMigration(t *testing.T) {
	f := newFixture(t, "INSERT INTO event VALUES (1, 0); CREATE SEQUENCE searches; ALTER TABLE event SET (autovacuum_enabled = off)")
	f.exec(`ALTER FUNCTION levada.path_of RENAME TO real_path_of; CREATE FUNCTION levada.path_of(regrole, text) RETURNS text
		RETURN CASE WHEN nextval('searches') > 0 THEN levada.real_path_of($1, $2) END`)
	w, id := f.node(Config{Connections: 1}), uint64(0)
	update := func() string {
		id++
		f.runAll(w, "a", testSchema, ops(id, fmt.Sprintf(`{"update": "event", "row": {"id": 1, "n": %d}}`, id)))
		return f.value("SELECT last_value FROM searches")
	}
	searches := update()
	for range 20 {
		if now := update(); now != searches {
			t.Fatalf("write %d searched the catalog", id)
		}
	}
	f.exec(`CREATE FUNCTION skip() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN RETURN NULL; END';
		CREATE TRIGGER skip BEFORE UPDATE ON event FOR EACH ROW EXECUTE FUNCTION skip()`)
	if update() == searches {
		t.Error("the migration went unnoticed")
	}
	f.want(ledgered, "22 [22]")
}

func TestWaitingMutatorsShareARequestIfTheBackendTakesThem(t *testing.T) {
	for takes, want := range map[bool]int{true: 2, false: 4} {
		t.Run(fmt.Sprint(takes), func(t *testing.T) {
			f := newFixture(t)
			var ran []uint64
			requests := 0
			server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
				var call mutator.Request
				_ = json.NewDecoder(r.Body).Decode(&call) // an empty one fails below
				answer, more := mutator.Answer{Outcome: "done"}, call.More
				for requests++; ; more = more[1:] {
					if ran = append(ran, call.ID); call.Mutator == "refuse" {
						answer.Outcome, answer.Refused = "rejected", true
						break
					}
					f.want("levada.claim('"+call.Ticket+"')", "true")
					if !takes {
						break
					} else if answer.Committed++; len(more) == 0 || json.Unmarshal([]byte(more[0]), &call) != nil {
						break
					}
				}
				_ = json.NewEncoder(w).Encode(answer) // the node would send it again
			}))
			defer server.Close()
			var history uint64
			var ledger uint32
			fmt.Sscan(f.value("(extract(epoch from pg_postmaster_start_time()) * 1000000)::bigint || ' ' || levada.ledger_number()"), &history, &ledger)
			w := f.node(Config{MutatorURL: server.URL, History: func() uint64 { return history }, Ledger: func() uint32 { return ledger }})
			f.runAll(w, "a", testSchema, &protocol.Write{ID: 1, Mutator: "add"}, &protocol.Write{ID: 2, Mutator: "add"},
				&protocol.Write{ID: 3, Mutator: "refuse"}, &protocol.Write{ID: 4, Mutator: "add"})
			f.want(ledgered, "4 [3]")
			if fmt.Sprint(ran) != "[1 2 3 4]" || requests != want {
				t.Errorf("%d requests ran %v", requests, ran)
			}
		})
	}
}

func TestATriggerForWhichABatchHasWaitedIsNoticed(t *testing.T) {
	f := newFixture(t, "CREATE FUNCTION skip() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN RETURN NULL; END'")
	commit := f.begin("CREATE TRIGGER skip BEFORE INSERT ON event FOR EACH ROW EXECUTE FUNCTION skip()")
	var running sync.WaitGroup
	running.Go(func() { f.runAll(f.node(Config{}), "a", testSchema, event(1), event(2)) })
	f.until("the batch waits", func() bool {
		return f.value("SELECT count(*) FROM pg_stat_activity WHERE wait_event_type = 'Lock' AND datname = current_database()") == "1"
	})
	commit()
	running.Wait()
	f.want(ledgered, "2 [1, 2]")
}

func TestAClientWhoseWritesAreSlowStaysOutOfGroups(t *testing.T) {
	f := newFixture(t, `CREATE FUNCTION slow() RETURNS boolean IMMUTABLE LANGUAGE plpgsql AS 'BEGIN PERFORM pg_sleep(0.06); RETURN true; END';
		ALTER TABLE event ADD CHECK (slow())`) // as a foreign key without an index is
	w := f.node(Config{Connections: 1})
	q, _ := f.open(w, "a")
	q.Submit(&protocol.Write{ID: 1, Barrier: true}, personOne)
	f.untilLast("a", "1")
	q.Submit(ops(2, strings.Repeat(`{"insert": "event", "row": {"n": 1}},`, 7)+`{"insert": "event", "row": {"n": 1}}`), personOne)
	f.untilLast("a", "2")

	leave, err := w.pool.places.take(f.Context(), "", false)
	if err != nil {
		t.Fatal(err)
	}
	defer leave()
	q.Submit(event(3), personOne)
	f.until("it waits for the connection", func() bool {
		w.pool.users.mu.Lock()
		defer w.pool.users.mu.Unlock()
		if _, shares := w.pool.users.users[sharers]; shares {
			t.Fatal("others could join it, and would wait for it")
		}
		return len(w.pool.users.users) > 1
	})
}

// Audit trails commonly note one actor for each transaction, which no boundary between two writes can undo.
func TestATriggerNeverTakesOneClientsWriteForAnothers(t *testing.T) {
	f := newFixture(t, `CREATE TABLE actor (tx xid8 PRIMARY KEY DEFAULT pg_current_xact_id(), who text);
		CREATE FUNCTION t() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN
			INSERT INTO actor (who) VALUES (NEW.id) ON CONFLICT DO NOTHING;
			NEW.secret := (SELECT who FROM actor WHERE tx = pg_current_xact_id()); RETURN NEW; END $$;
		CREATE TRIGGER t BEFORE INSERT ON doc FOR EACH ROW EXECUTE FUNCTION t()`)
	w := f.node(Config{Connections: 1})
	const clients = 16
	for i := range clients {
		f.runAll(w, fmt.Sprint(i), testSchema, ops(1, newDoc(100+i, "")))
	}
	var running sync.WaitGroup
	for i := range clients {
		running.Go(func() { f.runAll(w, fmt.Sprint(i), testSchema, ops(2, newDoc(200+i, ""))) })
	}
	running.Wait()
	f.want("SELECT count(*) FROM doc WHERE id >= 200 AND secret = id::text", fmt.Sprint(clients))
}
