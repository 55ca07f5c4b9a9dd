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

// dumpHeader is how every script of pg_dump begins, as far as Levada looks.
const dumpHeader = "SET check_function_bodies = false; SET xmloption = content; SET row_security = off"

// psql runs statements in a session of that name, which stays connected.
func (w *world) psql(statements ...string) *pgx.Conn {
	w.Helper()
	conn := pgtest.Connect(w.T, w.Upstream+"&application_name=psql")
	for _, sql := range statements {
		w.until("psql has run "+sql, func() bool { // it may deadlock with the tailer
			_, err := conn.Exec(w.ctx(), sql)
			return err == nil
		})
	}
	return conn
}

func TestClientsAreToldOfARestoreInPlaceByPsql(t *testing.T) {
	t.Parallel()
	const (
		lose        = "DELETE FROM note WHERE id = 1001"
		dropWatcher = "DROP EVENT TRIGGER levada_ddl, levada_start, levada_drop, levada_rewrite; DROP PUBLICATION levada"
	)
	for name, c := range map[string]struct {
		script []string
		told   bool
	}{
		"a dump":                           {[]string{dumpHeader, lose, replaceTable("note")}, true},
		"a dump that has the publication":  {[]string{dumpHeader, lose, dropWatcher, replaceTable("note")}, true},
		"a migration, which is no restore": {[]string{"SET check_function_bodies = false", lose, replaceTable("note")}, false},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			w := start(t, bank, devcluster.Options{})
			u := w.connect(1, client.Options{})
			notes := u.complete(teamNotes, u.team())
			u.save(client.Insert("note", note(1001, 1, "lost")))
			w.must(w.psql(c.script...).Close(w.ctx()))
			w.exec("UPDATE note SET body = 'afterwards' WHERE id = 1")
			u.agree(notes, notesOfTeam, 1)
			if strings.Contains(u.closed(), string(protocol.ClientExpired)) != c.told {
				t.Errorf("its sockets ended with %q", u.closed())
			}
		})
	}
}

func TestNothingIsWrittenWhileARestoreByPsqlPauses(t *testing.T) {
	t.Parallel()
	w := start(t, bank, devcluster.Options{})
	u := w.connect(1, client.Options{})
	u.save(client.Insert("note", note(1001, 1, "before")))
	restorer := w.psql("ALTER TABLE ONLY public.audit ADD PRIMARY KEY (id)")
	w.restore(`DROP EVENT TRIGGER levada_ddl, levada_start, levada_drop, levada_rewrite; DROP PUBLICATION levada;
		ALTER TABLE note DROP CONSTRAINT note_body_check;
		ALTER TABLE levada.ledger RENAME TO lost; CREATE TABLE levada.ledger (LIKE levada.lost INCLUDING ALL);
		INSERT INTO levada.ledger TABLE levada.lost`)
	bad := u.write(client.Insert("note", note(1002, 1, "bad")))
	w.until("the node waits for psql, or has not", func() bool {
		return strings.Contains(w.Nodes[0].Output(), "psql is connected") || w.value("SELECT count(*) FROM note WHERE id = 1002") == "1"
	})
	if _, err := restorer.Exec(w.ctx(), "ALTER TABLE ONLY public.note ADD CHECK (body <> 'bad')"); err != nil {
		t.Fatalf("a write has broken the restore: %v", err)
	}
	_, err := restorer.Exec(w.ctx(), "SELECT count(*) FROM public.note") // an operator's psql holds up nothing
	w.must(err)
	if err := bad.Wait(w.ctx()); err == nil || !strings.Contains(err.Error(), string(protocol.Constraint)) {
		t.Errorf("the write's outcome is %v", err)
	}
}

func TestAQueryOfATableThatWasDroppedForARestoreIsServedAgain(t *testing.T) {
	t.Parallel()
	w := start(t, bank, devcluster.Options{})
	u := w.connect(1, client.Options{})
	notes := u.complete(teamNotes, u.team())
	u.save(client.Insert("note", note(1001, 1, "lost")))
	w.restore("CREATE TABLE backup (LIKE note INCLUDING ALL); INSERT INTO backup SELECT * FROM note WHERE id <> 1001; DROP TABLE note")
	u.refused(notes, protocol.BadQuery, "dropped")
	w.must(w.psql(dumpHeader, "CREATE TABLE note (LIKE backup INCLUDING ALL); INSERT INTO note TABLE backup").Close(w.ctx()))
	u.await("it is served again", startsAt(notes, 1))
	u.agree(notes, notesOfTeam, 1)
}
