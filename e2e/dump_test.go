package e2e

import (
	"strings"
	"testing"

	"github.com/jackc/pgx/v5"

	"github.com/levada-sync/levada/client"
	"github.com/levada-sync/levada/internal/dev/devcluster"
	"github.com/levada-sync/levada/internal/dev/localpg/pgtest"
	"github.com/levada-sync/levada/protocol"
)

// Not every Postgres of the tests comes with pg_dump, so these tests do by hand what a restore does.

const dropLevada = "DROP SCHEMA levada CASCADE; DROP PUBLICATION levada; "

// restore tries again, since it may deadlock with the tailer.
func (w *world) restore(sql string) {
	w.Helper()
	w.until("the restore is through", func() bool {
		_, err := w.db.Exec(w.ctx(), sql)
		return err == nil
	})
}

func TestNothingIsWrittenWhileADumpIsBeingRestored(t *testing.T) {
	t.Parallel()
	for program, work := range map[string]string{"pg_restore": "SELECT", "psql": "BEGIN; CREATE INDEX ON audit (n)"} {
		t.Run(program, func(t *testing.T) {
			t.Parallel()
			w := start(t, bank, devcluster.Options{})
			u := w.connect(1, client.Options{})
			u.save(client.Insert("note", note(1001, 1, "before")))
			restorer := pgtest.Connect(t, w.Upstream+"&application_name="+program)
			_, err := restorer.Exec(w.ctx(), work)
			w.must(err)
			w.restore(`DROP EVENT TRIGGER levada_ddl, levada_start, levada_drop, levada_rewrite; DROP PUBLICATION levada;
				ALTER TABLE note DROP CONSTRAINT note_body_check; DROP TABLE IF EXISTS levada.record;
				ALTER TABLE levada.ledger RENAME TO lost; CREATE TABLE levada.ledger (LIKE levada.lost INCLUDING ALL);
				INSERT INTO levada.ledger TABLE levada.lost`)

			bad := u.write(client.Insert("note", note(1002, 1, "bad")))
			const made = `SELECT EXISTS (SELECT FROM note WHERE id = 1002) OR EXISTS (SELECT FROM pg_publication)
				OR to_regclass('levada.record') IS NOT NULL`
			w.until("the node holds back, or has not", func() bool {
				return strings.Contains(w.Nodes[0].Output(), "a restore seems to be under way") && w.stat("write_retries") >= 3 ||
					w.value(made) == "true"
			})
			if w.value(made) == "true" {
				t.Fatal("the node has changed a database that is half restored")
			}
			w.exec("ALTER TABLE note ADD CHECK (body <> 'bad'); CREATE PUBLICATION levada")
			w.must(restorer.Close(w.ctx()))
			if err := bad.Wait(w.ctx()); err == nil || !strings.Contains(err.Error(), string(protocol.Constraint)) {
				t.Errorf("the write's outcome is %v", err)
			}
		})
	}
}

func TestARestoreWithoutTheSchemaLevadaIsFollowedThoughAnEmptyOneWasMade(t *testing.T) {
	t.Parallel()
	w := start(t, bank, devcluster.Options{})
	u := w.connect(1, client.Options{})
	notes := u.complete(teamNotes, u.team())
	w.restore(dropLevada + "DELETE FROM note WHERE id = 1; CREATE SCHEMA levada")
	u.agree(notes, notesOfTeam, 1)
}

func TestARestoreWithoutTheSchemaLevadaKeepsTheBackendsGrants(t *testing.T) {
	t.Parallel()
	w := start(t, bank, devcluster.Options{})
	w.exec(`CREATE ROLE "the backend"; GRANT USAGE ON SCHEMA levada TO "the backend";
		GRANT EXECUTE ON FUNCTION levada.claim(text), levada.report(text, text) TO "the backend"`)
	w.must(w.Nodes[0].Stop()) // or it could take seconds to notice
	w.restart(w.Nodes[0])
	u := w.connect(1, client.Options{})
	notes := u.complete(teamNotes, u.team())
	w.restore(dropLevada + "DELETE FROM note WHERE id = 1")
	u.agree(notes, notesOfTeam, 1)
	w.exec(`SET LOCAL ROLE "the backend"; SELECT levada.claim('1:0:' || extract(epoch FROM now())::int8 || ':c'),
		levada.report('1:0:0:c', '{}')`)
}

func TestARestoreWithoutTheSchemaLevadaSyncsNoExcludedColumnUnderItsOldName(t *testing.T) {
	t.Parallel()
	w := start(t, bank.but(`"columns": ["id", "team", "balance"]`, `"exclude": ["pin"]`), devcluster.Options{})
	u := w.connect(1, client.Options{})
	accounts := u.complete(teamAccounts, u.team())
	w.restore(dropLevada + "ALTER TABLE account RENAME pin TO code; DELETE FROM account WHERE id = 1")
	u.refused(accounts, protocol.Migrating, goneBack)
	w.apply(bank.but(bankColumns, `"exclude": ["code"]`))
	u.await("it has followed the restore", func(s *client.Snapshot) bool {
		rows := s.Results[accounts.ID()].Rows
		return len(rows) > 0 && rows[0].Get("id") != int64(1)
	})
	if code := u.Snapshot().Results[accounts.ID()].Rows[0].Get("code"); code != nil {
		t.Errorf("it was sent %v", code)
	}
}

func TestARestoreOfAnEarlierReleasesSchemaIsFollowed(t *testing.T) {
	t.Parallel()
	w := start(t, bank, devcluster.Options{})
	u := w.connect(1, client.Options{})
	notes := u.complete(teamNotes, u.team())
	w.restore(`UPDATE levada.meta SET version = 1; DROP FUNCTION levada.polled, levada.claim, levada.advance_from CASCADE;
		DELETE FROM note WHERE id = 1`)
	w.must(w.Postgres.Restart(w.ctx()))
	w.db.Reset()
	u.save(client.Insert("note", note(1001, 1, "after")))
	u.agree(notes, notesOfTeam, 1)
}

// replaceTable does to a table what the restore of a dump does in place.
func replaceTable(name string) string {
	return strings.ReplaceAll(`CREATE TABLE restored (LIKE @ INCLUDING ALL); INSERT INTO restored TABLE @;
		ALTER TABLE @ DROP CONSTRAINT @_pkey; DROP TABLE @; ALTER TABLE restored RENAME TO @; `, "@", name)
}

// restoreInPlace loses a saved write, in a session of that program that is still connected.
func (w *world) restoreInPlace(program string, tables ...string) *pgx.Conn {
	w.Helper()
	sql := "DELETE FROM note WHERE id = 1001; "
	for _, name := range tables {
		sql += replaceTable(name)
	}
	restorer := pgtest.Connect(w.T, w.Upstream+"&application_name="+program)
	w.until("the tables are replaced", func() bool { // it may deadlock with the tailer
		_, err := restorer.Exec(w.ctx(), sql)
		return err == nil
	})
	return restorer
}

var bankTables = []string{"member", "account", "note", "tally", "sealed"}

func TestPgRestoreInPlaceIsNotTakenForAMigration(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		tables []string
		lost   bool
	}{
		"of all tables":                  {bankTables, true},
		"of all but one":                 {bankTables[:len(bankTables)-1], true},
		"of one that a client wrote":     {[]string{"note"}, true},
		"of one that only the app wrote": {[]string{"account"}, false},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			w := start(t, bank, devcluster.Options{})
			u := w.connect(1, client.Options{})
			notes := u.complete(teamNotes, u.team())
			w.exec("UPDATE account SET balance = 0")
			u.save(client.Insert("note", note(1001, 1, "lost")))
			restorer := w.restoreInPlace("pg_restore", c.tables...)
			if w.value("SELECT levada.claim('1:0:' || extract(epoch FROM now())::int8 || ':c')") != "false" {
				t.Error("a write was let in")
			}
			w.must(restorer.Close(w.ctx()))
			u.agree(notes, notesOfTeam, 1)
			if told := strings.Contains(u.closed(), string(protocol.ClientExpired)); told != c.lost {
				t.Fatalf("its sockets ended with %q", u.closed())
			}
			u.save(client.Insert("note", note(1002, 1, "after")))
		})
	}
}

func TestARestoreSyncsNoColumnThatWasExcludedUntilItWasDropped(t *testing.T) {
	t.Parallel()
	const columns = `"columns": ["id", "team", "balance"]`
	const back = "ALTER TABLE account ADD pin text DEFAULT 'secret'; DELETE FROM account WHERE id = 1; "
	for name, restore := range map[string]string{
		"without the schema": dropLevada + back,
		"in place": `CREATE TABLE restored (LIKE account INCLUDING ALL, pin text DEFAULT 'secret');
			INSERT INTO restored SELECT * FROM account WHERE id <> 1; DROP TABLE account; ALTER TABLE restored RENAME TO account`,
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			w := start(t, bank.but(columns, `"exclude": ["pin"]`), devcluster.Options{})
			u := w.connect(1, client.Options{})
			accounts := u.complete(teamAccounts, u.team())
			w.exec("ALTER TABLE account DROP pin")
			w.apply(bank.but(columns, `"exclude": []`))
			u.save(client.Insert("note", note(1001, 1, "the tailer has seen all that")))
			w.restore("SET LOCAL application_name = pg_restore; " + restore)
			if name == "without the schema" { // the column stays hidden even once the table is open again
				u.refused(accounts, protocol.Migrating, goneBack)
				w.apply(bank.but(columns, `"exclude": []`))
			}
			u.await("it has followed the restore", func(s *client.Snapshot) bool {
				rows := s.Results[accounts.ID()].Rows
				return len(rows) > 0 && rows[0].Get("id") != int64(1)
			})
			if pin := u.Snapshot().Results[accounts.ID()].Rows[0].Get("pin"); pin != nil {
				t.Errorf("it was sent %v", pin)
			}
		})
	}
}

func TestARestoreSyncsNoExcludedColumnThatWasRenamedAndThenDropped(t *testing.T) {
	t.Parallel()
	const columns = `"columns": ["id", "team", "balance"]`
	w := start(t, bank.but(columns, `"exclude": ["pin"]`), devcluster.Options{})
	u := w.connect(1, client.Options{})
	accounts := u.complete(teamAccounts, u.team())
	w.exec("ALTER TABLE account RENAME pin TO code")
	w.exec("ALTER TABLE account DROP code")
	w.apply(bank.but(columns, `"exclude": []`))
	u.save(client.Insert("note", note(1001, 1, "the tailer has seen all that")))
	w.restore(`SET LOCAL application_name = pg_restore;
		CREATE TABLE restored (LIKE account INCLUDING ALL, code text DEFAULT 'secret');
		INSERT INTO restored SELECT * FROM account WHERE id <> 1; DROP TABLE account; ALTER TABLE restored RENAME TO account`)
	u.await("it has followed the restore", func(s *client.Snapshot) bool {
		rows := s.Results[accounts.ID()].Rows
		return len(rows) > 0 && rows[0].Get("id") != int64(1)
	})
	if code := u.Snapshot().Results[accounts.ID()].Rows[0].Get("code"); code != nil {
		t.Errorf("it was sent %v", code)
	}
}
