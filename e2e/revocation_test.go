package e2e

import (
	"fmt"
	"testing"

	"github.com/levada-sync/levada/client"
	"github.com/levada-sync/levada/internal/dev/devcluster"
	"github.com/levada-sync/levada/internal/dev/localpg/pgtest"
	"github.com/levada-sync/levada/protocol"
)

const leadsTheCrew = `{"exists": {"from": "seat", "on": {"crew": "crew"},
	"where": {"and": [["person", "=", {"auth": "sub"}], ["role", "=", "lead"]]}}}`

// Leads manage the seats, and post on the boards of their crew. A post counts itself on its board. While the advisory
// lock 1 is taken, every commit of a post waits.
var crews = app{`
	CREATE TABLE seat (crew int, person int, role text NOT NULL, PRIMARY KEY (crew, person));
	INSERT INTO seat SELECT crew, person, 'lead' FROM generate_series(0, 201) crew, generate_series(1, 2) person;
	CREATE TABLE board (id int PRIMARY KEY, crew int, posts int DEFAULT 0); INSERT INTO board SELECT n, n FROM generate_series(0, 39) n;
	CREATE TABLE post (id int PRIMARY KEY, board int);
	CREATE FUNCTION tally() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN
		SET LOCAL lock_timeout = 0; PERFORM pg_advisory_xact_lock_shared(1);
		UPDATE board SET posts = posts + 1 WHERE id = NEW.board; RETURN NULL; END $$;
	CREATE CONSTRAINT TRIGGER tally AFTER INSERT ON post INITIALLY DEFERRED FOR EACH ROW EXECUTE FUNCTION tally()`,
	`{"tables": {"seat": {}, "board": {}, "post": {}}, "rules": {
		"seat": {"read": true, "write": ` + leadsTheCrew + `, "insert": false,
			"update": {"before": ` + leadsTheCrew + `, "after": true, "columns": ["role"]}},
		"post": {"write": {"exists": {"from": "board", "on": {"id": "board"}, "where": ` + leadsTheCrew + `}},
			"insert": {"columns": ["id", "board"]}, "update": false}}}`,
}

func TestOfTwoUsersWhoTakeEachOthersRightOneSucceeds(t *testing.T) {
	t.Parallel()
	w := start(t, crews, devcluster.Options{})
	const together = 5 // since a pair that meets waits for half a second
	var pairs [together][2]*user
	for i := range pairs {
		pairs[i] = [2]*user{w.connect(1, client.Options{}), w.connect(2, client.Options{})}
	}
	for first := 0; first < 200; first += together {
		var writes [together][2]*client.Write
		for i, pair := range pairs {
			for j, u := range pair {
				crew := first + i
				op := client.Delete("seat", client.Values{"crew": crew, "person": 3 - u.person})
				if crew%2 == 1 {
					op = client.Update("seat", client.Values{"crew": crew, "person": 3 - u.person, "role": "guest"})
				}
				writes[i][j] = u.write(op)
			}
		}
		for i, both := range writes {
			if a, b := both[0].Wait(w.ctx()), both[1].Wait(w.ctx()); (a == nil) == (b == nil) {
				t.Fatalf("the two writes in crew %d gave %v and %v", first+i, a, b)
			}
		}
	}
	pairs[0][0].save(client.Update("seat", client.Values{"crew": 200, "person": 1, "role": "guest"}))
	pairs[0][0].save(client.Delete("seat", client.Values{"crew": 201, "person": 1}))
}

func TestARevocationAndAWriteWaitForEachOther(t *testing.T) {
	t.Parallel()
	w := start(t, crews, devcluster.Options{})
	u := w.connect(1, client.Options{})
	post := func(board int) client.Op { return client.Insert("post", client.Values{"id": board, "board": board}) }
	waiting := func(n string) {
		w.until("the commits wait", func() bool {
			return w.value("SELECT count(*) FROM pg_stat_activity WHERE wait_event = 'advisory' AND datname = current_database()") == n
		})
	}
	gate := pgtest.Connect(w, w.Upstream)
	run := func(sql string) error { _, err := gate.Exec(w.ctx(), sql); return err }

	for i, revoke := range []string{
		"DELETE FROM seat WHERE crew = %d", "UPDATE seat SET role = 'guest' WHERE crew = %d", "DELETE FROM board WHERE id = %d",
	} {
		w.must(run("SELECT pg_advisory_lock(1)"))
		write := u.write(post(i))
		waiting("1")
		if run("SET lock_timeout = 1;"+fmt.Sprintf(revoke, i)) == nil {
			t.Errorf("%s did not wait for a write that relies on its row", revoke)
		}
		w.must(run("RESET lock_timeout; SELECT pg_advisory_unlock(1)"))
		w.must(write.Wait(w.ctx()))

		if err := w.racedBy(fmt.Sprintf(revoke, 10+i), u, post(10+i)); codeOf(err) != protocol.Forbidden {
			t.Errorf("a write that met %s gave %v", revoke, err)
		}
	}
	if err := w.racedBy("DELETE FROM seat WHERE crew = 20; INSERT INTO seat VALUES (20, 1, 'lead')", u, post(20)); err != nil {
		t.Errorf("a write whose right was replaced by the same gave %v", err)
	}

	// Two users rely on one board at once, and then both change it.
	w.must(run("SELECT pg_advisory_lock(1)"))
	first := u.write(post(30))
	second := w.connect(2, client.Options{}).write(client.Insert("post", client.Values{"id": 31, "board": 30}))
	waiting("2")
	w.must(run("SELECT pg_advisory_unlock(1)"))
	w.must(first.Wait(w.ctx()))
	w.must(second.Wait(w.ctx()))
	if n := w.value("SELECT deadlocks FROM pg_stat_database WHERE datname = current_database()"); n != "0" {
		t.Errorf("there were %s deadlocks", n)
	}
}

// Trying each team would read the table of seats 5,000 times, which outlasts a statement's timeout.
func TestANestedRuleThatLocksIsStillPlannedAsAJoin(t *testing.T) {
	t.Parallel()
	const seated = `{"exists": {"from": "seat", "on": {"team": "id"}, "where": ["person", "=", {"auth": "sub"}]}}`
	rule := func(where string) string {
		return `{"write": {"exists": {"from": "team", "on": {"org": "org"}, "where": ` + where + `}},
			"insert": {"columns": ["id", "org"]}, "update": false}`
	}
	w := start(t, app{`
		CREATE TABLE team (id int PRIMARY KEY, org int, open bool); INSERT INTO team SELECT n, 1 FROM generate_series(1, 5000) n;
		CREATE TABLE seat (id serial PRIMARY KEY, team int, person int);
		INSERT INTO seat (team, person) SELECT n % 4999 + 1, n + 1 FROM generate_series(1, 100000) n UNION ALL VALUES (5000, 1);
		CREATE TABLE post (id int PRIMARY KEY, org int); CREATE TABLE poll (LIKE post INCLUDING ALL); ANALYZE team, seat`,
		`{"tables": {"team": {}, "seat": {}, "post": {}, "poll": {}},
			"rules": {"post": ` + rule(seated) + `, "poll": ` + rule(`{"or": [["open", "=", true], `+seated+`]}`) + `}}`,
	}, devcluster.Options{})
	u := w.connect(1, client.Options{})
	for _, table := range []string{"post", "poll"} {
		u.save(client.Insert(table, client.Values{"id": 1, "org": 1}))
	}
}

func TestAChangeOfARowThatNamesTheUserInEitherColumnStopsAWrite(t *testing.T) {
	t.Parallel()
	w := start(t, app{`
		CREATE TABLE chat (id int PRIMARY KEY, a int, b int); INSERT INTO chat VALUES (1, 2, 1);
		CREATE TABLE line (id int PRIMARY KEY, chat int)`,
		`{"tables": {"chat": {}, "line": {}}, "rules": {"line": {"insert": {"columns": ["id", "chat"]}, "update": false,
			"write": {"exists": {"from": "chat", "on": {"id": "chat"},
				"where": {"or": [["a", "=", {"auth": "sub"}], ["b", "=", {"auth": "sub"}]]}}}}}}`,
	}, devcluster.Options{})
	line := client.Insert("line", client.Values{"id": 1, "chat": 1})
	if err := w.racedBy("UPDATE chat SET b = 3", w.connect(1, client.Options{}), line); codeOf(err) != protocol.Forbidden {
		t.Errorf("a write that met its user's removal gave %v", err)
	}
}
