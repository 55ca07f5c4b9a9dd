package e2e

import (
	"fmt"
	"strings"
	"testing"

	"github.com/levada-sync/levada/client"
	"github.com/levada-sync/levada/internal/dev/devcluster"
	"github.com/levada-sync/levada/internal/dev/localpg/pgtest"
	"github.com/levada-sync/levada/protocol"
)

const (
	unbanned  = `{"not": {"exists": {"from": "ban", "on": {}, "where": ["person", "=", {"auth": "sub"}]}}}`
	openBoard = `{"exists": {"from": "board", "on": {"id": "board"}, "where": {"and": [["open", "=", true], ["posts", "<", 3]]}}}`
)

// While the advisory lock 1 is taken, every commit of a post or of a client's ban waits. A post with the text 'count' counts
// itself on its board, which takes three.
var boards = app{`
	CREATE TABLE board (id int PRIMARY KEY, open bool, posts int DEFAULT 0);
	INSERT INTO board SELECT n, true FROM generate_series(1, 50) n;
	CREATE DOMAIN needed AS text NOT NULL;
	CREATE TABLE ban (person int PRIMARY KEY);
	CREATE TABLE post (id int PRIMARY KEY, board int DEFAULT 1, text needed DEFAULT '', tags text[], meta jsonb);
	CREATE FUNCTION gate() RETURNS trigger LANGUAGE plpgsql SET lock_timeout = 0 AS
		$$ BEGIN PERFORM pg_advisory_xact_lock_shared(1); RETURN NULL; END $$;
	CREATE CONSTRAINT TRIGGER gate AFTER INSERT OR UPDATE OR DELETE ON post INITIALLY DEFERRED FOR EACH ROW EXECUTE FUNCTION gate();
	CREATE CONSTRAINT TRIGGER gate AFTER INSERT ON ban INITIALLY DEFERRED FOR EACH ROW
		WHEN (current_setting('application_name') = 'levada-write') EXECUTE FUNCTION gate();
	CREATE FUNCTION tally() RETURNS trigger LANGUAGE plpgsql AS
		$$ BEGIN UPDATE board SET posts = posts + 1 WHERE id = NEW.board; RETURN NULL; END $$;
	CREATE TRIGGER tally AFTER INSERT ON post FOR EACH ROW WHEN (NEW.text = 'count') EXECUTE FUNCTION tally()`,
	`{"tables": {"board": {}, "ban": {}, "post": {}}, "rules": {
		"ban": {"write": ` + unbanned + `, "insert": {"columns": "all"}, "update": false},
		"post": {"insert": {"columns": "all"}, "update": {"columns": "all"}, "delete": {"and": [` + openBoard + `, ` + unbanned + `]},
			"write": {"and": [` + openBoard + `, ` + unbanned + `,
				{"or": [["tags", "is", null], ["tags", "contains", ["a b"]]]}, {"or": [["meta", "is", null], ["meta", "contains", [1]]]}]}}}}`,
}

// atGate runs during once the commits of so many writes wait, and then lets them go on.
func (w *world) atGate(writes string, begin, during func()) {
	gate := pgtest.Connect(w, w.Upstream)
	defer gate.Close(w.ctx())
	_, err := gate.Exec(w.ctx(), "SELECT pg_advisory_lock(1)")
	w.must(err)
	begin()
	w.until("the commits wait", func() bool {
		return w.value("SELECT count(*) FROM pg_stat_activity WHERE wait_event = 'advisory' AND datname = current_database()") == writes
	})
	during()
}

func TestABanOrAClosedBoardStopsAWriteUnderWay(t *testing.T) {
	t.Parallel()
	w := start(t, boards, devcluster.Options{})
	w.exec("INSERT INTO post VALUES (1, 1)")
	u := w.connect(1, client.Options{})
	for _, revoke := range []string{"INSERT INTO ban VALUES (1)", "UPDATE board SET open = false WHERE id = 1"} {
		for _, op := range []client.Op{
			client.Insert("post", client.Values{"id": 2, "board": 1, "tags": []string{"a b"}, "meta": []int{1}}),
			client.Insert("post", client.Values{"id": 2}),
			client.Upsert("post", client.Values{"id": 1, "text": "new"}),
			client.Update("post", client.Values{"id": 1, "board": 2}),
			client.Delete("post", client.Values{"id": 1}),
		} {
			var write *client.Write
			w.atGate("1", func() { write = u.write(op) }, func() { w.exec(revoke) })
			if err := write.Wait(w.ctx()); err == nil || codeOf(err) != protocol.Forbidden && codeOf(err) != protocol.NotFound {
				t.Fatalf("after %s had committed, %+v gave %v", revoke, op, err)
			}
			w.exec("DELETE FROM ban; UPDATE board SET open = true")
		}
	}
	u.save(client.Insert("post", client.Values{"id": 2, "tags": []string{"a b"}, "meta": []int{1}}))
}

func TestAWriteMayTakeAwayItsOwnRightButOthersStillStopIt(t *testing.T) {
	t.Parallel()
	w := start(t, boards, devcluster.Options{})
	u := w.connect(1, client.Options{})
	counted := func(id int) client.Op { return client.Insert("post", client.Values{"id": id, "text": "count"}) }
	u.save(counted(1), counted(2), counted(3))
	u.refuse(protocol.Forbidden, "", counted(4))

	w.exec("UPDATE board SET posts = 2")
	var write *client.Write
	w.atGate("1", func() { write = u.write(counted(4)) }, func() { w.exec("INSERT INTO ban VALUES (1)") })
	if err := write.Wait(w.ctx()); codeOf(err) != protocol.Forbidden {
		t.Errorf("a board's last post gave %v after a ban", err)
	}
}

func TestOfTwoUsersWhoBanEachOtherOneSucceeds(t *testing.T) {
	t.Parallel()
	w := start(t, boards, devcluster.Options{})
	one, two := w.connect(1, client.Options{}), w.connect(2, client.Options{})
	for range 40 {
		var a, b *client.Write
		w.atGate("2", func() {
			a, b = one.write(client.Insert("ban", client.Values{"person": 2})), two.write(client.Insert("ban", client.Values{"person": 1}))
		}, func() {})
		if a, b := a.Wait(w.ctx()), b.Wait(w.ctx()); (a == nil) == (b == nil) {
			t.Fatalf("the two bans gave %v and %v", a, b)
		}
		w.exec("DELETE FROM ban")
	}
}

func TestARuleIsJudgedAgainByColumnsOfAnyTypeAndAfterMigrations(t *testing.T) {
	t.Parallel()
	columns := map[string]string{
		"char(4)": "ab", "mood": "sad", "uuid": "00000000-0000-0000-0000-000000000001", "numeric(4,2)": "1.50", "float8": "0.1",
		"timestamptz": "2026-01-31 10:00:00.123456Z", "date": "2026-01-31", "bytea": `\x00ff`, "bool": "t", "text": `"\ é`,
	}
	var ddl, values, on []string
	for kind, value := range columns {
		name := fmt.Sprint("c", len(ddl))
		ddl, values = append(ddl, name+" "+kind+" DEFAULT '"+value+"'"), append(values, "DEFAULT")
		on = append(on, fmt.Sprintf("%q: %[1]q", name))
	}
	w := start(t, app{`CREATE TYPE mood AS ENUM ('sad'); CREATE DOMAIN needed AS int NOT NULL; CREATE SEQUENCE runs;
		CREATE TABLE pass (` + strings.Join(ddl, ", ") + `, id serial PRIMARY KEY); INSERT INTO pass VALUES (` + strings.Join(values, ", ") + `);
		CREATE TABLE post (id int PRIMARY KEY, a int, b int, run int DEFAULT nextval('runs'), ` + strings.Join(ddl, ", ") + `)`,
		`{"tables": {"pass": {}, "post": {"exclude": ["a", "b"]}}, "rules": {"post": {"insert": {"columns": ["id"]}, "update": false,
			"write": {"exists": {"from": "pass", "on": {` + strings.Join(on, ", ") + `}}}}}}`,
	}, devcluster.Options{})
	u, id := w.connect(1, client.Options{}), 0
	for _, migration := range []string{"ALTER a TYPE text", "DROP b", "ADD d needed DEFAULT 1", "DROP d"} {
		for range 8 { // after which Postgres keeps its plan
			id++
			u.save(client.Insert("post", client.Values{"id": id}))
		}
		if runs := w.value("SELECT last_value FROM runs"); id == 8 && runs != "8" {
			t.Errorf("8 writes ran %s times", runs)
		}
		w.exec("ALTER TABLE post " + migration)
	}
}

// A commit checks what a deferred trigger does only once that trigger has ended.
func TestADeferredTriggerMayBreakADeferredConstraintForAMoment(t *testing.T) {
	t.Parallel()
	w := start(t, app{`CREATE TABLE ban (person int PRIMARY KEY); CREATE TABLE post (id int PRIMARY KEY);
		CREATE TABLE entry (id int PRIMARY KEY); CREATE TABLE line (entry int CONSTRAINT whose REFERENCES entry INITIALLY DEFERRED);
		CREATE FUNCTION book() RETURNS trigger LANGUAGE plpgsql AS
			$$ BEGIN INSERT INTO line VALUES (NEW.id); INSERT INTO entry VALUES (abs(NEW.id)); RETURN NULL; END $$;
		CREATE CONSTRAINT TRIGGER book AFTER INSERT ON post INITIALLY DEFERRED FOR EACH ROW EXECUTE FUNCTION book()`,
		`{"tables": {"ban": {}, "post": {}}, "rules": {"post": {` + allColumns + `, "write": ` + unbanned + `}}}`,
	}, devcluster.Options{})
	u := w.connect(1, client.Options{})
	u.save(client.Insert("post", client.Values{"id": 1}))
	u.refuse(protocol.Constraint, "whose", client.Insert("post", client.Values{"id": -2}))
	w.until("the post is booked once", func() bool { return w.value("SELECT count(*) FROM line") == "1" })
}

// The first run fails as if another transaction had been in its way, so the second computes the default for the rule.
func TestADefaultThatIsComputedForARuleLeavesNoTrace(t *testing.T) {
	t.Parallel()
	w := start(t, app{`CREATE TABLE counter AS SELECT 0 AS n; CREATE SEQUENCE runs;
		CREATE FUNCTION next_number() RETURNS int LANGUAGE sql AS 'UPDATE counter SET n = n + 1 RETURNING n';
		CREATE TABLE invoice (id int PRIMARY KEY, number int DEFAULT next_number(), run int DEFAULT nextval('runs') CHECK (run > 1))`,
		`{"tables": {"invoice": {}}, "rules": {"invoice": {` + allColumns + `, "write": ["number", ">", 0]}}}`,
	}, devcluster.Options{})
	w.connect(1, client.Options{}).save(client.Insert("invoice", client.Values{"id": 1}))
	w.until("the invoice is visible", func() bool { return w.value("SELECT count(*) FROM invoice") == "1" })
	if number := w.value("SELECT number FROM invoice"); number != "1" {
		t.Errorf("the first invoice has the number %s", number)
	}
}

const inTeamOfRow = `{"exists": {"from": "member", "on": {"team": "team"}, "where": ["person", "=", {"auth": "sub"}]}}`

// Members may add members. While the advisory lock 1 is taken, an insert of a post with the id 0 waits.
var selfServedTeams = app{`
	CREATE TABLE member (id int PRIMARY KEY, team int, person int); INSERT INTO member VALUES (1, 1, 1), (2, 2, 1);
	CREATE TABLE post (id int PRIMARY KEY, team int DEFAULT 1);
	CREATE FUNCTION gate() RETURNS trigger LANGUAGE plpgsql SET lock_timeout = 0 AS
		$$ BEGIN PERFORM pg_advisory_xact_lock_shared(1); RETURN NULL; END $$;
	CREATE TRIGGER gate AFTER INSERT ON post FOR EACH ROW WHEN (NEW.id = 0) EXECUTE FUNCTION gate()`,
	`{"tables": {"member": {}, "post": {}}, "rules": {
		"member": {` + allColumns + `, "write": ` + inTeamOfRow + `}, "post": {` + allColumns + `, "write": ` + inTeamOfRow + `}}}`,
}

func TestAWriteCannotOutliveItsRightByGrantingItAgain(t *testing.T) {
	t.Parallel()
	w := start(t, selfServedTeams, devcluster.Options{})
	u := w.connect(1, client.Options{})
	for _, regrant := range []client.Op{
		client.Insert("member", client.Values{"id": 3, "team": 1, "person": 1}),
		client.Update("member", client.Values{"id": 3, "person": 1}),
	} {
		var write *client.Write
		var revoked bool
		w.atGate("1", func() { write = u.write(regrant, client.Insert("post", client.Values{"id": 0, "team": 1})) }, func() {
			w.exec("DELETE FROM member WHERE id IN (SELECT id FROM member WHERE id = 1 FOR UPDATE SKIP LOCKED)")
			revoked = w.value("SELECT count(*) FROM member WHERE id = 1") == "0"
		})
		if err := write.Wait(w.ctx()); revoked == (err == nil) {
			t.Fatalf("%+v gave %v, and the revocation committed before it: %v", regrant, err, revoked)
		}
		w.exec("LOCK member, post; DELETE FROM post; UPDATE member SET person = 2 WHERE id = 3")
	}
}

// A write that leaves a team runs again with locks. The rule of its post can be tested only while the post is inserted.
func TestARevocationStopsASecondRunWhoseRuleReadsADefault(t *testing.T) {
	t.Parallel()
	w := start(t, selfServedTeams, devcluster.Options{})
	u := w.connect(1, client.Options{})
	revoker := pgtest.Connect(w, w.Upstream)
	_, err := revoker.Exec(w.ctx(), "BEGIN; DELETE FROM member WHERE id = 1")
	w.must(err)
	write := u.write(client.Delete("member", client.Values{"id": 2}), client.Insert("post", client.Values{"id": 1}))
	w.until("the write waits", func() bool {
		return w.value("SELECT count(*) FROM pg_stat_activity WHERE wait_event = 'transactionid' AND datname = current_database()") == "1"
	})
	_, err = revoker.Exec(w.ctx(), "COMMIT")
	w.must(err)
	if err := write.Wait(w.ctx()); codeOf(err) != protocol.Forbidden {
		t.Errorf("after the revocation had committed, the write gave %v", err)
	}
}

// A statement cannot lock a row that its own trigger has changed.
func TestATriggerMayChangeTheRowThatGrantsItsInsertInAWriteThatLeavesATeam(t *testing.T) {
	t.Parallel()
	w := start(t, selfServedTeams, devcluster.Options{})
	w.exec(`CREATE FUNCTION touch() RETURNS trigger LANGUAGE plpgsql AS
		$$ BEGIN UPDATE member SET person = person WHERE team = NEW.team; RETURN NEW; END $$;
		CREATE TRIGGER touch BEFORE INSERT ON post FOR EACH ROW EXECUTE FUNCTION touch()`)
	w.connect(1, client.Options{}).save(
		client.Delete("member", client.Values{"id": 2}), client.Insert("post", client.Values{"id": 1}),
		client.Upsert("post", client.Values{"id": 2, "team": 1}), client.Upsert("member", client.Values{"id": 1, "team": 1, "person": 1}))
}

func TestAWriteCannotOutliveItsRightThroughATriggerThatGrantsItAgain(t *testing.T) {
	t.Parallel()
	w := start(t, selfServedTeams, devcluster.Options{})
	w.exec(`CREATE FUNCTION rejoin() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN
			INSERT INTO member VALUES (1, 1, 1) ON CONFLICT (id) DO UPDATE SET person = 1; RETURN NULL; END $$;
		CREATE TRIGGER rejoin AFTER INSERT ON post FOR EACH ROW EXECUTE FUNCTION rejoin()`)
	u := w.connect(1, client.Options{})
	for _, revoke := range []string{"DELETE FROM member", "UPDATE member SET person = 2"} {
		for _, op := range []client.Op{
			client.Insert("post", client.Values{"id": 0, "team": 1}),
			client.Insert("post", client.Values{"id": 0}),
			client.Upsert("post", client.Values{"id": 0, "team": 1}),
		} {
			var write *client.Write
			w.atGate("1", func() { write = u.write(op) }, func() {
				w.exec(revoke + " WHERE id IN (SELECT id FROM member WHERE id = 1 FOR UPDATE SKIP LOCKED)")
				if w.value("SELECT count(*) FROM member WHERE (id, person) = (1, 1)") == "0" {
					t.Errorf("%s did not wait for %+v, whose trigger undoes it", revoke, op)
				}
			})
			w.must(write.Wait(w.ctx()))
			w.exec("LOCK member, post; DELETE FROM post")

			if err := w.racedBy(revoke+" WHERE id = 1", u, op); codeOf(err) != protocol.Forbidden {
				t.Fatalf("%+v met %s, and gave %v", op, revoke, err)
			}
			w.exec("LOCK member, post; DELETE FROM member; INSERT INTO member VALUES (1, 1, 1)")
		}
	}
}

// No lock keeps a board open, since many users rely on it.
func TestATriggerCannotMakeUpForABoardThatWasClosedMeanwhile(t *testing.T) {
	t.Parallel()
	w := start(t, app{selfServedTeams.ddl + `; CREATE TABLE board (id int PRIMARY KEY, open bool); INSERT INTO board VALUES (3, true)`,
		`{"tables": {"member": {}, "board": {}, "post": {}}, "rules": {"post": {` + allColumns + `, "write": {"or": [` + inTeamOfRow + `,
			{"exists": {"from": "board", "on": {"id": "team"}, "where": ["open", "=", true]}}]}}}}`,
	}, devcluster.Options{})
	u := w.connect(1, client.Options{})
	for _, effect := range []string{"UPDATE board SET open = true", "INSERT INTO member VALUES (3, 3, 1)"} {
		for _, when := range []string{"IMMEDIATE", "DEFERRED"} {
			w.exec(`CREATE FUNCTION undo() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN ` + effect + `; RETURN NULL; END $$;
				CREATE CONSTRAINT TRIGGER undo AFTER INSERT ON post INITIALLY ` + when + ` FOR EACH ROW EXECUTE FUNCTION undo()`)
			post := client.Insert("post", client.Values{"id": 0, "team": 3})
			var write *client.Write
			w.atGate("1", func() { write = u.write(post) }, func() { w.exec("UPDATE board SET open = false") })
			if err := write.Wait(w.ctx()); codeOf(err) != protocol.Forbidden {
				t.Fatalf("with the %s trigger %q, the write gave %v", when, effect, err)
			}
			w.exec("UPDATE board SET open = true")
			w.atGate("1", func() { write = u.write(post) }, func() { w.exec("UPDATE board SET open = true") })
			w.must(write.Wait(w.ctx()))
			w.exec("DROP FUNCTION undo CASCADE; DELETE FROM post; DELETE FROM member WHERE id = 3")
		}
	}
}

// The write leaves a team, and so runs again. Each run in turn waits in its trigger, before that touches the membership.
func TestARevocationStopsAWriteWhoseBeforeTriggerChangesWhatGrantsIt(t *testing.T) {
	t.Parallel()
	w := start(t, selfServedTeams, devcluster.Options{})
	w.exec("CREATE SEQUENCE runs; CREATE TABLE slow AS SELECT 0 AS run")
	u := w.connect(1, client.Options{})
	for _, touch := range []string{
		"UPDATE member SET person = person WHERE id = 1",
		"INSERT INTO member VALUES (1, 1, 1) ON CONFLICT (id) DO UPDATE SET person = 1",
	} {
		w.exec(`CREATE OR REPLACE FUNCTION touch() RETURNS trigger LANGUAGE plpgsql SET lock_timeout = 0 AS $$ BEGIN
				IF nextval('runs') = (SELECT run FROM slow) THEN PERFORM pg_advisory_xact_lock_shared(1); END IF;
				IF currval('runs') <= (SELECT run FROM slow) THEN ` + touch + `; END IF; RETURN NEW; END $$;
			CREATE OR REPLACE TRIGGER touch BEFORE INSERT ON post FOR EACH ROW EXECUTE FUNCTION touch()`)
		begin := func(slowRun string) *client.Write {
			w.exec(`LOCK member, post; DELETE FROM post; DELETE FROM member; INSERT INTO member VALUES (1, 1, 1), (2, 2, 1);
				ALTER SEQUENCE runs RESTART; UPDATE slow SET run = ` + slowRun)
			return u.write(client.Delete("member", client.Values{"id": 2}), client.Insert("post", client.Values{"id": 1}))
		}
		w.must(begin("1000").Wait(w.ctx()))
		last := w.value("SELECT last_value FROM runs")
		for _, run := range []string{"1", last} {
			for _, revoke := range []string{"DELETE FROM member WHERE id = 1", "UPDATE member SET person = 2 WHERE id = 1"} {
				var write *client.Write
				w.atGate("1", func() { write = begin(run) }, func() { w.exec(revoke) })
				if err := write.Wait(w.ctx()); codeOf(err) != protocol.Forbidden {
					t.Errorf("with the trigger %q, run %s met %q, and the write gave %v", touch, run, revoke, err)
				}
			}
		}
	}
}

// Postgres records such a change, and the other transaction's lock, as one multixact.
func TestATriggerMayChangeAGrantingRowThatAnotherTransactionRefersTo(t *testing.T) {
	t.Parallel()
	w := start(t, selfServedTeams, devcluster.Options{})
	w.exec(`CREATE FUNCTION touch() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN
			UPDATE member SET person = person; RETURN NEW; EXCEPTION WHEN no_data_found THEN RETURN NULL; END $$;
		CREATE TRIGGER touch BEFORE INSERT ON post FOR EACH ROW EXECUTE FUNCTION touch()`)
	u := w.connect(1, client.Options{})
	u.save(client.Insert("post", client.Values{"id": 1}))
	_, err := pgtest.Connect(w, w.Upstream).Exec(w.ctx(), "BEGIN; SELECT FROM member FOR KEY SHARE")
	w.must(err)
	u.save(client.Insert("post", client.Values{"id": 2}), client.Insert("post", client.Values{"id": 3, "team": 1}))
}
