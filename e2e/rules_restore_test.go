package e2e

import (
	"os"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/levada-sync/levada/client"
	"github.com/levada-sync/levada/internal/dev/devcluster"
	"github.com/levada-sync/levada/protocol"
)

var tightBank = bank.but(`"note": {"read": {"or": [["team", "in", {"auth": "guest"}], `, `"note": {"read": {"and": [["id", "<", 10], `)

const (
	goneBack    = "Postgres has gone back"
	bankColumns = `"columns": ["id", "team", "balance"]`
)

func (w *world) writeFile(a app) { w.must(os.WriteFile(w.ConfigFile, a.configText(), 0o600)) }

// The rules are stored in the database, and go back with it.
func TestARestoreBringsBackNoRuleThatWasTightenedSince(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		logServers int
		meanwhile  func(w *world) // while the node is stopped; if nil, it runs on
		open       bool
	}{
		"under a running node":                   {1, nil, false},
		"with the node stopped":                  {1, func(*world) {}, false},
		"unless the old rules are applied":       {1, func(w *world) { w.apply(bank) }, true},
		"with a lone node that has the old file": {0, func(w *world) { w.writeFile(bank) }, false},
		"with a lone node that has the new file": {0, func(w *world) { w.writeFile(tightBank) }, false},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			w := start(t, bank, devcluster.Options{LogServers: c.logServers, Nodes: 1})
			restore := w.snapshotDisks()
			u := w.connect(1, client.Options{})
			notes := u.complete(teamNotes, u.team())
			w.apply(tightBank)
			w.exec("DELETE FROM note WHERE id = 1")
			const tight = "SELECT * FROM note WHERE team = 1 AND id < 10 ORDER BY id"
			u.agree(notes, tight)
			if c.meanwhile != nil {
				w.must(w.Nodes[0].Stop())
			}
			restore()
			if c.meanwhile != nil {
				c.meanwhile(w)
				w.restart(w.Nodes[0])
			}
			if c.open {
				u.agree(notes, notesOfTeam, 1)
				return
			}
			u.refused(notes, protocol.Migrating, goneBack)
			w.exec("UPDATE levada.seal SET lost = false; UPDATE levada.past SET resumed = true") // levada resume would open the table too
			u.save(client.Upsert("tally", client.Values{"person": 1, "n": 1}))
			u.agree(u.open(myTally, nil), "SELECT * FROM tally WHERE person = 1")
			waiting := u.write(client.Insert("note", note(1001, 1, "it waits")))
			w.until("the status says what holds the write up, and what to do", func() bool {
				said := w.levada("status", "--admin", w.Nodes[0].Admin).text
				return strings.Contains(said, "are closed: note. Run: levada apply") && strings.Contains(said, "note is closed")
			})
			w.apply(tightBank)
			w.must(waiting.Wait(w.ctx()))
			u.agree(notes, tight)
		})
	}
}

func TestABackupThatIsLoadedAsDataInOneTransactionBringsBackNoRule(t *testing.T) {
	t.Parallel()
	w := start(t, bank, devcluster.Options{LogServers: 1, Nodes: 1})
	const forEachTable = `DO $$ DECLARE t name; BEGIN
		FOR t IN SELECT tablename FROM pg_tables WHERE schemaname = 'levada' LOOP EXECUTE format('%s', t); END LOOP; END $$;`
	each := func(sql string) string { return strings.Replace(forEachTable, "%s", sql, 1) }
	w.exec("CREATE SCHEMA backup;" + each("CREATE TABLE backup.%I AS TABLE levada.%1$I"))
	var tightened atomic.Bool
	watched := client.Options{Observer: client.Observer{Shown: func(s *client.Snapshot, _ []uint32) {
		for _, result := range s.Results {
			for _, row := range result.Rows {
				if id := row.Get("id").(int64); id >= 10 && tightened.Load() {
					t.Errorf("note %d was shown", id)
				}
			}
		}
	}}}
	u := w.connect(1, watched)
	notes := u.complete(teamNotes, u.team())
	w.apply(tightBank)
	const tight = "SELECT * FROM note WHERE team = 1 AND id < 10 ORDER BY id"
	u.agree(notes, tight)
	tightened.Store(true)
	w.exec("SET LOCAL session_replication_role = replica;" + each("TRUNCATE levada.%I CASCADE") +
		each("INSERT INTO levada.%I OVERRIDING SYSTEM VALUE TABLE backup.%1$I"))
	w.untilResumeIsAskedFor()
	newcomer := w.connect(1, watched)
	newcomer.agree(newcomer.open(teamNotes, u.team()), tight)
	w.resume()
	w.exec("DELETE FROM note WHERE id = 1")
	u.agree(notes, tight)
}

func TestANodeThatIsKilledSoonAfterAnApplyRemembersItsRules(t *testing.T) {
	t.Parallel()
	w := start(t, bank, devcluster.Options{})
	restore := w.snapshotDisks()
	u := w.connect(1, client.Options{})
	notes := u.complete(teamNotes, u.team())
	w.apply(tightBank)
	u.agree(notes, "SELECT * FROM note WHERE team = 1 AND id < 10 ORDER BY id")
	w.Nodes[0].Kill()
	restore()
	w.writeFile(bank)
	w.restart(w.Nodes[0])
	if w.value("SELECT note->'wanted' ? 'closed' FROM levada.synced WHERE name = 'note'") != "true" {
		t.Fatal("the node is ready, and the table is open")
	}
	u.refused(notes, protocol.Migrating, goneBack)
}

// Each release has a migration, after which its configuration syncs no more than the one before. Over the backup it would.
func TestTheLaterRulesAreNotPutInForceOverABackup(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		before    app
		migration string
		after     app
	}{
		"an unlisted column was dropped": {bank, "ALTER TABLE account DROP pin", bank.but(bankColumns, ``)},
		"an excluded one was renamed": {
			bank.but(bankColumns, `"exclude": ["pin"]`), "ALTER TABLE account RENAME pin TO code", bank.but(bankColumns, `"exclude": ["code"]`),
		},
		"the table was not synced": {
			bank.but(`"account": {`+bankColumns+`}, `, ``, `"account": {"read": `+inTeam+`},`, ``),
			"ALTER TABLE account DROP pin", bank.but(bankColumns, ``),
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			w := start(t, c.before, devcluster.Options{LogServers: 1, Nodes: 1})
			restore := w.snapshotDisks()
			w.exec(c.migration)
			w.apply(c.after)
			w.exec("DELETE FROM account WHERE id = 1")
			w.settled()
			u := w.connect(1, client.Options{})
			accounts := u.open(teamAccounts, u.team())
			u.await("it has followed the release", startsAt(accounts, 5))
			restore()
			u.refused(accounts, protocol.Migrating, goneBack)
			w.apply(bank)
			u.await("it has followed the restore", startsAt(accounts, 1))
			if pin := u.Snapshot().Results[accounts.ID()].Rows[0].Get("pin"); pin != nil && pin != client.Absent {
				t.Errorf("it was sent %v", pin)
			}
		})
	}
}

// Postgres's note of the node's last start goes back with the backup, and by that the file seems to have changed.
func TestALoneNodesRestartDoesNotUndoTheApplyAfterARestore(t *testing.T) {
	t.Parallel()
	w := start(t, bank, devcluster.Options{})
	restore := w.snapshotDisks()
	w.exec("ALTER TABLE account DROP pin")
	released := bank.but(bankColumns, ``)
	w.must(w.Nodes[0].Stop())
	w.writeFile(released)
	w.restart(w.Nodes[0])
	w.exec("DELETE FROM account WHERE id = 1")
	w.settled()
	w.must(w.Nodes[0].Stop())
	restore()
	w.apply(bank)
	w.writeFile(released)
	w.restart(w.Nodes[0])
	u := w.connect(1, client.Options{})
	accounts := u.open(teamAccounts, u.team())
	u.await("it has followed the restore", startsAt(accounts, 1))
	if pin := u.Snapshot().Results[accounts.ID()].Rows[0].Get("pin"); pin != nil && pin != client.Absent {
		t.Errorf("it was sent %v", pin)
	}
}

func startsAt(q *client.Query, id int64) func(*client.Snapshot) bool {
	return func(s *client.Snapshot) bool {
		rows := s.Results[q.ID()].Rows
		return len(rows) > 0 && rows[0].Get("id") == id
	}
}

func TestANodeThatStartsAfterARestoreWithoutTheSchemaPutsNoRulesOverIt(t *testing.T) {
	t.Parallel()
	release := bank.but(bankColumns, ``).syncingNewColumns("tally") // it has dropped the column pin, and lists no columns
	release.ddl += "ALTER TABLE account DROP pin"
	for name, options := range map[string]devcluster.Options{"alone": {}, "in a cluster": {LogServers: 1, Nodes: 1}} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			w := start(t, release, options)
			w.exec("ALTER TABLE tally ADD since int; INSERT INTO tally VALUES (1, 1, 1)") // the copy has this column
			w.settled()
			w.must(w.Nodes[0].Stop())
			w.restore("SELECT pg_drop_replication_slot(slot_name) FROM pg_replication_slots") // so only the folder knows the database
			w.restore(dropLevada + "ALTER TABLE account ADD pin text DEFAULT 'secret'")
			started := make(chan error, 1)
			go func() { started <- w.Nodes[0].Restart(t.Context()) }()
			w.until("the node waits", func() bool { return strings.Contains(w.Nodes[0].Output(), "run levada resume") })
			w.writeFile(bank.but(`"tally": {"read": ["person"`, `"tally": {"read": ["typo"`))
			w.levada("resume", "--upstream", w.Upstream).want(1, `no synced column "typo"`)
			if w.value("SELECT to_regnamespace('levada') IS NULL") != "true" {
				t.Fatal("something was installed")
			}
			w.writeFile(release)
			w.resume()
			w.must(<-started)
			for restarts := range 2 { // a restart opens nothing
				if restarts > 0 {
					w.must(w.Nodes[0].Stop())
					w.restart(w.Nodes[0])
				}
				u := w.connect(1, client.Options{})
				u.agree(u.open(myTally, nil), "TABLE tally")
				accounts := u.open(teamAccounts, u.team())
				u.await("it is served", startsAt(accounts, 1))
				if pin := u.Snapshot().Results[accounts.ID()].Rows[0].Get("pin"); pin != nil && pin != client.Absent {
					t.Errorf("it was sent %v", pin)
				}
			}
		})
	}
}
