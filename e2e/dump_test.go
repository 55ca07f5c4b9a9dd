package e2e

import (
	"os"
	"slices"
	"strings"
	"testing"

	"github.com/levada-sync/levada/client"
	"github.com/levada-sync/levada/internal/dev/devcluster"
	"github.com/levada-sync/levada/protocol"
)

// These tests do by hand what a restore does, so that they can pause it anywhere.

const dropLevada = "DROP SCHEMA levada CASCADE; DROP PUBLICATION levada; "

// restore tries again, since it may deadlock with the tailer.
func (w *world) restore(sql string) {
	w.Helper()
	w.until("the restore is through", func() bool {
		_, err := w.db.Exec(w.ctx(), sql)
		return err == nil
	})
}

func (w *world) pause() {
	w.Helper()
	w.levada("pause", "--upstream", w.Upstream).want(0)
}

func (w *world) resume(flags ...string) {
	w.Helper()
	if w.hasCards && !slices.Contains(flags, "--migrated") {
		flags = append(flags, "--skip-ids=cards=0")
	}
	w.must(w.Resume(w.ctx(), flags...))
}

// resumeSkippingNothing lets writes go on after lost commits, and lets new rows take the lost ones' ids.
func (w *world) resumeSkippingNothing() {
	w.Helper()
	w.resume("--skip-ids=0")
}

func (w *world) untilResumeIsAskedFor() {
	w.Helper()
	w.until("the status asks for levada resume", func() bool {
		return strings.Contains(w.levada("status", "--admin", w.Nodes[0].Admin).text, "Writes wait, because")
	})
}

// untilTried returns once the node has tried the writes that wait some more times.
func (w *world) untilTried(writes ...*client.Write) {
	w.Helper()
	before := w.stat("write_retries")
	w.until("the node has tried again", func() bool {
		for _, write := range writes {
			select {
			case <-write.Done():
				w.Fatalf("a write has not waited, and its outcome is %v", write.Wait(w.ctx()))
			default:
			}
		}
		return w.stat("write_retries") >= before+3
	})
}

func TestNothingIsWrittenWhileADumpIsBeingRestored(t *testing.T) {
	t.Parallel()
	w := start(t, bank, devcluster.Options{})
	u := w.connect(1, client.Options{})
	u.save(client.Insert("note", note(1001, 1, "before")))
	w.restore(`DROP EVENT TRIGGER levada_ddl, levada_start, levada_drop, levada_rewrite; DROP PUBLICATION levada;
		ALTER TABLE note DROP CONSTRAINT note_body_check; DROP TABLE IF EXISTS levada.record;
		ALTER TABLE levada.ledger RENAME TO lost; CREATE TABLE levada.ledger (LIKE levada.lost INCLUDING ALL);
		INSERT INTO levada.ledger TABLE levada.lost; ` + replaceTable("note") + replaceTable("tally"))

	bad, good := u.write(client.Insert("note", note(1002, 1, "bad"))), u.write(client.Insert("note", note(1003, 1, "good")))
	w.untilResumeIsAskedFor()
	w.untilTried(bad, good)
	w.until("the tailer holds back", func() bool { return strings.Contains(w.Nodes[0].Output(), "run levada resume") })
	if w.value("SELECT EXISTS (SELECT FROM pg_publication) OR to_regclass('levada.record') IS NOT NULL") == "true" {
		t.Fatal("the node has changed a database that is half restored")
	}
	w.exec("ALTER TABLE note ADD CHECK (body <> 'bad'); CREATE PUBLICATION levada")
	w.resume("--whole")
	if err := bad.Wait(w.ctx()); err == nil || !strings.Contains(err.Error(), string(protocol.Constraint)) {
		t.Errorf("the write's outcome is %v", err)
	}
	w.must(good.Wait(w.ctx()))
}

func TestANodeWithAnEmptyFolderWaitsForResumeAndKeepsTheDatabasesName(t *testing.T) {
	t.Parallel()
	w := start(t, bank, devcluster.Options{LogServers: 1, Nodes: 2})
	for _, node := range w.Nodes {
		w.must(node.Stop())
	}
	w.must(os.RemoveAll(w.Nodes[0].Data))
	w.restore(dropLevada)
	started := make(chan error, 1)
	go func() { started <- w.Nodes[0].Restart(t.Context()) }()
	w.untilResumeIsAskedFor()
	w.levada("apply", "--upstream", w.Upstream).want(1, "levada resume")
	w.resume()
	w.must(<-started)
	w.restart(w.Nodes[1])
	w.connect(1, client.Options{}).save(client.Insert("note", note(1001, 1, "after")))
}

func TestARestoreWithoutTheSchemaLevadaIsFollowedThoughAnEmptyOneWasMade(t *testing.T) {
	t.Parallel()
	w := start(t, bank, devcluster.Options{})
	u := w.connect(1, client.Options{})
	notes := u.complete(teamNotes, u.team())
	w.restore(dropLevada + "DELETE FROM note WHERE id = 1; CREATE SCHEMA levada")
	w.resume()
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
	w.resume()
	u.agree(notes, notesOfTeam, 1)
	w.exec(`SET LOCAL ROLE "the backend"; SELECT levada.claim('1:0:' || extract(epoch FROM now())::int8 || ':c'),
		levada.report('1:0:0:c', '{}')`)
}

func TestANodeThatNeverHadTheSlotKeepsTheBackendsGrantsToo(t *testing.T) {
	t.Parallel()
	w := start(t, bank, devcluster.Options{LogServers: 1, Nodes: 2})
	w.must(w.Nodes[1].Stop())
	w.exec("CREATE ROLE backend; GRANT EXECUTE ON FUNCTION levada.claim(text) TO backend")
	w.connect(1, client.Options{}).save(client.Insert("note", note(1001, 1, "node 0 has the slot")))
	w.restart(w.Nodes[1])
	w.until("it has found the slot taken, and reads along", func() bool {
		return w.value("SELECT count(*) FROM pg_replication_slots") == "2"
	})
	w.Nodes[1].Pause()
	w.Nodes[0].Kill()
	w.restore("SELECT pg_terminate_backend(pid) FROM pg_stat_activity WHERE application_name LIKE 'levada-%'; " + dropLevada)
	w.resume()
	w.Nodes[1].Resume()
	w.until("the backend may claim", func() bool {
		return w.value("SELECT has_function_privilege('backend', 'levada.claim(text)', 'execute')") == "true"
	})
}

func TestANodeWithAnEmptyFolderSyncsNoColumnThatARestoreBringsBack(t *testing.T) {
	t.Parallel()
	for name, open := range map[string]func(*world){
		"until a node has its folder": func(w *world) { w.restart(w.Nodes[1]) },
		"until the table has a list": func(w *world) {
			w.writeFile(bank.but(`"note": {}`, `"note": {"columns": ["id", "team", "body"]}`).but(`"member": {}`, `"member": {"columns": ["team", "person"]}`))
			w.levada("apply", "--upstream", w.Upstream).want(0)
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			w := start(t, bank, devcluster.Options{LogServers: 1, Nodes: 2})
			w.must(w.Nodes[1].Stop())
			w.must(w.Nodes[0].Wipe())
			w.restore(dropLevada + "ALTER TABLE note ADD salary int DEFAULT 1")
			w.resume()
			w.restart(w.Nodes[0])
			u := w.connect(1, client.Options{Addrs: w.Addrs()[:1]})
			notes := u.open(teamNotes, u.team())
			u.refused(notes, protocol.Migrating, "levada apply")
			w.until("the status says why", func() bool {
				return strings.Contains(w.levada("status", "--admin", w.Nodes[0].Admin).text, "never synced")
			})
			open(w)
			u.agree(notes, "SELECT id, team, body FROM note WHERE team = 1 ORDER BY id")
		})
	}
}

func TestARestoredTableThatNoCopyHasStaysClosedUntilItHasAList(t *testing.T) {
	t.Parallel()
	w := start(t, openTables("CREATE TABLE person (id int PRIMARY KEY)", "person"), devcluster.Options{})
	u := w.connect(1, client.Options{})
	marks, people := u.complete(`{"from": "mark"}`, nil), u.complete(`{"from": "person"}`, nil)
	w.exec("DROP TABLE person")
	u.refused(people, protocol.Migrating, "levada apply")
	w.must(w.Nodes[0].Stop())
	w.restore(dropLevada + `CREATE TABLE person (id int PRIMARY KEY, reset_token text);
		INSERT INTO person VALUES (1, 'secret'); INSERT INTO mark VALUES (2, 0)`)
	w.resume()
	w.restart(w.Nodes[0])
	u.agree(marks, "SELECT id, n FROM mark ORDER BY id")
	u.refused(u.open(`{"from": "person", "limit": 1}`, nil), protocol.Migrating, "levada apply")

	w.writeFile(openTables("", `"person": {"columns": ["id"]}`))
	w.levada("apply", "--upstream", w.Upstream).want(0)
	u.agree(people, "SELECT id FROM person")
}

func TestARestoreWithoutTheSchemaLevadaSyncsNoExcludedColumnUnderItsOldName(t *testing.T) {
	t.Parallel()
	w := start(t, bank.but(`"columns": ["id", "team", "balance"]`, `"exclude": ["pin"]`), devcluster.Options{})
	u := w.connect(1, client.Options{})
	accounts := u.complete(teamAccounts, u.team())
	w.restore(dropLevada + "ALTER TABLE account RENAME pin TO code; DELETE FROM account WHERE id = 1")
	w.levada("resume", "--upstream", w.Upstream).want(1, "nothing was changed", "pin")
	w.writeFile(bank.but(bankColumns, `"exclude": ["code"]`))
	w.resume()
	u.await("it has followed the restore", func(s *client.Snapshot) bool {
		rows := s.Results[accounts.ID()].Rows
		return len(rows) > 0 && rows[0].Get("id") != int64(1)
	})
	if code := u.Snapshot().Results[accounts.ID()].Rows[0].Get("code"); code != nil && code != client.Absent {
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

var bankTables = []string{"member", "account", "note", "tally", "sealed"}

func TestClientsAreToldOfARestoreInPlaceAndLoseNoWriteThatWaited(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		tables, flags []string
		waits, told   bool
	}{
		"of all tables":                  {bankTables, nil, true, true},
		"of all but one":                 {bankTables[:len(bankTables)-1], nil, true, true},
		"of one that a client wrote":     {[]string{"note"}, nil, true, true},
		"unless it was a migration":      {[]string{"note"}, []string{"--migrated"}, true, false},
		"of one that only the app wrote": {[]string{"account"}, nil, false, false},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			w := start(t, bank, devcluster.Options{})
			u, newcomer := w.connect(1, client.Options{}), w.connect(2, client.Options{})
			notes := u.complete(teamNotes, u.team())
			newcomer.complete(myTally, nil)
			w.exec("UPDATE account SET balance = 0")
			u.save(client.Insert("note", note(1001, 1, "lost")))
			sql := "DELETE FROM note WHERE id = 1001; "
			for _, name := range c.tables {
				sql += replaceTable(name)
			}
			w.restore(sql)
			second := u.write(client.Insert("note", note(1002, 1, "it waits")))
			first := newcomer.write(client.Insert("tally", client.Values{"person": 2, "n": 1}))
			if c.waits {
				u.refused(notes, protocol.Migrating, "levada resume")
				w.untilTried(second, first)
				if _, err := w.db.Exec(w.ctx(), "SELECT levada.claim('1:0:' || extract(epoch FROM now())::int8 || ':c')"); err == nil {
					t.Error("a mutator was let in")
				}
				w.resume(c.flags...)
			}
			if c.told {
				u.saveHeld(second)
				newcomer.saveHeld(first)
			} else {
				w.must(second.Wait(w.ctx()))
				w.must(first.Wait(w.ctx()))
			}
			u.agree(notes, notesOfTeam, 1)
			if told := strings.Contains(u.closed(), string(protocol.ClientExpired)); told != c.told {
				t.Fatalf("its sockets ended with %q", u.closed())
			}
		})
	}
}

func TestQueriesAndWritesWaitWhileATableIsDroppedForARestore(t *testing.T) {
	t.Parallel()
	w := start(t, bank, devcluster.Options{})
	u := w.connect(1, client.Options{})
	notes := u.complete(teamNotes, u.team())
	w.restore("CREATE TABLE backup (LIKE note INCLUDING ALL); INSERT INTO backup TABLE note; DROP TABLE note")
	waiting := u.write(client.Insert("note", note(1001, 1, "it waits")))
	u.refused(notes, protocol.Migrating, "dropped")
	w.untilTried(waiting)
	w.restore("CREATE TABLE note (LIKE backup INCLUDING ALL); INSERT INTO note TABLE backup")
	w.resume()
	u.saveHeld(waiting)
	u.await("it is served again", startsAt(notes, 1))
	u.agree(notes, notesOfTeam, 1)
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
			w.restore(restore)
			if name == "without the schema" { // the column stays hidden even once the table is open again
				w.resume()
			}
			u.await("it has followed the restore", func(s *client.Snapshot) bool {
				rows := s.Results[accounts.ID()].Rows
				return len(rows) > 0 && rows[0].Get("id") != int64(1)
			})
			if pin := u.Snapshot().Results[accounts.ID()].Rows[0].Get("pin"); pin != nil && pin != client.Absent {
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
	w.restore(`CREATE TABLE restored (LIKE account INCLUDING ALL, code text DEFAULT 'secret');
		INSERT INTO restored SELECT * FROM account WHERE id <> 1; DROP TABLE account; ALTER TABLE restored RENAME TO account`)
	u.await("it has followed the restore", func(s *client.Snapshot) bool {
		rows := s.Results[accounts.ID()].Rows
		return len(rows) > 0 && rows[0].Get("id") != int64(1)
	})
	if code := u.Snapshot().Results[accounts.ID()].Rows[0].Get("code"); code != nil && code != client.Absent {
		t.Errorf("it was sent %v", code)
	}
}
