package e2e

import (
	"errors"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/levada-sync/levada/client"
	"github.com/levada-sync/levada/internal/dev/devcluster"
	"github.com/levada-sync/levada/internal/dev/localpg"
	"github.com/levada-sync/levada/protocol"
)

func TestAWriteOutwaitsTheRestoreOfADumpWithoutAnUnsyncedTable(t *testing.T) {
	t.Parallel()
	w, run := startLibrary(t)
	u := w.connect(1, client.Options{})
	insert, temporary := client.InsertNew("book", "id", nil)
	u.save(insert)
	w.exec(`CREATE TABLE audit (n int PRIMARY KEY); INSERT INTO audit VALUES (1);
		CREATE FUNCTION once() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN INSERT INTO audit VALUES (1); RETURN NULL; END';
		CREATE TRIGGER once AFTER INSERT ON loan FOR EACH ROW EXECUTE FUNCTION once()`)
	run(`pg_dump -Fc -f dump "$APP" -T audit`)
	run(inPlace)

	writes := []*client.Write{
		u.runSQL("INSERT INTO shelf DEFAULT VALUES", 0),
		u.write(client.Update("book", client.Values{"id": temporary, "title": "edited"})),
	}
	loan, _ := client.InsertNew("loan", "id", nil)
	refused := u.write(loan)
	w.untilTried(writes...)
	w.resume()
	for _, write := range writes {
		if err := write.Wait(w.ctx()); err != nil {
			t.Errorf("a write that had only waited was dropped: %v", err)
		}
	}
	if err := refused.Wait(w.ctx()); !errors.Is(err, client.ErrUnknown) {
		t.Errorf("an insert whose trigger may have met its own row has the outcome %v", err)
	}
}

func TestWritesOutwaitTheRestoreOfADumpThatLacksOtherTables(t *testing.T) {
	t.Parallel()
	w, run := startLibrary(t)
	u := w.connect(1, client.Options{})
	w.exec(`CREATE TABLE audit (n int PRIMARY KEY); INSERT INTO audit VALUES (1); CREATE TABLE late (n int);
		CREATE FUNCTION audit() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN DELETE FROM audit; RETURN NULL; END';
		CREATE CONSTRAINT TRIGGER audit AFTER INSERT ON late INITIALLY DEFERRED FOR EACH ROW EXECUTE FUNCTION audit();
		CREATE FUNCTION shelve() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN INSERT INTO shelf DEFAULT VALUES; RETURN NULL; END';
		CREATE CONSTRAINT TRIGGER shelve AFTER INSERT ON loan INITIALLY DEFERRED FOR EACH ROW EXECUTE FUNCTION shelve()`)
	insert := func(table, title string) *client.Write {
		op, _ := client.InsertNew(table, "id", client.Values{"title": title})
		return u.write(op)
	}
	w.must(insert("book", "100").Wait(w.ctx()))
	run(`pg_dump -Fc -f dump "$APP" -T audit -T 'shelf*'`)
	w.must(insert("book", "101").Wait(w.ctx()))
	run(inPlace)

	cases := []struct {
		name  string
		write *client.Write
		want  error
	}{
		{"a mutator", u.runSQL("INSERT INTO book (title) VALUES (102)", 0), nil},
		{"a mutator that writes such a table", u.runSQL("INSERT INTO book (title) VALUES (0); INSERT INTO audit VALUES (2)", 0), client.ErrUnknown},
		{"a mutator that only reads it", u.runSQL("INSERT INTO book (title) SELECT 102 + n FROM audit", 0), client.ErrUnknown},
		{"a mutator that resets its settings", u.runSQL("INSERT INTO audit VALUES (3); RESET ALL", 0), client.ErrUnknown},
		{"a mutator that may have met its own row", u.runSQL("INSERT INTO audit VALUES (1)", 0), client.ErrUnknown},
		{"a mutator whose deferred trigger writes it", u.runSQL("INSERT INTO late VALUES (1)", 0), client.ErrUnknown},
		{"a mutator that checks early", u.runSQL("SET CONSTRAINTS ALL IMMEDIATE; TRUNCATE audit", 0), client.ErrUnknown},
		{"an insert", insert("book", "104"), nil},
		{"an insert into such a table", insert("shelf", "1"), client.ErrUnknown},
		{"an insert whose deferred trigger writes it", insert("loan", "1"), client.ErrUnknown},
		{"a later insert", insert("book", "105"), nil},
	}
	w.untilTried(cases[0].write)
	w.resume()
	for _, c := range cases {
		if err := c.write.Wait(w.ctx()); !errors.Is(err, c.want) {
			t.Errorf("%s has the outcome %v", c.name, err)
		}
	}
	const rows = "SELECT concat(array(SELECT title FROM book ORDER BY 1), array(TABLE audit), array(SELECT id FROM shelf))"
	if got := w.value(rows); got != "{100,102,104,105}{1}{}" {
		t.Errorf("the tables have %s", got)
	}
	w.must(u.runSQL("INSERT INTO audit VALUES (2)", 0).Wait(w.ctx()))
	w.must(insert("shelf", "1").Wait(w.ctx()))
}

func TestATableThatADumpMakesEarlyIsNotTakenForOneThatItLacks(t *testing.T) {
	t.Parallel()
	w, run := startLibrary(t)
	w.exec(`CREATE TABLE report (n int); CREATE TABLE line (n int); CREATE VIEW lines AS TABLE line; CREATE SCHEMA api;
		CREATE FUNCTION api.list(lines) RETURNS SETOF report LANGUAGE sql AS 'TABLE public.report'`)
	run(`pg_dump -Fc -f dump "$APP"`)
	run(inPlace)
	said := w.levada("resume", "--upstream", w.Upstream)
	if said.want(0); strings.Contains(said.text, string(protocol.ClientExpired)) {
		t.Error(said.text)
	}
}

func TestAWriteToATableThatTheDumpLacksIsNotAppliedAgain(t *testing.T) {
	t.Parallel()
	restoreWithoutAWrittenTable(t, "shelf", inPlace)
}

// The later table keeps the schema levada in place, as a later release's tables do.
func TestAWriteToAFunctionsTableThatTheDumpLacksIsNotAppliedAgain(t *testing.T) {
	t.Parallel()
	restoreWithoutAWrittenTable(t, "report", `psql "$APP" -c "CREATE TABLE levada.later (); CREATE SCHEMA api;
		CREATE FUNCTION api.list() RETURNS SETOF report LANGUAGE sql AS 'TABLE public.report'"; `+inPlace+" || true")
}

// auditBooks has every new book add a row to the unsynced table audit.
const auditBooks = `CREATE OR REPLACE FUNCTION audit() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN INSERT INTO audit DEFAULT VALUES; RETURN NULL; END';
	CREATE TRIGGER audit AFTER INSERT ON book FOR EACH ROW EXECUTE FUNCTION audit()`

func insertBook(u *user) *client.Write {
	op, _ := client.InsertNew("book", "id", nil)
	return u.write(op)
}

func TestARowOperationDoesNotWriteAgainToAnUnsyncedTableThatTheDumpLacks(t *testing.T) {
	t.Parallel()
	for name, ddl := range map[string]string{
		"by a trigger": auditBooks,
		"by a default": `CREATE FUNCTION audit() RETURNS int LANGUAGE plpgsql AS 'BEGIN INSERT INTO audit DEFAULT VALUES; RETURN 1; END';
			ALTER TABLE book ALTER title SET DEFAULT audit()`,
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			restoreWithoutATableOf(t, "audit", inPlace, insertBook, ddl)
		})
	}
}

func TestWithoutMutatorsATriggerDoesNotWriteAgainToATableThatTheDumpLacks(t *testing.T) {
	t.Parallel()
	for name, ddl := range map[string]struct{ dumped, later string }{
		"the dump has the trigger":   {dumped: auditBooks},
		"a migration brings it back": {later: auditBooks},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			bin := postgresWithPgDump(t)
			w := start(t, lending, devcluster.Options{Postgres: localpg.Options{Bin: bin}})
			run := w.mustRunPrograms(bin)
			w.exec(ddl.dumped)
			u := w.connect(1, client.Options{})
			u.complete(books, nil)
			run(`pg_dump -Fc -f dump "$APP"`)
			w.exec("CREATE TABLE audit (n int);" + ddl.later)
			w.wantOneRowAfter("audit", func() *client.Write { return insertBook(u) }, func() {
				run(inPlace)
				w.resume("--wait=0")
				w.exec(ddl.later)
			})
		})
	}
}

func TestATemporaryIDOutlastsADumpWithoutATableThatNoClientWrites(t *testing.T) {
	t.Parallel()
	catalogued := app{
		ddl: "CREATE TABLE book (id serial PRIMARY KEY, title text); CREATE TABLE catalog (id int PRIMARY KEY)",
		config: `{"tables": {"book": {"columns": ["id", "title"]}, "catalog": {"columns": ["id"]}},
			"queries": {"books": ` + books + `}, "rules": {"book": ` + anybody + `, "catalog": {"read": true}}}`,
	}
	for name, c := range map[string]struct {
		function string
		expires  bool
	}{
		"beside a function of the app's": {"public.touch", true},
		"beside one of the relay's":      {"levada_relay.touch", false},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			bin := postgresWithPgDump(t)
			w := start(t, catalogued, devcluster.Options{Postgres: localpg.Options{Bin: bin}})
			run := w.mustRunPrograms(bin)
			w.exec("CREATE SCHEMA IF NOT EXISTS levada_relay; CREATE FUNCTION " + c.function + "() RETURNS void LANGUAGE plpgsql AS 'BEGIN END'")
			var online atomic.Bool
			u := w.connectWhile(1, &online)
			insert, temporary := client.InsertNew("book", "id", nil)
			u.save(insert)
			online.Store(false)
			w.Nodes[0].Kill()
			u.await("it is offline", func(s *client.Snapshot) bool { return !s.Live })
			edit := u.write(client.Update("book", client.Values{"id": temporary, "title": "edited"}))
			run(`pg_dump -Fc -f dump "$APP" -T catalog`)
			run(inPlace)
			said := w.levada("resume", "--wait=0", "--upstream", w.Upstream)
			if said.want(0); strings.Contains(said.text, string(protocol.ClientExpired)) != c.expires {
				t.Error(said.text)
			}
			w.restart(w.Nodes[0])
			online.Store(true)
			w.must(edit.Wait(w.ctx()))
		})
	}
}

func restoreWithoutAWrittenTable(t *testing.T, table, restore string) {
	restoreWithoutATableOf(t, table, restore, func(u *user) *client.Write { return u.runSQL("INSERT INTO "+table+" DEFAULT VALUES", 0) }, "")
}

// restoreWithoutATableOf restores a dump that lacks the table to which a write has just added a row.
func restoreWithoutATableOf(t *testing.T, table, restore string, send func(*user) *client.Write, ddl string) {
	w, run := startLibrary(t)
	w.exec(ddl)
	var online atomic.Bool
	u := w.connectWhile(1, &online)
	u.complete(books, nil)
	run(`pg_dump -Fc -f dump "$APP" -T '` + table + "*'")
	w.exec("CREATE TABLE IF NOT EXISTS " + table + " (n int)")
	w.wantOneRowAfter(table, func() *client.Write { return send(u) }, func() {
		run(restore)
		w.resume("--wait=0")
	})
}

// wantOneRowAfter has a write add a row to a table, and checks that it adds no other after a restore.
func (w *world) wantOneRowAfter(table string, send func() *client.Write, restore func()) {
	// The write commits only once its node is dead, so its client does not hear of that.
	w.exec(`CREATE SCHEMA slow; CREATE FUNCTION slow.down() RETURNS trigger LANGUAGE plpgsql SET lock_timeout = 0
			AS 'BEGIN PERFORM pg_advisory_xact_lock(7); RETURN NULL; END';
		CREATE CONSTRAINT TRIGGER slow AFTER INSERT ON levada.ledger INITIALLY DEFERRED FOR EACH ROW EXECUTE FUNCTION slow.down()`)
	gate, err := w.db.Begin(w.ctx())
	w.must(err)
	_, err = gate.Exec(w.ctx(), "SELECT pg_advisory_xact_lock(7)")
	w.must(err)
	write := send()
	w.until("the write is at its commit", func() bool {
		return w.value("SELECT count(*) FROM pg_locks WHERE (locktype, objid, granted) = ('advisory', 7, false)") == "1"
	})
	w.Nodes[0].Pause()
	w.must(gate.Rollback(w.ctx()))
	w.until("it has committed", func() bool { return w.value("SELECT count(*) FROM "+table) == "1" })
	w.Nodes[0].Kill()

	restore()
	w.restart(w.Nodes[0])
	if err := write.Wait(w.ctx()); !errors.Is(err, client.ErrUnknown) || w.value("SELECT count(*) FROM "+table) != "1" {
		w.Errorf("its outcome is %v, and there are %s rows", err, w.value("SELECT count(*) FROM "+table))
	}
}
