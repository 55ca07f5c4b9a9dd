package e2e

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/levada-sync/levada/client"
	"github.com/levada-sync/levada/internal/dev/devcluster"
	"github.com/levada-sync/levada/internal/query"
	"github.com/levada-sync/levada/protocol"
)

const teamNotesSQL = "SELECT * FROM note WHERE team = $1 ORDER BY id"

// but returns the app with parts of its configuration replaced, each followed by what takes its place.
func (a app) but(pairs ...string) app {
	a.config = strings.NewReplacer(pairs...).Replace(a.config)
	return a
}

func (w *world) apply(a app) {
	w.Helper()
	w.must(w.Apply(w.ctx(), a.configText()))
}

func (u *user) refused(q *client.Query, code protocol.Code, says string) {
	u.world.Helper()
	u.await(fmt.Sprintf("a query is refused as %s: %s", code, says), func(s *client.Snapshot) bool {
		r := s.Results[q.ID()]
		return r.State == client.Refused && r.Reason.Code == code && strings.Contains(r.Reason.Message, says)
	})
}

// settled waits until these nodes, by default all, have all their groups under the tailer's latest schema.
func (w *world) settled(nodes ...*devcluster.Process) {
	w.Helper()
	if nodes == nil {
		nodes = w.Nodes
	}
	now := w.value("SELECT pg_current_wal_insert_lsn() - '0/0'")
	for _, node := range nodes {
		w.until("every group has moved on", func() bool {
			return w.value("SELECT $1::int8 >= "+now, w.stat("version", node)) == "true" &&
				w.stat("groups_migrating", node) == 0
		})
	}
}

func TestMigrationsReachConnectedClientsAndFailOnlyTheQueriesThatTheyBreak(t *testing.T) {
	t.Parallel()
	w := start(t, growingBank, devcluster.Options{Nodes: 2, LogServers: 1, Tailers: 1})
	c := w.gather(8, nil)
	sockets, u := c.sockets(), c.people[0]
	all := func(ddl string) {
		t.Helper()
		w.exec(ddl)
		for _, p := range c.people {
			p.agree(p.notes, teamNotesSQL, p.person%4)
		}
	}
	all("ALTER TABLE note ADD stars int4 NOT NULL DEFAULT 5")
	u.save(client.Update("note", client.Values{"id": 1, "stars": 1}))
	starred := u.complete(`{"from": "note", "where": ["stars", "<", 5]}`, nil)
	all("UPDATE note SET stars = 2 WHERE id = 5; ALTER TABLE note ADD luck int4 DEFAULT random() * 1000;" +
		"UPDATE note SET stars = 3 WHERE id = 9")
	u.agree(starred, "SELECT * FROM note WHERE stars < 5 ORDER BY id")

	lucky := u.complete(`{"from": "note", "order": [["luck", "desc"]], "limit": 3}`, nil)
	all("ALTER TABLE note ALTER luck TYPE int8 USING 1000 - luck")
	u.agree(lucky, "SELECT * FROM note WHERE team = 1 ORDER BY luck DESC, id LIMIT 3")
	all("ALTER TABLE note RENAME stars TO points")
	u.agree(starred, "SELECT * FROM note WHERE points < 5 ORDER BY id")
	all("ALTER TABLE note DROP luck")
	u.refused(lucky, protocol.BadQuery, `no synced column "luck": it was dropped`)
	err := u.write(client.Update("note", client.Values{"id": 1, "luck": 1})).Wait(w.ctx())
	if codeOf(err) != protocol.BadWrite {
		t.Errorf("a write to the dropped column ended with %v", err)
	}
	all("CREATE TYPE mood AS ENUM ('sad', 'glad'); ALTER TABLE note ADD mood mood DEFAULT 'glad';" +
		"CREATE INDEX ON note (mood)")
	w.exec("ALTER TYPE mood ADD VALUE 'calm' BEFORE 'glad'")
	all("UPDATE note SET mood = 'calm' WHERE id % 3 = 0")
	u.agree(u.open(`{"from": "note", "order": [["mood", "asc"]], "limit": 40}`, nil),
		"SELECT * FROM note WHERE team = 1 ORDER BY mood, id LIMIT 40")
	all("ALTER TABLE note ALTER id TYPE int4, DROP mood")
	w.settled()
	c.finish(0)
	if c.sockets() != sockets || w.stat("postgres_copies")+w.stat("checkpoints_taken") != 2 {
		t.Errorf("%d sockets became %d, or a node copied again", sockets, c.sockets())
	}
}

const lastNotes = `{"from": "note", "where": ["team", "=", 1], "order": [["body", "desc"]], "limit": 2}`

const lastNotesSQL = `SELECT * FROM note WHERE team = 1 ORDER BY body DESC LIMIT 2`

// explained returns what levada explain says of a query of user 1.
func (w *world) explained(query string) string {
	return w.levada("explain", "--admin", w.Nodes[0].Admin, "--user", "1", query).text
}

// The rows are too few for the node to build an index of its own, and the test checks that it has none.
func TestANewIndexIsUsedOnceItIsBuilt(t *testing.T) {
	t.Parallel()
	const rows, few = 2000, 100
	w := start(t, bank, devcluster.Options{})
	w.exec("INSERT INTO note SELECT n, 1, 'note ' || n FROM generate_series(401, 2400) n")
	w.settled()
	u, live := w.connect(1, client.Options{}), map[string]*client.Query{}
	// openAnother returns the work that a live query took. Each has a limit of its own, and so a view of its own.
	openAnother := func() int64 {
		w.until("the client is on the latest schema", func() bool { return w.stat("groups_migrating") == 0 })
		limit, before := fmt.Sprint(2+len(live)), w.stat("hydration_work")
		live[strings.Replace(lastNotesSQL, "2", limit, 1)] = u.complete(strings.Replace(lastNotes, "2", limit, 1), nil)
		return w.stat("hydration_work") - before
	}
	change := func(sql string) {
		w.exec(sql)
		for sql, q := range live {
			u.agree(q, sql)
		}
	}
	hasIndex := func() bool { return strings.Contains(w.explained(lastNotes), "in the index (team, body)") }

	if work := openAnother(); work < rows || hasIndex() {
		t.Fatalf("before there was an index, a query took %d units of work for %d rows", work, rows)
	}
	w.exec("CREATE INDEX CONCURRENTLY by_body ON note (team, body)")
	w.until("the node has the index", hasIndex)
	if work := openAnother(); work > few {
		t.Errorf("with the index, a query took %d units of work", work)
	}
	change("INSERT INTO note VALUES (9000, 1, 'zebra')")
	w.exec("DROP INDEX by_body")
	w.until("the node has dropped the index", func() bool { return !hasIndex() })
	if text := w.explained(lastNotes); strings.Contains(text, "the node's own index") {
		t.Fatal(text)
	}
	if work := openAnother(); work < rows {
		t.Errorf("after the index was dropped, a query took only %d units of work", work)
	}
	change("DELETE FROM note WHERE body >= 'note 99'") // each list is refilled, also the one that was read from the index
}

func TestANodeBuildsTheIndexThatAQueryLacks(t *testing.T) {
	t.Parallel()
	w := start(t, bank, devcluster.Options{})
	w.exec("INSERT INTO note SELECT n, 1, 'note ' || n FROM generate_series(401, 30000) n")
	w.settled()
	if text := w.explained(lastNotes); !strings.Contains(text, "would read less with the index note (team, body desc") {
		t.Fatal(text)
	}
	u := w.connect(1, client.Options{})
	q := u.complete(lastNotes, nil)
	w.until("the node's index is used", func() bool { return strings.Contains(w.explained(lastNotes), "the node's own index") })
	w.exec("DELETE FROM note WHERE body >= 'note 99'")
	u.agree(q, lastNotesSQL)
	if indexes := w.value("SELECT count(*)::text FROM pg_indexes WHERE tablename = 'note' AND indexdef LIKE '%body%'"); indexes != "0" {
		t.Errorf("Postgres has %s indexes on note.body", indexes)
	}
}

func TestRulesColumnsAndTablesAreAppliedWithoutARestart(t *testing.T) {
	t.Parallel()
	w := start(t, bank, devcluster.Options{Nodes: 2, LogServers: 1, Tailers: 1})
	u := w.connect(1, client.Options{Addrs: w.Addrs()[:1]})
	notes, accounts := u.complete(teamNotes, u.team()), u.complete(teamAccounts, u.team())
	u.received()

	strict := bank.but(`"note": {"read": {"or": [["team", "in", {"auth": "guest"}], `,
		`"note": {"read": {"and": [["id", "<", 10], `,
		`"write": `+inTeam, `"write": false`)
	w.apply(strict)
	u.agree(notes, "SELECT * FROM note WHERE team = 1 AND id < 10 ORDER BY id")
	if puts, deletes := u.received(); puts != 0 || deletes != 97 {
		t.Errorf("a tighter rule cost %d puts and %d deletes", puts, deletes)
	}
	err := u.write(client.Update("note", client.Values{"id": 1, "body": "x"})).Wait(w.ctx())
	if codeOf(err) != protocol.Forbidden {
		t.Errorf("a write against the new rule ended with %v", err)
	}

	// A node whose file is the old one goes by what is stored.
	w.must(os.WriteFile(w.ConfigFile, bank.configText(), 0o600))
	w.restart(w.Nodes[1])
	other := w.connect(1, client.Options{Addrs: w.Addrs()[1:]})
	other.agree(other.open(teamNotes, other.team()), "SELECT * FROM note WHERE team = 1 AND id < 10 ORDER BY id")
	mistyped := bank.but(`"tally": {"read": ["person"`, `"tally": {"read": ["typo"`)
	if err := w.Apply(w.ctx(), mistyped.configText()); err == nil ||
		!strings.Contains(err.Error(), `no synced column "typo"`) {
		t.Errorf("applying a wrong rule ended with %v", err)
	}

	w.exec("CREATE TABLE tag (id int8 PRIMARY KEY); INSERT INTO tag SELECT generate_series(1, 50)")
	w.apply(bank.but(`"team", "balance"]`, `"team", "pin"]`, `"sealed": {}`, `"tag": {}`,
		`"rules": {`, `"rules": {"tag": {"read": true},`))
	u.agree(accounts, "SELECT id, team, pin FROM account WHERE team = 1 ORDER BY id")
	u.agree(notes, teamNotesSQL, 1)
	u.agree(u.open(`{"from": "tag"}`, nil), "SELECT * FROM tag ORDER BY id")
	u.refused(u.open(richest, u.team()), protocol.BadQuery, `"balance": it was taken out of the configuration`)
	if u.Stats().Sockets != 1 {
		t.Errorf("its sockets ended with %s", u.closed())
	}
}

func TestANodeThatIsCutOffFromTheLogLetsNoWritePassByTheOldRules(t *testing.T) {
	t.Parallel()
	w := start(t, bank, devcluster.Options{Nodes: 1, LogServers: 1, Tailers: 1})
	u := w.connect(1, client.Options{})
	u.save(client.Update("note", client.Values{"id": 1, "body": "before"}))
	w.Logs[0].Pause()
	w.apply(bank.but(`"write": `+inTeam, `"write": false`))
	retries := w.stat("write_retries")
	write := u.write(client.Update("note", client.Values{"id": 1, "body": "after"}))
	w.until("the write has been tried", func() bool {
		return w.stat("write_retries") > retries || w.stat("writes_saved") > 1
	})
	w.Logs[0].Resume()
	if err := write.Wait(w.ctx()); codeOf(err) != protocol.Forbidden {
		t.Errorf("it ended with %v", err)
	}
}

func TestARuleThatAMigrationBreaksFailsClosedUntilItIsMended(t *testing.T) {
	t.Parallel()
	w := start(t, bank, devcluster.Options{})
	u := w.connect(1, client.Options{})
	notes, tally := u.complete(teamNotes, u.team()), u.complete(myTally, nil)
	w.exec("ALTER TABLE member RENAME person TO who")
	u.refused(notes, protocol.Migrating, "note is closed for now: its read rule does not fit")
	u.save(client.Upsert("tally", client.Values{"person": 1, "n": 1}))
	u.agree(tally, "SELECT * FROM tally")
	write := u.write(client.Update("note", client.Values{"id": 1, "body": "waited"}))
	w.until("the write has been tried", func() bool { return w.stat("write_retries") > 0 })
	w.restart(w.Nodes[0]) // which its broken rules must not prevent
	if _, deletes := u.received(); deletes != 100 || w.value("SELECT body FROM note WHERE id = 1") == "waited" {
		t.Fatalf("%d rows were taken back, or the write went through", deletes)
	}
	w.apply(bank.but(`"where": ["person"`, `"where": ["who"`))
	w.must(write.Wait(w.ctx()))
	u.untilVisible()
	u.agree(notes, teamNotesSQL, 1)
}

func TestAClientThatWasAwayIsSentOnlyTheTablesThatChanged(t *testing.T) {
	t.Parallel()
	w := start(t, growingBank, devcluster.Options{Nodes: 2, LogServers: 1, Tailers: 1})
	stored := client.Options{Storage: client.File(filepath.Join(t.TempDir(), "state")), Addrs: w.Addrs()[:1]}
	come := func(options client.Options) (*user, *client.Query) {
		ready := make(chan struct{})
		options.Token = func(context.Context) (string, error) { <-ready; return sign(1, time.Hour, nil), nil }
		u := w.connect(1, options)
		u.open(teamAccounts, u.team())
		defer close(ready)
		return u, u.open(teamNotes, u.team())
	}
	u, notes := come(stored)
	u.agree(notes, teamNotesSQL, 1)
	u.Close()
	w.Nodes[1].Pause()
	w.exec("ALTER TABLE note ADD stars int4 DEFAULT 5; DELETE FROM note WHERE id = 1")
	w.exec("ALTER TABLE note RENAME body TO words")
	w.settled(w.Nodes[0])
	u, notes = come(stored)
	u.agree(notes, teamNotesSQL, 1)
	if puts, deletes := u.received(); puts != 99 || deletes != 0 || u.Stats().Resets > 0 {
		t.Errorf("it got %d puts and %d deletes, after %d resets", puts, deletes, u.Stats().Resets)
	}
	u.Close()

	stored.Addrs = w.Addrs()[1:] // which has yet to reach either migration
	u, notes = come(stored)
	w.Nodes[1].Resume()
	u.agree(notes, teamNotesSQL, 1)
	if puts, _ := u.received(); puts != 0 || u.Stats().Resets > 0 {
		t.Errorf("it got %d puts, after %d resets", puts, u.Stats().Resets)
	}
}

func TestKillingAnythingDuringAFillCostsOnlyTime(t *testing.T) {
	t.Parallel()
	slowly := func(p *devcluster.Process) {
		if p.Role != devcluster.Log {
			p.Args = append(p.Args, "--backfill-rate", "1500")
		}
	}
	w := start(t, growingBank, devcluster.Options{Nodes: 2, LogServers: 1, Tailers: 1, Tune: slowly})
	w.exec("INSERT INTO note SELECT n, 9, 'more' FROM generate_series(401, 15000) n")
	c := w.gather(6, nil)
	u := c.people[0]
	w.exec("ALTER TABLE note ADD luck int4 DEFAULT random() * 1000")
	w.settled()
	lucky := u.open(`{"from": "note", "where": ["luck", "<", 500]}`, nil)
	u.refused(lucky, protocol.Migrating, `no synced column "luck" for now: it is being backfilled`)
	u.save(client.Update("note", client.Values{"id": 5, "luck": 1}))
	for i, harm := range []func(){
		func() { w.Tailers[0].Kill(); w.restart(w.Tailers[0]) },
		func() { w.Nodes[0].Kill(); w.restart(w.Nodes[0]) },
		func() { _, err := w.AddNode(); w.must(err) },
	} {
		w.until("the fill has moved on", func() bool {
			return w.value("SELECT coalesce(min(rows), 15000) > $1 FROM levada.fill", 2000*i+1000) == "true"
		})
		harm()
		c.current()
	}
	const luckySQL = "SELECT * FROM note WHERE team = $1 AND luck < 500 ORDER BY id"
	u.agree(lucky, luckySQL, 1)
	w.must(w.WaitReady(w.ctx()))
	for _, addr := range w.Addrs() {
		token := client.StaticToken(sign(2, time.Hour, query.Values{"guest": []byte("[9]")}))
		guest := w.connect(2, client.Options{Addrs: []string{addr}, Token: token})
		guest.agree(guest.open(`{"from": "note", "where": ["team", "=", 9]}`, nil), teamNotesSQL, 9)
	}
	c.finish(0)
}

// The clients' own requests race with their moves from one schema to the next.
func TestARunOfMigrationsWhileClientsOpenCloseAndChangeTokens(t *testing.T) {
	t.Parallel()
	w := start(t, growingBank, devcluster.Options{})
	c := w.gather(12, nil)
	sockets, guest := c.sockets(), new(atomic.Int64)
	u := w.connect(100, client.Options{Token: func(context.Context) (string, error) {
		return sign(100, time.Hour, query.Values{"guest": fmt.Append(nil, guest.Load())}), nil
	}})
	visible := u.complete(`{"from": "note"}`, nil)
	for i := range 40 {
		w.exec(fmt.Sprintf([]string{
			"ALTER TABLE note ADD c%d int4 DEFAULT 1", "CREATE INDEX ON note (c%[2]d)",
			"ALTER TABLE tally ADD t%d text",
			"ALTER TABLE note RENAME c%[3]d TO d%[3]d", "ALTER TABLE note ADD r%d float4 DEFAULT random()::int",
		}[i%5]+" -- %[1]d %[3]d", i, i-1, i-3))
		for _, p := range c.people[i%3*4:][:4] {
			p.notes.Close()
			p.notes = p.open(teamNotes, p.team())
		}
		guest.Store(int64(i % 4))
		u.RefreshToken()
	}
	u.agree(visible, "SELECT * FROM note WHERE team IN (0, 3) ORDER BY id")
	w.settled()
	c.finish(0)
	if c.sockets() != sockets {
		t.Errorf("%d sockets became %d", sockets, c.sockets())
	}
}
