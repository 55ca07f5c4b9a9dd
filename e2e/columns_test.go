package e2e

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/levada-sync/levada/client"
	"github.com/levada-sync/levada/internal/dev/devcluster"
	"github.com/levada-sync/levada/protocol"
)

const (
	bodyApart = `, "families": [{"columns": ["body"]}]`
	ownSalary = `, "families": [{"columns": ["salary"], "read": ["id", "=", {"auth": "sub"}]}]`

	postTitles = `{"from": "post", "select": ["title"]}`
	onePost    = `{"from": "post", "where": ["id", "=", 7]}`
	allStaff   = `{"from": "staff"}`
)

var newsroom = app{
	ddl: `CREATE TABLE post (id int PRIMARY KEY, title text NOT NULL, body text NOT NULL);
		CREATE TABLE staff (id int PRIMARY KEY, name text NOT NULL, salary int NOT NULL);
		INSERT INTO post SELECT n, 'post ' || n, repeat(md5(n::text), 625) FROM generate_series(1, 40) n;
		INSERT INTO staff VALUES (1, 'Ann', 100), (2, 'Bob', 200)`,
	config: `{"tables": {"post": {}, "staff": {}},
		"rules": {"post": {"read": true, ` + allColumns + `, "write": true` + bodyApart + `}, "staff": {"read": true` + ownSalary + `}}}`,
}

func (u *user) wantReceived(when string, wantPuts, wantDeletes int) {
	u.world.Helper()
	if puts, deletes := u.received(); puts != wantPuts || deletes != wantDeletes {
		u.world.Errorf("%s, it got %d puts and %d deletes, want %d and %d", when, puts, deletes, wantPuts, wantDeletes)
	}
}

// shows waits until a query is complete with these rows, as JSON.
func (u *user) shows(q *client.Query, want string) {
	u.world.Helper()
	u.await("it shows "+want, func(s *client.Snapshot) bool {
		r := s.Results[q.ID()]
		return r.State == client.Complete && show(r) == canonical([]byte(want))
	})
}

func TestAListOfTitlesCarriesNoBodiesAndOpeningARowFetchesOnlyItsBody(t *testing.T) {
	t.Parallel()
	w := start(t, newsroom, devcluster.Options{})
	u := w.connect(1, client.Options{})
	titles := u.complete(postTitles, nil)
	u.agree(titles, "SELECT id, title FROM post ORDER BY id")
	u.wantReceived("for the list", 40, 0)
	post := u.complete(onePost, nil)
	u.agree(post, "SELECT * FROM post WHERE id = 7")
	u.wantReceived("for one post", 1, 0)
	if said := w.explained(onePost); !strings.Contains(said, "for the column family of body") {
		t.Errorf("explain does not say where the body comes from:\n%s", said)
	}

	// Postgres leaves a long value out of an update that does not change it.
	w.exec("UPDATE post SET body = body || '!' WHERE id <> 7")
	u.save(client.Update("post", client.Values{"id": 7, "title": "seven"}))
	u.agree(post, "SELECT * FROM post WHERE id = 7")
	u.agree(titles, "SELECT id, title FROM post ORDER BY id")
	u.wantReceived("after the other bodies and one title changed", 1, 0)

	w.restart(w.Nodes[0])
	w.exec("DELETE FROM post WHERE id = 7")
	u.agree(titles, "SELECT id, title FROM post ORDER BY id")
	if _, deletes := u.received(); deletes > 2 || len(post.Result().Rows) > 0 {
		t.Errorf("deleting a row of two pieces took %d deletes, and left %s", deletes, show(post.Result()))
	}
}

func TestAColumnIsHiddenAndShownLiveAndARenameDoesNotExposeIt(t *testing.T) {
	t.Parallel()
	const (
		hidden = `[{"id": 1, "name": "Ann", "salary": 100}, {"id": 2, "name": "Bob"}]`
		shown  = `[{"id": 1, "name": "Ann", "salary": 100}, {"id": 2, "name": "Bob", "salary": 200}]`
	)
	open := newsroom.but(ownSalary, "")
	w := start(t, open, devcluster.Options{Nodes: 2, LogServers: 1, Tailers: 1})
	u := w.connect(1, client.Options{})
	staff, titles := u.complete(allStaff, nil), u.complete(postTitles, nil)
	u.shows(staff, shown)

	w.apply(newsroom)
	u.shows(staff, hidden)
	w.apply(newsroom.but(`["id", "=", {"auth": "sub"}]`, "true"))
	u.shows(staff, shown)
	w.apply(newsroom)
	u.shows(staff, hidden)

	w.exec("ALTER TABLE staff RENAME salary TO pay")
	u.refused(staff, protocol.Migrating, "staff is closed for now")
	w.apply(newsroom.but(`["salary"]`, `["pay"]`))
	u.shows(staff, strings.Replace(hidden, "salary", "pay", 1))

	// A family without a rule hides nothing, so a migration that takes its column away closes nothing.
	w.exec("ALTER TABLE post RENAME body TO content; UPDATE post SET title = 'renamed'")
	u.agree(titles, "SELECT id, title FROM post ORDER BY id")
	u.agree(u.open(onePost, nil), "SELECT * FROM post WHERE id = 7")
	if u.Stats().Sockets != 1 {
		t.Errorf("its sockets ended with %s", u.closed())
	}
}

// The client may read every row of card, but the columns indexed, plain and filler only in the first five. It pads each guess
// with readable rows until it is refused, and must hear the same whatever the hidden cells hold.
func TestHiddenColumnsChangeNothingThatAClientHears(t *testing.T) {
	t.Parallel()
	var asked []string
	for _, guess := range append([]string{
		`"related": {"r": {"from": TABLE, "where": PIN, "limit": 20}}`,
		`"related": {"r": {"from": TABLE, "select": [], "where": {"and": [PIN, [["name", COL], "search", "m"]]}}}`,
	}, guesses...) {
		for _, column := range []string{"plain", "indexed"} {
			for _, pin := range []string{`["id", "in", [1, 5, 100]]`, `["id", "<", 130]`} {
				asked = append(asked, strings.NewReplacer("TABLE", `"card"`, "COL", `"`+column+`"`, "PIN", pin).Replace(guess))
			}
		}
	}
	appOf := func(tw twin) app {
		var declarations []string
		for _, guess := range asked {
			declarations = append(declarations, padded("pad", guess)(200), padded("wide", guess)(200))
		}
		a := twinApp(edgeRows, append(declarations, `{"from": "clock"}`)).but(`"member": {}`, `"member": {}, "card": {}`,
			`"pad": {"read": true}`, `"pad": {"read": true}, "card": {"read": true, "families": [
				{"columns": ["indexed", "filler"], "read": `+inItsOrg+`}, {"columns": ["plain"], "read": ["org", "=", {"auth": "sub"}]}]}`)
		hidden := fmt.Sprintf(`'%s-' || n, '%s-' || n, repeat('x', %s)`,
			tw.choose("indexed", "m", "z"), tw.choose("plain", "m", "z"), tw.choose("filler", "80000", "1"))
		if tw.absent {
			hidden = "NULL, NULL, NULL"
		}
		a.ddl += `CREATE TABLE card (id int PRIMARY KEY, org int, indexed text, plain text, filler text, name text); CREATE INDEX ON card (indexed);
			INSERT INTO card SELECT n, 1, v, v FROM unnest('{a, b, q, r, s}'::text[]) WITH ORDINALITY t(v, n);
			INSERT INTO card SELECT n, 9, ` + hidden + ` FROM generate_series(100, 299) n;`
		return a
	}
	heard := compareTwins(t, appOf, func(tw twin, c *witness) {
		edge := 0
		for _, guess := range asked {
			edge = c.findEdge(edge, padded("pad", guess))
		}
		for _, guess := range asked[:8] {
			edge = c.findEdge(edge, padded("wide", guess))
		}
		c.open(`{"from": "clock"}`)
		c.open(padded("pad", asked[1])(1))
		c.exec(fmt.Sprintf("UPDATE card SET plain = %s WHERE org = 9; UPDATE clock SET step = 'step 1.'", tw.choose("plain", "plain", "'m-new'")))
		c.listen("a change of hidden cells", func(p *protocol.Patch) bool { return p.PutCount > 0 })
	})
	if strings.Contains(heard, "m-101") || !strings.Contains(heard, string(protocol.OverBudget)) {
		t.Error("the client was sent a hidden cell, or never came to a budget")
	}
}

func TestDoctorNamesALongColumnThatIsSentUnselectedAndAHiddenOneThatIsProbed(t *testing.T) {
	t.Parallel()
	declared := newsroom.with("queries", `{"titles": `+postTitles+`, "names": {"from": "staff", "select": []},
		"earning": {"from": "staff", "where": ["salary", ">", {"param": "least"}]}}`)
	declared.ddl += "; UPDATE post SET body = (SELECT string_agg(md5(n::text), '') FROM generate_series(1, 100) n)"
	w := start(t, declared.but(bodyApart, ""), devcluster.Options{})
	named := func() []string {
		said := w.levada("doctor", "--upstream", w.Upstream, "--data", t.TempDir(), "--any-query=false")
		said.want(0, "by timing queries.earning, a user may learn a hidden row's staff.salary, and a rule hides it")
		return find(said.text, `(queries\.\w+ does not select \w+\.\w+)`)
	}
	if got := named(); !slices.Equal(got, []string{"queries.titles does not select post.body"}) {
		t.Errorf("without a family, it named %q", got)
	}
	w.apply(declared)
	if got := named(); got != nil {
		t.Errorf("with a family, it named %q", got)
	}
}
