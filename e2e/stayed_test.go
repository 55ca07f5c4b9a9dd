package e2e

import (
	"errors"
	"sync/atomic"
	"testing"

	"github.com/levada-sync/levada/client"
	"github.com/levada-sync/levada/internal/dev/devcluster"
	"github.com/levada-sync/levada/internal/dev/localpg"
)

func TestWritesThatOutwaitADumpThatLacksATableAreHeldAndThenSavedOnce(t *testing.T) {
	t.Parallel()
	w, run := startLibrary(t)
	w.exec("CREATE TABLE audit (n int);" + auditBooks)
	u := w.connect(1, client.Options{})
	w.must(insertBook(u).Wait(w.ctx()))
	run(`pg_dump -Fc -f dump "$APP" -T audit -T 'shelf*'`)
	w.pause()
	run(inPlace)
	writes := []*client.Write{insertBook(u), u.runSQL("INSERT INTO audit VALUES (1); INSERT INTO shelf DEFAULT VALUES; RESET ALL", 0)}
	w.untilTried(writes...)
	w.resume()
	u.saveHeld(writes...)
	if got := w.value("SELECT concat((SELECT count(*) FROM book), (SELECT count(*) FROM audit), (SELECT count(*) FROM shelf))"); got != "231" {
		t.Errorf("the numbers of books, audits and shelves are %s", got)
	}
}

func TestATableThatADumpMakesEarlyIsNotTakenForOneThatItLacks(t *testing.T) {
	t.Parallel()
	w, run := startLibrary(t)
	w.exec(`CREATE TABLE report (n int); CREATE TABLE line (n int); CREATE VIEW lines AS TABLE line; CREATE SCHEMA api;
		CREATE FUNCTION api.list(lines) RETURNS SETOF report LANGUAGE sql AS 'TABLE public.report'`)
	run(`pg_dump -Fc -f dump "$APP"`)
	run(inPlace)
	w.levada("resume", "--upstream", w.Upstream).want(1, "Add --whole") // it has found nothing that is lacking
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
				w.resume()
				w.exec(ddl.later)
			})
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
		w.resume()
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
	if err := write.Wait(w.ctx()); !errors.Is(err, client.ErrHeld) || w.value("SELECT count(*) FROM "+table) != "1" {
		w.Errorf("its outcome is %v, and there are %s rows", err, w.value("SELECT count(*) FROM "+table))
	}
}
