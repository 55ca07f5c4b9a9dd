package e2e

import (
	"sync/atomic"
	"testing"

	"github.com/levada-sync/levada/client"
	"github.com/levada-sync/levada/protocol"
)

// The copy's tables have the OIDs of the original's, so none looks replaced.
func TestADatabaseThatWasCopiedFromATemplateKnowsItsIDs(t *testing.T) {
	t.Parallel()
	const add = "INSERT INTO account DEFAULT VALUES; INSERT INTO bill DEFAULT VALUES; INSERT INTO line DEFAULT VALUES"
	w, run := startWithSQLMutators(t, openTables(`CREATE TABLE account (id serial PRIMARY KEY); CREATE SEQUENCE s;
		CREATE TABLE bill (id text PRIMARY KEY DEFAULT 'B-' || nextval('s'), account int);
		CREATE TABLE line (id serial PRIMARY KEY, account int REFERENCES account)`, "line", "bill"))
	w.exec(add)
	w.untilWitnessed("line", 1)
	w.untilKeyed("B-1")
	w.must(w.Nodes[0].Stop())
	run(`psql "$SERVER" -c "SELECT pg_terminate_backend(pid) FROM pg_stat_activity WHERE datname = 'app'" -c 'CREATE DATABASE backup TEMPLATE app'`)
	w.restart(w.Nodes[0])
	var online atomic.Bool
	u := w.connectWhile(1, &online)
	shown := u.complete(`{"from": "line"}`, nil)
	w.exec(add)
	u.agree(shown, "SELECT * FROM line ORDER BY id")
	online.Store(false)
	w.must(w.Nodes[0].Stop())
	u.await("it is offline", func(s *client.Snapshot) bool { return !s.Live })
	charge := func(table string, id any, account int) *client.Write {
		return u.write(client.Update(table, client.Values{"id": id, "account": account}))
	}
	sound := []*client.Write{charge("line", 1, 1), charge("bill", "B-1", 1)}
	astray := []*client.Write{charge("line", 2, 1), charge("line", 1, 2), charge("bill", "B-2", 1)}

	run(freeSlots + `psql "$SERVER" -c 'DROP DATABASE app WITH (FORCE)' -c 'ALTER DATABASE backup RENAME TO app'`)
	w.exec(add + "; UPDATE line SET account = NULL; UPDATE bill SET account = NULL")
	w.resume("--wait=0")
	w.restart(w.Nodes[0])
	online.Store(true)
	for i, write := range sound {
		if err := write.Wait(w.ctx()); err != nil {
			t.Errorf("sound write %d: %v", i, err)
		}
	}
	for i, write := range astray {
		if err := write.Wait(w.ctx()); codeOf(err) != protocol.MissingID {
			t.Errorf("write %d to a lost row: %v", i, err)
		}
	}
	w.must(u.CatchUp(w.ctx()))
	w.must(charge("line", 2, 2).Wait(w.ctx()))
}
