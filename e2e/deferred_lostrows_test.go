package e2e

import (
	"sync/atomic"
	"testing"

	"github.com/levada-sync/levada/client"
	"github.com/levada-sync/levada/protocol"
)

func TestAQueuedMutatorReachesNoNewRowByADeferredForeignKey(t *testing.T) {
	t.Parallel()
	const lend = "INSERT INTO loan (book) VALUES ($1)"
	lendByADeferredKey(t, "", lend, "SET CONSTRAINTS ALL IMMEDIATE; SET CONSTRAINTS ALL DEFERRED; "+lend)
}

// lendByADeferredKey queues each mutator for a book of the backup, and for a lost one whose id a new book gets.
func lendByADeferredKey(t *testing.T, ddl string, mutators ...string) {
	w, _ := startLibrary(t)
	w.exec("ALTER TABLE loan ALTER CONSTRAINT loan_book_fkey DEFERRABLE INITIALLY DEFERRED; " + ddl)
	w.exec(addToLibrary("kept"))
	w.untilWitnessed("book", 1)
	restore := w.snapshotDisks()
	var online atomic.Bool
	u := w.connectWhile(1, &online)
	shown := u.complete(books, nil)
	w.exec(addToLibrary("lost"))
	u.agree(shown, "SELECT * FROM book ORDER BY id")
	online.Store(false)
	w.Nodes[0].Kill()
	u.await("it is offline", func(s *client.Snapshot) bool { return !s.Live })
	var kept, lost []*client.Write
	for _, sql := range mutators {
		kept, lost = append(kept, u.runSQL(sql, 1)), append(lost, u.runSQL(sql, 2))
	}
	restore()
	w.exec(addToLibrary("new"))
	w.restart(w.Nodes[0])
	online.Store(true)
	for i, sql := range mutators {
		w.must(kept[i].Wait(w.ctx()))
		if err := lost[i].Wait(w.ctx()); codeOf(err) != protocol.MissingID {
			t.Errorf("%s: the loan of a lost book ended with %v", sql, err)
		}
	}
}

func TestAQueuedMutatorsDeferredTriggerReachesNoNewRowByADeferredForeignKey(t *testing.T) {
	t.Parallel()
	lendByADeferredKey(t, `CREATE FUNCTION lend() RETURNS trigger LANGUAGE plpgsql
			AS $$ BEGIN INSERT INTO loan (book) VALUES (substr(NEW.links->>'book', 2)::int); RETURN NULL; END $$;
		CREATE CONSTRAINT TRIGGER lend AFTER INSERT ON remark INITIALLY DEFERRED FOR EACH ROW EXECUTE FUNCTION lend()`,
		`INSERT INTO remark (links) VALUES ('{"book": "#$1"}')`)
}

func TestAQueuedMutatorThatResetsItsSettingsReachesNoNewRow(t *testing.T) {
	t.Parallel()
	const lend = "INSERT INTO loan (book) VALUES ($1)"
	lendByADeferredKey(t, "", "RESET ALL; "+lend, lend+"; RESET ALL", "UPDATE book SET title = 'edited' WHERE id = $1; RESET ALL",
		"RESET ALL; SET CONSTRAINTS ALL IMMEDIATE; RESET ALL; "+lend,
		"SAVEPOINT a; SET CONSTRAINTS ALL IMMEDIATE; ROLLBACK TO a; RESET ALL; "+lend)
}

func TestAQueuedMutatorThatChecksItsConstraintsEarlyReachesNoNewRow(t *testing.T) {
	t.Parallel()
	const check = "SET CONSTRAINTS ALL IMMEDIATE; "
	steps := []string{"", check, "SET CONSTRAINTS ALL DEFERRED; ", "RESET ALL; ", "SAVEPOINT a; " + check + "ROLLBACK TO a; "}
	var mutators []string
	for _, first := range steps {
		for _, second := range steps {
			mutators = append(mutators, check+first+check+second+"UPDATE book SET title = 'edited' WHERE id = $1")
		}
	}
	lendByADeferredKey(t, "", mutators...)
}
