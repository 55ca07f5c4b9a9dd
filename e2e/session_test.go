package e2e

import (
	"encoding/json"
	"fmt"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"github.com/jackc/pgx/v5"

	"github.com/levada-sync/levada/client"
	"github.com/levada-sync/levada/internal/dev/devcluster"
	"github.com/levada-sync/levada/protocol"
)

// startWithSessions gives the bank a session rule, and a backend that runs a mutator's argument as SQL.
func startWithSessions(t *testing.T, rule string, options devcluster.Options) (w *world) {
	backend := httptest.NewServer(http.HandlerFunc(func(out http.ResponseWriter, r *http.Request) {
		var request struct{ Args, Ticket string }
		_ = json.NewDecoder(r.Body).Decode(&request) // a probe has no such argument
		err := pgx.BeginTxFunc(r.Context(), w.db, pgx.TxOptions{IsoLevel: pgx.RepeatableRead}, func(tx pgx.Tx) (err error) {
			var claimed bool
			if err = tx.QueryRow(r.Context(), "SELECT levada.claim($1)", request.Ticket).Scan(&claimed); claimed {
				_, err = tx.Exec(r.Context(), request.Args)
			}
			return err
		})
		if err != nil {
			out.WriteHeader(http.StatusServiceUnavailable)
		}
		fmt.Fprint(out, `{"outcome": "done"}`)
	}))
	t.Cleanup(backend.Close)
	a := bank.with("mutators", fmt.Sprintf(`{"url": %q, "secret": "s"}`, backend.URL))
	a.ddl += `CREATE TABLE person (id int8 PRIMARY KEY, "100% banned" bool NOT NULL DEFAULT false); INSERT INTO person VALUES (1), (5);`
	a.config = strings.NewReplacer(`"tables": {`, `"tables": {"person": {}, `,
		`"rules": {`, `"rules": {"person": {"read": true, "update": {"before": true, "columns": "all"}, "session": `+rule+`}, `).Replace(a.config)
	return start(t, a, options)
}

const (
	whileAllowed = `{"while": {"and": [["id", "=", {"auth": "sub"}], ["100% banned", "=", false]]}}`
	unlessBanned = `{"unless": {"and": [["id", "=", {"auth": "sub"}], ["100% banned", "=", true]]}}`
	banOne       = `UPDATE person SET "100% banned" = true WHERE id = 1`
	pardonOne    = `UPDATE person SET "100% banned" = false WHERE id = 1`
)

func (u *user) mutate(sql string) *client.Write {
	write, err := u.Mutate("run", sql)
	u.world.must(err)
	return write
}

func (u *user) awaitEndOfSession() {
	u.world.Helper()
	u.await("its session has ended", func(s *client.Snapshot) bool {
		return s.Unauthorized != nil && s.Unauthorized.Message == protocol.SessionEnded().Message
	})
}

func TestASessionEndsOnEveryNodeAndItsWritesWait(t *testing.T) {
	t.Parallel()
	w := startWithSessions(t, whileAllowed, devcluster.Options{Nodes: 2, LogServers: 1})
	const notes = "SELECT * FROM note WHERE team = 1 ORDER BY id"
	here, there := w.connect(1, client.Options{Addrs: w.Addrs()[:1]}), w.connect(1, client.Options{Addrs: w.Addrs()[1:]})
	other, newcomer := w.connect(5, client.Options{}), w.connect(9, client.Options{})
	own, others := here.complete(teamNotes, here.team()), other.complete(teamNotes, other.team())
	w.must(there.mutate("INSERT INTO audit (person, n) VALUES (1, 1)").Wait(w.ctx())) // it has no query

	w.exec(banOne)
	w.exec("INSERT INTO note VALUES (1001, 1, 'after the ban')")
	mutator, row := there.mutate("INSERT INTO audit (person, n) VALUES (1, 2)"), here.write(client.Upsert("tally", client.Values{"person": 1, "n": 3}))
	for _, u := range []*user{here, there, newcomer} {
		u.awaitEndOfSession()
	}
	other.save(client.Upsert("tally", client.Values{"person": 5, "n": 1}))
	other.agree(others, notes)
	if saved := w.value("SELECT count(*) FROM audit WHERE person = 1"); saved != "1" || strings.Contains(show(own.Result()), "after the ban") {
		t.Fatalf("without a session, %s of its writes are saved, and it reads %s", saved, show(own.Result()))
	}

	w.exec(pardonOne + "; INSERT INTO person VALUES (9)")
	w.must(mutator.Wait(w.ctx()))
	w.must(row.Wait(w.ctx()))
	here.agree(own, notes)
	newcomer.agree(newcomer.open(teamNotes, newcomer.team()), notes)
	w.until("each write is saved once", func() bool { return w.value("SELECT array_agg(n ORDER BY n) FROM audit WHERE person = 1") == "{1,2,3}" })
}

func TestASessionRuleHoldsThroughMigrations(t *testing.T) {
	t.Parallel()
	w := startWithSessions(t, unlessBanned, devcluster.Options{})
	u := w.connect(1, client.Options{})
	u.complete(teamNotes, u.team())
	w.exec("ALTER TABLE person ALTER id TYPE int4")
	w.must(u.mutate("SELECT").Wait(w.ctx()))
	if closed := u.closed(); strings.Contains(closed, "session") {
		t.Fatalf("a migration that the rule fits has closed a socket: %s", closed)
	}

	w.exec("ALTER TABLE person RENAME TO away")
	w.until("a rule without its table lets nobody in", func() bool { return strings.Contains(u.closed(), "does not fit the schema") })
	w.exec("ALTER TABLE away RENAME TO person")
	last := u.write(client.Update("person", client.Values{"id": 1, "100% banned": true}))
	u.write(client.Update("person", client.Values{"id": 1, "100% banned": false}))
	u.awaitEndOfSession()
	if w.value(`SELECT "100% banned" FROM person WHERE id = 1`) != "true" {
		t.Fatal("a write has brought its own session back")
	}
	w.exec(pardonOne)
	w.must(last.Wait(w.ctx()))
}
