package write

import (
	"testing"

	"github.com/levada-sync/levada/internal/dev/localpg"
	"github.com/levada-sync/levada/internal/dev/localpg/pgtest"
)

func TestAMultixactIsNotTakenForTheTransactionWithItsNumber(t *testing.T) {
	url := pgtest.Server(t, localpg.Options{Settings: map[string]string{"autovacuum": "off"}}).URL("postgres")
	pgtest.Exec(t, url, testDDL, "INSERT INTO event SELECT generate_series(1, 50), 0")
	if err := Install(t.Context(), url); err != nil {
		t.Fatal(err)
	}
	f := &fixture{T: t, url: url, conn: pgtest.Connect(t, url)}

	// Each row has a locker of its own, so a transaction that locks them all makes fifty multixacts.
	defer f.begin(`DO $$ BEGIN FOR i IN 1..50 LOOP
		BEGIN PERFORM FROM event WHERE id = i FOR KEY SHARE; EXCEPTION WHEN OTHERS THEN RAISE; END;
	END LOOP; END $$`)()
	for range 40 {
		f.exec("SELECT FROM event FOR KEY SHARE")
	}
	defer f.begin("UPDATE event SET n = 1 WHERE id = 1")()
	for range 5000 {
		f.exec("BEGIN")
		if f.value("SELECT xmax = pg_current_xact_id()::xid FROM event WHERE id = 1") == "true" {
			if f.value("SELECT levada.changed_here(xmax) FROM event WHERE id = 1") == "true" {
				t.Error("another's change passed for the transaction's own")
			}
			return
		}
		f.exec("COMMIT")
	}
	t.Fatal("the two counters never met")
}

// An id that committed before the snapshot can be a multixact's number, but cannot have changed what the snapshot shows.
func TestOnlyWhatCommittedAfterTheSnapshotIsConcurrent(t *testing.T) {
	url := pgtest.Server(t, localpg.Options{Settings: map[string]string{"autovacuum": "off"}}).URL("postgres")
	pgtest.Exec(t, url, testDDL)
	if err := Install(t.Context(), url); err != nil {
		t.Fatal(err)
	}
	f := &fixture{T: t, url: url, conn: pgtest.Connect(t, url)}
	defer f.begin("INSERT INTO fixed VALUES (1)")() // stays open
	f.exec("INSERT INTO event VALUES (1, 0), (2, 0), (3, 0), (4, 0)")
	commit := f.begin("UPDATE event SET n = 1 WHERE id = 2; SAVEPOINT s; UPDATE event SET n = 1 WHERE id = 3")
	f.exec("INSERT INTO fixed VALUES (2)") // the snapshot ends after the subtransaction
	f.exec("BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT pg_current_xact_id()")
	commit()
	f.begin("UPDATE event SET n = 1 WHERE id = 4")()
	f.want("SELECT levada.concurrent(xmin) FROM event WHERE id = 1", "false")
	f.want("SELECT string_agg(id::text, ' ' ORDER BY id) FROM event WHERE id > 1 AND levada.concurrent(xmax)", "2 3 4")
}
