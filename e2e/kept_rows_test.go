package e2e

import (
	"fmt"
	"sync/atomic"
	"testing"

	"github.com/levada-sync/levada/client"
	"github.com/levada-sync/levada/internal/dev/devcluster"
	"github.com/levada-sync/levada/protocol"
)

func TestADumpWithoutARecordKeepsItsRowsAndNoLaterOnes(t *testing.T) {
	t.Parallel()
	const (
		anew        = freeSlots + afresh + `psql "$APP" -c 'DROP SCHEMA public'; `
		schemaFirst = anew + `pg_restore -d "$APP" --schema-only dump || true; pg_restore -d "$APP" --data-only --disable-triggers dump`
	)
	for name, c := range map[string]struct {
		restore      string
		empty, early bool
	}{
		"the tables are made first":       {restore: schemaFirst},
		"it is empty and the app inserts": {restore: anew + `pg_restore -d "$APP" dump || true`, empty: true, early: true},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			w, run := startLibrary(t)
			if w.exec(addToLibrary("kept")); c.empty {
				w.exec("DELETE FROM book")
			}
			run(`pg_dump -Fc -f dump "$APP" -n public`)
			var online atomic.Bool
			u := w.connectWhile(1, &online)
			shown := u.complete(books, nil)
			w.exec(addToLibrary("lost"))
			u.agree(shown, "SELECT * FROM book ORDER BY id")
			online.Store(false)
			w.Nodes[0].Kill()
			u.await("it is offline", func(s *client.Snapshot) bool { return !s.Live }) // a write that was sent would end as unknown
			kept, lost := u.write(client.Delete("book", client.Values{"id": 1})), u.write(client.Delete("book", client.Values{"id": 2}))
			if run(c.restore); c.early {
				w.exec(addToLibrary("new"))
			}
			w.resume("--wait=0")
			w.restart(w.Nodes[0])
			if online.Store(true); !c.empty {
				w.must(kept.Wait(w.ctx()))
			}
			if err := lost.Wait(w.ctx()); codeOf(err) != protocol.MissingID {
				t.Errorf("the delete of a lost row ended with %v", err)
			}
		})
	}
}

func (w *world) untilReached(column, id string) {
	w.until("the id is on record", func() bool { return w.value("SELECT highest FROM levada.reached WHERE attname = $1", column) == id })
}

// tasksFor refers to a column "no" of the table customer. The text "synced" continues the list of tables.
func tasksFor(customer, kind, synced string) app {
	return app{
		ddl: fmt.Sprintf("CREATE SEQUENCE s; CREATE TABLE customer (%s); CREATE TABLE task (id int PRIMARY KEY, customer %s REFERENCES customer (no))", customer, kind),
		config: `{"tables": {"task": {"columns": ["id", "customer"]}` + synced + `}, "queries": {"tasks": {"from": "task"}},
			"rules": {"task": ` + anybody + `}}`,
	}
}

func TestAQueuedWriteRefersToARowOfTheBackupThatNoInsertShowed(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct{ synced, number string }{
		"its table is not synced": {number: "INSERT INTO customer VALUES (2)"},
		"an update numbers it":    {synced: `, "customer": {"columns": ["id", "no"]}`, number: "UPDATE customer SET no = DEFAULT"},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			w := start(t, tasksFor("id int PRIMARY KEY, no int UNIQUE DEFAULT nextval('s')", "int", c.synced), devcluster.Options{})
			var online atomic.Bool
			u := w.connectWhile(1, &online)
			shown := u.complete(`{"from": "task"}`, nil)
			w.exec("INSERT INTO customer VALUES (1); INSERT INTO task VALUES (1)")
			w.untilReached("no", "1")
			w.exec(c.number)
			w.untilReached("no", "2")
			restore := w.snapshotDisks()
			w.exec("INSERT INTO task VALUES (2)")
			u.agree(shown, "SELECT * FROM task ORDER BY id")
			online.Store(false)
			w.Nodes[0].Kill()
			kept := u.write(client.Insert("task", client.Values{"id": 7, "customer": 2}))
			restore()
			w.exec("UPDATE customer SET no = no")
			w.restart(w.Nodes[0])
			online.Store(true)
			w.must(kept.Wait(w.ctx()))
		})
	}
}

// A node notes the kept ids before each copy, and has only so long for that. So has a write that is judged.
func TestJudgingIDsScansNoUnsyncedTable(t *testing.T) {
	t.Parallel()
	w := start(t, tasksFor("no text PRIMARY KEY DEFAULT 'C-' || nextval('s'), shop int, n serial, UNIQUE (shop, n)", "text", ""), devcluster.Options{})
	w.Nodes[0].Kill()
	tx, err := w.db.Begin(w.ctx())
	w.must(err)
	defer func() { _ = tx.Rollback(w.ctx()) }()
	scans := func() (n int) {
		w.must(tx.QueryRow(w.ctx(), "SELECT seq_scan + idx_scan FROM pg_stat_xact_user_tables WHERE relname = 'customer'").Scan(&n))
		return n
	}
	before := scans()
	_, err = tx.Exec(w.ctx(), "SELECT levada.begin_run(1), levada.note_kept()")
	if w.must(err); scans() != before {
		t.Errorf("the table was scanned %d times", scans()-before)
	}

	const rows = 10_000
	_, err = tx.Exec(w.ctx(), "INSERT INTO customer SELECT 'C-20270109-' || nextval('s') FROM generate_series(1, $1)", rows)
	w.must(err)
	names := fmt.Sprintf(`[{"name": "task", "attname": "customer", "key": "%x", "own": false, "may_be_new": false, "makes": false}]`, "C-20270109-5")
	var lost bool
	var read int
	w.must(tx.QueryRow(w.ctx(), "SELECT levada.names_lost_row(array(SELECT at FROM levada.cut WHERE upto IS NOT NULL), $1, '')", names).Scan(&lost))
	w.must(tx.QueryRow(w.ctx(), "SELECT seq_tup_read FROM pg_stat_xact_user_tables WHERE relname = 'customer'").Scan(&read))
	if !lost || read >= rows {
		t.Errorf("a key from after the cut is lost: %v, after %d rows were read", lost, read)
	}
}

func TestRecordingAnIDDoesNotVisitEveryUnsyncedTable(t *testing.T) {
	t.Parallel()
	w := start(t, openTables(`CREATE TABLE t0 (id serial PRIMARY KEY);
		DO $$ BEGIN FOR i IN 1..100 LOOP
			EXECUTE format('CREATE TABLE t%s (id serial PRIMARY KEY, parent int REFERENCES t%s)', i, i - 1);
		END LOOP; END $$;
		CREATE TABLE task (id serial PRIMARY KEY, parent int REFERENCES t100)`, "task"), devcluster.Options{})
	w.Nodes[0].Kill()
	tx, err := w.db.Begin(w.ctx())
	w.must(err)
	defer func() { _ = tx.Rollback(w.ctx()) }()
	const searches = "SELECT seq_scan + idx_scan FROM pg_stat_xact_user_tables WHERE relname = 'reached'"
	var before, after int
	w.must(tx.QueryRow(w.ctx(), searches).Scan(&before))
	_, err = tx.Exec(w.ctx(), `SELECT levada.witness('{"task": {"id": {"Low": 1, "High": 1}}}', false), levada.sample('{task}')`)
	w.must(err)
	if w.must(tx.QueryRow(w.ctx(), searches).Scan(&after)); after-before >= 100 {
		t.Errorf("one id cost %d searches of the record", after-before)
	}
}
