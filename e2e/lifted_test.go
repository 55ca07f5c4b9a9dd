package e2e

import (
	"fmt"
	"testing"

	"github.com/levada-sync/levada/client"
	"github.com/levada-sync/levada/internal/dev/devcluster"
	"github.com/levada-sync/levada/internal/dev/localpg/pgtest"
	"github.com/levada-sync/levada/protocol"
)

// A post is stopped by a ban that is active, and a reply by one that has no pardon. The nth call of the function gate waits
// while the advisory lock n is taken. Triggers run in the order of their names.
var appeals = app{`
	CREATE TABLE ban (person int PRIMARY KEY, active bool DEFAULT true, seen int DEFAULT 0) PARTITION BY HASH (person);
	CREATE TABLE all_bans PARTITION OF ban FOR VALUES WITH (MODULUS 1, REMAINDER 0);
	CREATE TABLE pardon (person int PRIMARY KEY);
	CREATE TABLE post (id int PRIMARY KEY); CREATE TABLE reply (id int PRIMARY KEY);
	CREATE TABLE entry (id int PRIMARY KEY); CREATE TABLE line (entry int REFERENCES entry INITIALLY DEFERRED);
	CREATE TABLE later (id int);
	CREATE SEQUENCE runs;
	CREATE FUNCTION gate() RETURNS trigger LANGUAGE plpgsql SET lock_timeout = 0 AS
		$$ BEGIN PERFORM pg_advisory_xact_lock_shared(nextval('runs')); RETURN NULL; END $$;
	CREATE FUNCTION book() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN
		INSERT INTO line VALUES (NEW.id); INSERT INTO entry VALUES (NEW.id); INSERT INTO later VALUES (3); RETURN NULL; END $$;
	CREATE FUNCTION put_off() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN INSERT INTO later VALUES (NEW.id - 1); RETURN NULL; END $$;
	CREATE CONSTRAINT TRIGGER put_off AFTER INSERT ON later INITIALLY DEFERRED FOR EACH ROW WHEN (NEW.id > 0) EXECUTE FUNCTION put_off()`,
	`{"tables": {"ban": {}, "pardon": {}, "post": {}, "reply": {}}, "rules": {
		"ban": {` + allColumns + `, "write": true, "delete": true},
		"post": {` + allColumns + `, "write": {"not": {"exists": {"from": "ban", "on": {},
			"where": {"and": [["person", "=", {"auth": "sub"}], ["active", "=", true]]}}}}},
		"reply": {` + allColumns + `, "write": {"not": {"exists": {"from": "ban", "on": {}, "where": {"and": [["person", "=", {"auth": "sub"}],
			{"not": {"exists": {"from": "pardon", "on": {"person": "person"}}}}]}}}}}}}`,
}

// disturbed sends a write of the app appeals, and commits something while each of its runs is at the gate: a ban during
// the run with the given number. It returns how many runs came there.
func (w *world) disturbed(u *user, banAt int, ops ...client.Op) (runs int, err error) {
	return w.disturb(banAt, func() error { return u.write(ops...).Wait(w.ctx()) })
}

// disturb is disturbed for any way to write.
func (w *world) disturb(banAt int, write func() error) (runs int, err error) {
	gate := pgtest.Connect(w, w.Upstream)
	defer gate.Close(w.ctx())
	_, err = gate.Exec(w.ctx(), "ALTER SEQUENCE runs RESTART; SELECT pg_advisory_lock(n) FROM generate_series(1, 10) n")
	w.must(err)
	ended := make(chan error, 1)
	go func() { ended <- write() }()
	for ; ; runs++ {
		w.until("the write ends or is at the gate", func() bool {
			return len(ended) > 0 || w.value(`SELECT count(*) FROM pg_locks WHERE locktype = 'advisory' AND NOT granted
				AND database = (SELECT oid FROM pg_database WHERE datname = current_database())`) == "1"
		})
		if len(ended) > 0 {
			return runs, <-ended
		}
		if runs+1 == banAt {
			w.exec("INSERT INTO ban VALUES (1)")
		}
		w.exec("SELECT pg_current_xact_id()")
		_, err = gate.Exec(w.ctx(), "SELECT pg_advisory_unlock($1)", runs+1)
		w.must(err)
	}
}

const resetAppeals = `LOCK post, reply; DELETE FROM post; DELETE FROM reply; DELETE FROM line; DELETE FROM entry;
	DELETE FROM pardon; DELETE FROM ban; INSERT INTO ban VALUES (2)`

// wantEachRunStopped shows that an insert is saved, and that it is not if a ban comes during any one of its runs.
func (w *world) wantEachRunStopped(u *user, table, why string) {
	insert := client.Insert(table, client.Values{"id": 1})
	w.exec(resetAppeals)
	runs, err := w.disturbed(u, 0, insert)
	if err != nil || runs == 0 {
		w.Fatalf("%s, a write that met no ban gave %v after %d runs", why, err, runs)
	}
	for run := 1; run <= runs; run++ {
		w.exec(resetAppeals)
		if _, err := w.disturbed(u, run, insert); codeOf(err) != protocol.Forbidden {
			w.Errorf("%s, a write that met a ban in run %d of %d gave %v", why, run, runs, err)
		}
	}
}

func TestAWriteMayLiftAnOldBanAndRelyOnThat(t *testing.T) {
	t.Parallel()
	w := start(t, appeals, devcluster.Options{})
	w.exec("INSERT INTO ban VALUES (1); CREATE TRIGGER gate AFTER INSERT ON post FOR EACH ROW EXECUTE FUNCTION gate()")
	u := w.connect(1, client.Options{})
	_, err := w.disturbed(u, 0, client.Delete("ban", client.Values{"person": 1}), client.Insert("post", client.Values{"id": 1}))
	w.must(err)
}

// The trigger book fails when it is run early. The gate is in a trigger that four others have queued in turn.
func TestABanStopsAWriteWhoseDeferredTriggersAreLeftToTheCommit(t *testing.T) {
	t.Parallel()
	w := start(t, appeals, devcluster.Options{})
	w.exec(`CREATE CONSTRAINT TRIGGER book AFTER INSERT ON post INITIALLY DEFERRED FOR EACH ROW EXECUTE FUNCTION book();
		CREATE CONSTRAINT TRIGGER gate AFTER INSERT ON later INITIALLY DEFERRED FOR EACH ROW WHEN (NEW.id = 0) EXECUTE FUNCTION gate()`)
	u := w.connect(1, client.Options{})
	w.wantEachRunStopped(u, "post", "with its triggers left to the commit")

	w.exec(tidyBans + "CREATE TRIGGER tidy AFTER INSERT ON post FOR EACH ROW EXECUTE FUNCTION tidy()")
	w.wantEachRunStopped(u, "post", "with a trigger that lifts another's ban before that commit")
	if left := w.value("SELECT count(*) FROM levada.finishing"); left != "0" {
		t.Errorf("%s rows have outlived their transactions", left)
	}
}

// Others commit during every run, and the write's trigger empties the table of bans under a lock.
func TestAWriteWhoseTriggerLocksTheBansIsSavedOnABusyDatabase(t *testing.T) {
	t.Parallel()
	w := start(t, appeals, devcluster.Options{})
	u := w.connect(1, client.Options{})
	w.exec("CREATE TRIGGER gate AFTER INSERT ON post FOR EACH ROW EXECUTE FUNCTION gate()")
	for id, effect := range []string{"LOCK ban; DELETE FROM ban", "TRUNCATE all_bans"} {
		w.exec(`INSERT INTO ban VALUES (2);
			CREATE FUNCTION lift() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN ` + effect + `; RETURN NULL; END $$;
			CREATE CONSTRAINT TRIGGER lift AFTER INSERT ON post INITIALLY DEFERRED FOR EACH ROW EXECUTE FUNCTION lift()`)
		if runs, err := w.disturbed(u, 0, client.Insert("post", client.Values{"id": id})); err != nil || runs > 9 {
			t.Errorf("with %s, a write gave %v after %d runs", effect, err, runs)
		}
		w.exec("DROP FUNCTION lift CASCADE")
	}
}

// liftInCommit makes each insert of a post or a reply pass the gate and delete all bans, in triggers that only its commit can run.
const liftInCommit = `CREATE FUNCTION lift() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN DELETE FROM ban; RETURN NULL; END $$;
	CREATE CONSTRAINT TRIGGER gate AFTER INSERT ON later INITIALLY DEFERRED FOR EACH ROW WHEN (NEW.id = 0) EXECUTE FUNCTION gate();
	CREATE CONSTRAINT TRIGGER lift AFTER INSERT ON later INITIALLY DEFERRED FOR EACH ROW WHEN (NEW.id = 0) EXECUTE FUNCTION lift();
	CREATE CONSTRAINT TRIGGER book AFTER INSERT ON post INITIALLY DEFERRED FOR EACH ROW EXECUTE FUNCTION book();
	CREATE CONSTRAINT TRIGGER book AFTER INSERT ON reply INITIALLY DEFERRED FOR EACH ROW EXECUTE FUNCTION book()`

// Others commit during the deferred triggers of every run.
func TestAWriteThatChangesTheBansInItsCommitIsSavedOnABusyDatabase(t *testing.T) {
	t.Parallel()
	w := start(t, appeals, devcluster.Options{})
	u := w.connect(1, client.Options{})
	w.exec(liftInCommit)
	for id, table := range []string{"post", "reply"} {
		w.exec("DELETE FROM ban; INSERT INTO ban VALUES (2)")
		if runs, err := w.disturbed(u, 0, client.Insert(table, client.Values{"id": id})); err != nil || runs > 9 {
			t.Errorf("a %s gave %v after %d runs", table, err, runs)
		}
	}
}

// tidyBans makes each insert of a reply delete another person's ban.
const tidyBans = `CREATE FUNCTION tidy() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN DELETE FROM ban WHERE person = 2; RETURN NULL; END $$;
	CREATE TRIGGER tidy AFTER INSERT ON reply FOR EACH ROW EXECUTE FUNCTION tidy();`

func TestABanStopsAWriteWhoseTriggerLiftsAnothers(t *testing.T) {
	t.Parallel()
	w := start(t, appeals, devcluster.Options{})
	u := w.connect(1, client.Options{})
	w.exec(tidyBans + "DROP TRIGGER tidy ON reply")
	for _, when := range []string{"IMMEDIATE", "DEFERRED"} {
		on := " AFTER INSERT ON reply INITIALLY " + when + " FOR EACH ROW EXECUTE FUNCTION "
		w.exec("CREATE CONSTRAINT TRIGGER gate" + on + "gate(); CREATE CONSTRAINT TRIGGER tidy" + on + "tidy()")
		w.wantEachRunStopped(u, "reply", "with "+when+" triggers")
		w.exec("DROP TRIGGER gate ON reply; DROP TRIGGER tidy ON reply")
	}
}

func TestABanWithoutAPardonStopsAWriteDuringItsCommit(t *testing.T) {
	t.Parallel()
	w := start(t, appeals, devcluster.Options{})
	w.exec(tidyBans + `CREATE CONSTRAINT TRIGGER book AFTER INSERT ON reply INITIALLY DEFERRED FOR EACH ROW EXECUTE FUNCTION book();
		CREATE CONSTRAINT TRIGGER gate AFTER INSERT ON later INITIALLY DEFERRED FOR EACH ROW WHEN (NEW.id = 0) EXECUTE FUNCTION gate()`)
	w.wantEachRunStopped(w.connect(1, client.Options{}), "reply", "with its triggers left to the commit")
}

// A transaction that waited for its node would miss the bans of that time, and keep a migration and all readers behind it waiting.
func TestAWriteThatChangesTheBansCommitsWithoutItsNode(t *testing.T) {
	t.Parallel()
	w := start(t, appeals, devcluster.Options{})
	w.exec(tidyBans + `CREATE TRIGGER gate AFTER INSERT ON reply FOR EACH ROW EXECUTE FUNCTION gate(); INSERT INTO ban VALUES (2)`)
	u := w.connect(1, client.Options{})
	w.atGate("1", func() { u.write(client.Insert("reply", client.Values{"id": 1})) }, func() {
		w.exec("SELECT pg_current_xact_id()")
		w.Nodes[0].Pause()
	})
	defer w.Nodes[0].Resume()
	w.until("the reply commits while its node is paused", func() bool { return w.value("SELECT count(*) FROM reply") == "1" })
}

// afterGate makes each insert into a table pass the gate, and then have an effect.
func afterGate(table, effect string) string {
	on := " AFTER INSERT ON " + table + " FOR EACH ROW EXECUTE FUNCTION "
	return `CREATE OR REPLACE FUNCTION later() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN ` + effect + `; RETURN NULL; END $$;
		CREATE OR REPLACE TRIGGER gate` + on + `gate(); CREATE OR REPLACE TRIGGER later` + on + `later()`
}

func TestABanWithoutAPardonStopsAWriteThatBansItself(t *testing.T) {
	t.Parallel()
	w := start(t, appeals, devcluster.Options{})
	w.exec(afterGate("reply", "INSERT INTO ban VALUES (1) ON CONFLICT DO NOTHING"))
	w.wantEachRunStopped(w.connect(1, client.Options{}), "reply", "with a trigger that bans")
}

// The write's trigger closes the board, so the write runs again, although it takes away no right under a not exists.
func TestABanStopsASecondRunThatUpdatesIt(t *testing.T) {
	t.Parallel()
	rule := func(ban string) string {
		return `{` + allColumns + `, "write": {"and": [{"exists": {"from": "board", "on": {}, "where": ["open", "=", true]}},
			{"not": {"exists": {"from": "ban", "on": {}, "where": {"and": [["person", "=", {"auth": "sub"}], ` + ban + `]}}}}]}}`
	}
	w := start(t, app{appeals.ddl + `; CREATE TABLE board (id int PRIMARY KEY, open bool); INSERT INTO board VALUES (1, true);
		CREATE FUNCTION reopen() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN UPDATE board SET open = true; RETURN NULL; END $$;
		CREATE TRIGGER reopen AFTER DELETE ON post EXECUTE FUNCTION reopen()`,
		`{"tables": {"ban": {}, "pardon": {}, "board": {}, "post": {}, "reply": {}}, "rules": {"post": ` + rule(`["active", "=", true]`) + `,
			"reply": ` + rule(`{"not": {"exists": {"from": "pardon", "on": {"person": "person"}}}}`) + `}}`,
	}, devcluster.Options{})
	u := w.connect(1, client.Options{})
	for _, table := range []string{"post", "reply"} {
		w.exec(afterGate(table, "UPDATE board SET open = false; UPDATE ban SET seen = seen + 1"))
		w.wantEachRunStopped(u, table, "in "+table)
	}
}

// Each run in turn waits at the gate while the pardon is withdrawn, if that need not wait. The trigger then uses it up.
func TestAWriteMayUseUpItsPardonWhichNobodyWithdrawsMeanwhile(t *testing.T) {
	t.Parallel()
	w := start(t, appeals, devcluster.Options{})
	u := w.connect(1, client.Options{})
	const reset = "LOCK reply; DELETE FROM reply; INSERT INTO pardon VALUES (1) ON CONFLICT DO NOTHING; ALTER SEQUENCE runs RESTART"
	w.exec("INSERT INTO ban VALUES (1)")
	for _, effect := range []string{"DELETE FROM pardon", "UPDATE pardon SET person = 2; DELETE FROM ban WHERE person = 2"} {
		w.exec(afterGate("reply", effect) + "; DELETE FROM pardon;" + reset)
		reply := client.Insert("reply", client.Values{"id": 1})
		runs, err := w.disturbed(u, 0, reply)
		w.must(err)
		for run := 1; run <= runs; run++ {
			w.exec("LOCK reply; DELETE FROM pardon;" + reset + fmt.Sprintf("; ALTER SEQUENCE runs MINVALUE -9 RESTART %d", 2-run))
			var write *client.Write
			var withdrawn bool
			w.atGate("1", func() { write = u.write(reply) }, func() {
				w.exec("DELETE FROM pardon WHERE person IN (SELECT person FROM pardon FOR UPDATE SKIP LOCKED)")
				withdrawn = w.value("SELECT count(*) FROM pardon") == "0"
			})
			if err := write.Wait(w.ctx()); withdrawn == (err == nil) {
				t.Errorf("with %s, run %d gave %v, and its pardon was withdrawn: %v", effect, run, err, withdrawn)
			}
		}
	}
}
