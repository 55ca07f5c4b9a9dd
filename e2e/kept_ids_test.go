package e2e

import (
	"cmp"
	"fmt"
	"sync/atomic"
	"testing"

	"github.com/levada-sync/levada/client"
	"github.com/levada-sync/levada/internal/dev/devcluster"
	"github.com/levada-sync/levada/internal/dev/localpg"
	"github.com/levada-sync/levada/internal/dev/localpg/pgtest"
	"github.com/levada-sync/levada/protocol"
)

func (w *world) untilWitnessed(table string, id int) {
	w.until("Postgres has a record of the id", func() bool {
		return w.value(fmt.Sprintf("SELECT count(*) FROM levada.reached WHERE name = '%s' AND perhaps >= %d", table, id)) == "1"
	})
}

// The backup has the rows 1 and 2. Row 3 is lost, and the app gives its id to a new row before Levada runs.
func TestABackupKnowsItsIDsWhateverHappensToItsRows(t *testing.T) {
	t.Parallel()
	const insert = "INSERT INTO task DEFAULT VALUES"
	for name, c := range map[string]struct{ key, ddl, spelling, second, before, after string }{
		"updated":          {after: "UPDATE task SET body = 'touched'"},
		"rewritten":        {after: "ALTER TABLE task ADD x uuid DEFAULT gen_random_uuid()"},
		"indexed":          {after: "CREATE UNIQUE INDEX ON task (body)"},
		"sequence was set": {before: "SELECT setval('task_id_seq', 3, false)"},
		"imported":         {second: "INSERT INTO task VALUES (2)", before: "SELECT setval('task_id_seq', 2)"},
		"numeric key":      {key: "numeric(18) DEFAULT nextval('s')"},
		"text key":         {key: "text DEFAULT 'T-' || nextval('s')", spelling: "T-%d"},
		"year first":       {key: "text DEFAULT 'T-3-' || nextval('s')", spelling: "T-3-%d", after: "UPDATE task SET body = 'touched'"},
		"year last":        {key: "text DEFAULT nextval('s') || '/3'", spelling: "%d/3"},
		"two sequences":    {ddl: "ALTER TABLE task ALTER id SET DEFAULT nextval('s'); "},
	} {
		for _, backup := range []string{"files", "dump"} {
			t.Run(name+" "+backup, func(t *testing.T) {
				t.Parallel()
				bin := postgresWithPgDump(t)
				w := start(t, app{
					ddl: "CREATE SEQUENCE s; CREATE TABLE task (id " + cmp.Or(c.key, "serial") + " PRIMARY KEY, body text); " + c.ddl + insert,
					config: `{"tables": {"task": {"columns": ["id", "body"]}}, "queries": {"tasks": {"from": "task"}},
						"rules": {"task": ` + anybody + `}}`,
				}, devcluster.Options{Postgres: localpg.Options{Bin: bin}})
				w.exec(cmp.Or(c.second, insert))
				if c.spelling == "" {
					w.untilWitnessed("task", 2)
				} else {
					w.untilKeyed(fmt.Sprintf(c.spelling, 2))
				}
				w.exec(cmp.Or(c.before, "SELECT"))
				try := w.postgresPrograms(bin)
				run := func(script string) {
					w.until("the script is through", func() bool { return try(script) })
					w.db.Reset()
				}
				restore := func() { run(inPlace) }
				if backup == "files" {
					restore = w.snapshotDisks()
				} else {
					run(`pg_dump -Fc -f dump "$APP"`)
				}
				var online atomic.Bool
				u := w.connectWhile(1, &online)
				shown := u.complete(`{"from": "task"}`, nil)
				w.exec(insert)
				u.await("it has the row", func(s *client.Snapshot) bool { return len(s.Results[shown.ID()].Rows) == 3 })
				online.Store(false)
				w.Nodes[0].Kill()
				edit := func(id int) *client.Write {
					return u.write(client.Update("task", client.Values{"id": fmt.Sprintf(cmp.Or(c.spelling, "%d"), id), "body": fmt.Sprint(id)}))
				}
				first, second, lost := edit(1), edit(2), edit(3)

				restore()
				w.exec(insert)
				if w.exec(cmp.Or(c.after, "SELECT")); backup == "dump" {
					w.resume("--wait=0")
				}
				w.restart(w.Nodes[0])
				online.Store(true)
				w.must(first.Wait(w.ctx()))
				w.must(second.Wait(w.ctx()))
				if err := lost.Wait(w.ctx()); codeOf(err) != protocol.MissingID {
					t.Errorf("the edit of a lost row ended with %v", err)
				}
			})
		}
	}
}

func TestAQueuedWriteRefersToNoLostRowOfAnUnsyncedTable(t *testing.T) {
	t.Parallel()
	const addCustomer = "INSERT INTO customer DEFAULT VALUES"
	w := start(t, app{
		ddl:    "CREATE TABLE customer (id serial PRIMARY KEY); CREATE TABLE task (id int PRIMARY KEY, customer int REFERENCES customer); " + addCustomer,
		config: `{"tables": {"task": {"columns": ["id", "customer"]}}, "queries": {"tasks": {"from": "task"}}, "rules": {"task": ` + anybody + `}}`,
	}, devcluster.Options{})
	restore := w.snapshotDisks()
	var online atomic.Bool
	u := w.connectWhile(1, &online)
	shown := u.complete(`{"from": "task"}`, nil)
	w.exec(addCustomer + "; INSERT INTO task VALUES (1, 2)")
	u.agree(shown, "SELECT * FROM task")
	online.Store(false)
	w.Nodes[0].Kill()
	kept := u.write(client.Insert("task", client.Values{"id": 7, "customer": 1}))
	lost := u.write(client.Insert("task", client.Values{"id": 8, "customer": 2}))
	restore()
	w.exec(addCustomer)
	w.restart(w.Nodes[0])
	online.Store(true)
	if w.must(kept.Wait(w.ctx())); codeOf(lost.Wait(w.ctx())) != protocol.MissingID {
		t.Errorf("a reference to a lost row ended with %v", lost.Wait(w.ctx()))
	}
}

// The former primary has rows that its standby never got, and the standby gives their ids again.
func TestAQueuedWriteReachesNoRowOfTheOtherSideOfAFork(t *testing.T) {
	t.Parallel()
	w, moveName := startAtMovableName(t, lending)
	const add = "INSERT INTO book (title) SELECT '' FROM generate_series(1, 50)" // a promotion skips up to 32 ids
	w.exec("INSERT INTO book DEFAULT VALUES")
	w.untilWitnessed("book", 1)
	next := pgtest.Standby(t, w.Postgres, "next", localpg.Options{})
	w.until("the standby is awaited", func() bool { return w.value("SELECT count(*) FROM levada.replica WHERE servers > 0") == "1" })
	for _, n := range w.Nodes {
		n.Kill()
	}
	w.must(next.Promote(w.ctx()))
	w.exec(add)
	w.Postgres.Shutdown()
	w.must(next.Exec(w.ctx(), "app", add))
	moveName(next)
	w.restart(w.Nodes[0])
	var online atomic.Bool
	u := w.connectWhile(1, &online)
	u.complete(books, nil)
	online.Store(false)
	w.Nodes[0].Kill()
	kept, lost := u.write(client.Delete("book", client.Values{"id": 1})), u.write(client.Delete("book", client.Values{"id": 50}))

	next.Kill()
	w.must(w.Postgres.Restart(w.ctx()))
	w.db.Reset()
	moveName(w.Postgres)
	w.levada("standbys", "--upstream", w.Upstream, "--forget", "next").want(0)
	w.resume("--wait=0")
	w.restart(w.Nodes[0])
	online.Store(true)
	if w.must(kept.Wait(w.ctx())); codeOf(lost.Wait(w.ctx())) != protocol.MissingID {
		t.Errorf("the delete of a lost row ended with %v", lost.Wait(w.ctx()))
	}
}
