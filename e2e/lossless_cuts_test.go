package e2e

import (
	"fmt"
	"sync/atomic"
	"testing"

	"github.com/levada-sync/levada/client"
	"github.com/levada-sync/levada/internal/dev/devcluster"
	"github.com/levada-sync/levada/internal/dev/localpg"
	"github.com/levada-sync/levada/internal/pg/upstream"
	"github.com/levada-sync/levada/protocol"
)

// ordering has a foreign key to a table that is not synced.
var ordering = openTables(`CREATE TABLE account (id serial PRIMARY KEY); INSERT INTO account DEFAULT VALUES;
CREATE TABLE line (id serial PRIMARY KEY, account int REFERENCES account); INSERT INTO line (account) VALUES (1)`, "line")

// chargeSecondAccount returns the outcome of a write that names account 2, and is queued across some steps.
func (w *world) chargeSecondAccount(steps func()) error {
	var online atomic.Bool
	u := w.connectWhile(1, &online)
	u.complete(`{"from": "line"}`, nil)
	w.untilWitnessed("public.account", 1)
	w.markedVersion()
	online.Store(false)
	w.must(w.Nodes[0].Stop())
	u.await("it is offline", func(s *client.Snapshot) bool { return !s.Live })
	queued := u.write(client.Update("line", client.Values{"id": 1, "account": 2}))
	w.restart(w.Nodes[0])
	steps()
	w.exec("INSERT INTO account DEFAULT VALUES")
	online.Store(true)
	return queued.Wait(w.ctx())
}

// markedVersion returns this run of Postgres and its present version, once a tailer has marked those.
func (w *world) markedVersion() (history, version string) {
	history, version = w.value("SELECT "+upstream.HistorySQL), w.value("SELECT pg_current_wal_insert_lsn() - '0/0'")
	w.until("there is a later mark", func() bool {
		return w.value("SELECT count(*) FROM levada.mark WHERE position > "+version) != "0"
	})
	return history, version
}

func TestAResumeThatLosesNothingDoubtsNoID(t *testing.T) {
	t.Parallel()
	postgres := localpg.Options{Bin: postgresOfVersion(t, "17")}
	for name, steps := range map[string]func(*world){
		"while a node runs": func(w *world) { w.resume() },
		"twice, while none does": func(w *world) {
			w.must(w.Nodes[0].Stop())
			w.resume("--wait=0")
			w.resume("--wait=0")
			w.restart(w.Nodes[0])
		},
		"after pg_upgrade": func(w *world) { w.upgradePostgres(postgres) },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			w := start(t, ordering, devcluster.Options{Postgres: postgres})
			w.must(w.chargeSecondAccount(func() { steps(w) }))
		})
	}
}

func TestAResumeDoubtsTheIDsOfARestoreThatLeftTheSealWhole(t *testing.T) {
	t.Parallel()
	for name, restore := range map[string]string{
		"of rows": "DELETE FROM account WHERE id = 2; SELECT setval('account_id_seq', 1)",
		"of an unsynced table": `DROP TABLE account CASCADE;
			CREATE TABLE account (id serial); INSERT INTO account DEFAULT VALUES; ALTER TABLE account ADD PRIMARY KEY (id);
			ALTER TABLE line ADD FOREIGN KEY (account) REFERENCES account`,
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			w := start(t, ordering, devcluster.Options{})
			sampled := func(sql string) {
				w.exec(sql)
				w.until("the record has followed", func() bool {
					w.exec("UPDATE line SET account = 1")
					return w.value("SELECT count(*) FROM levada.reached, account_id_seq WHERE relation = 'account'::regclass AND highest = last_value") == "1"
				})
			}
			sampled("INSERT INTO account DEFAULT VALUES")
			if err := w.chargeSecondAccount(func() { sampled(restore); w.resume() }); codeOf(err) != protocol.MissingID {
				t.Errorf("the write to a lost account ended with %v", err)
			}
		})
	}
}

// doubtsWithoutLine reports whether a cut lies before a version that a client of an earlier release has stored.
func (w *world) doubtsWithoutLine(history, version string) bool {
	return w.value(fmt.Sprintf(`SELECT count(*) FROM levada.cuts_since(%[1]s, %[1]s) c
		WHERE %[2]s > past AND (%[2]s > (to_json(c)->>'until')::bigint) IS NOT TRUE`, history, version)) != "0"
}

func TestADeviceWithoutALineIsBeyondNoCutThatCameBeforeItsVersion(t *testing.T) {
	t.Parallel()
	w := start(t, ordering, devcluster.Options{})
	history, before := w.markedVersion()
	if w.doubtsWithoutLine(history, before) {
		t.Error("a version from after the installation is in doubt")
	}
	w.resume("--rows-only")
	w.until("the next epoch has begun", func() bool { return w.value("SELECT count(*) FROM levada.ended") == "0" })
	if !w.doubtsWithoutLine(history, before) {
		t.Error("a version from before the restore is trusted")
	}
	if w.doubtsWithoutLine(w.markedVersion()) {
		t.Error("a version from after the restore is in doubt")
	}
}

func TestARestartDoubtsNoRunFromBeforeTheFirstRecord(t *testing.T) {
	t.Parallel()
	w := start(t, ordering, devcluster.Options{})
	restart := func() (history, version string) {
		w.must(w.Postgres.Restart(w.ctx()))
		w.db.Reset()
		return w.markedVersion()
	}
	history, version := w.markedVersion()
	restart()
	w.must(w.Nodes[0].Stop())
	w.exec("DELETE FROM levada.cut; UPDATE levada.meta SET version = version - 1") // as a release that kept no cuts
	w.restart(w.Nodes[0])
	w.markedVersion()
	_, later := restart()
	if w.doubtsWithoutLine(history, version) {
		t.Error("a version from before the upgrade is in doubt")
	}
	if !w.doubtsWithoutLine(history, later) {
		t.Error("a version that only a promoted standby could have had is trusted")
	}
}
