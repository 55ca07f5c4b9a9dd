package e2e

import (
	"context"
	"fmt"
	"regexp"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/levada-sync/levada/client"
	"github.com/levada-sync/levada/internal/dev/devcluster"
	"github.com/levada-sync/levada/protocol"
)

// dropSlotDuring keeps the tailer dead while something happens that no log gets.
func (w *world) dropSlotDuring(gap func()) {
	w.Tailers[0].Kill()
	w.until("the slot is dropped", func() bool {
		_, err := w.db.Exec(w.ctx(), "SELECT pg_drop_replication_slot(slot_name) FROM pg_replication_slots WHERE NOT temporary")
		return err == nil
	})
	gap()
	w.restart(w.Tailers[0])
}

// untilMarked returns once the nodes are past a new mark, so that a repair takes the rows written so far for unchanged.
// Three say where the gap's WAL starts.
func (w *world) untilMarked() {
	now := w.value("SELECT pg_current_wal_insert_lsn() - '0/0'")
	w.until("the tailer has left three marks", func() bool { return w.value("SELECT count(*) > 2 FROM levada.mark WHERE position > "+now) == "true" })
	w.settled()
}

// begin leaves a transaction open, and returns the function that commits it.
func (w *world) begin(sql string) (commit func()) {
	tx, err := w.db.Begin(w.ctx())
	w.must(err)
	w.Cleanup(func() { _ = tx.Rollback(context.Background()) })
	_, err = tx.Exec(w.ctx(), sql)
	w.must(err)
	return func() { w.must(tx.Commit(w.ctx())) }
}

func (w *world) wantRepairs(n int64, epoch string) {
	w.Helper()
	w.settled()
	if w.value(theEpoch) != epoch || w.stat("copy_repairs") != n {
		w.Errorf("%d copies were repaired, and epoch %s became %s", w.stat("copy_repairs"), epoch, w.value(theEpoch))
	}
}

func twoNodesAndATailer() devcluster.Options {
	return devcluster.Options{LogServers: 1, Tailers: 1, Nodes: 2}
}

// Most of these change what a table shows without giving its rows a later xmin.
func TestWhatHappensWithoutASlotReachesClients(t *testing.T) {
	t.Parallel()
	const (
		plain = "CREATE TABLE T (id int PRIMARY KEY, v text, u text); INSERT INTO T SELECT i, 'v' || i, 'u' || i FROM generate_series(1, 9) i"
		split = `CREATE TABLE T (id int PRIMARY KEY, v text) PARTITION BY RANGE (id);
			CREATE TABLE T_1 PARTITION OF T FOR VALUES FROM (0) TO (5); CREATE TABLE T_2 PARTITION OF T FOR VALUES FROM (5) TO (10);
			INSERT INTO T SELECT i, 'old' FROM generate_series(1, 9) i;
			CREATE TABLE T_3 (LIKE T INCLUDING ALL); INSERT INTO T_3 SELECT i, 'spare' FROM generate_series(5, 9) i`
		moods = `CREATE TYPE T_mood AS ENUM ('a', 'b'); CREATE TABLE T (id int PRIMARY KEY, v T_mood, u T_mood[]);
			INSERT INTO T VALUES (1, 'a', '{a}'), (2, 'b', '{b,a}')`
		moodKeyed  = "CREATE TYPE T_mood AS ENUM ('a', 'b'); CREATE TABLE T (id T_mood PRIMARY KEY, v int); INSERT INTO T VALUES ('a', 1), ('b', 2)"
		swapLabels = "ALTER TYPE T_mood RENAME VALUE 'a' TO 'c'; ALTER TYPE T_mood RENAME VALUE 'b' TO 'a'; ALTER TYPE T_mood RENAME VALUE 'c' TO 'b'"
	)
	cases := map[string][]string{ // the table, and then the gap's statements
		"frozen":     {plain, "UPDATE T SET v = 'new' WHERE id < 4; DELETE FROM T WHERE id = 9", "VACUUM FREEZE T", "VACUUM FULL T", "CLUSTER T USING T_pkey"},
		"rekeyed":    {plain, "UPDATE T SET id = -id WHERE id < 3; UPDATE T SET id = 3 + id WHERE id < 0"},
		"emptied":    {plain, "TRUNCATE T"},
		"loaded":     {plain, "TRUNCATE T; INSERT INTO T VALUES (1), (20)"},
		"retyped":    {plain, "ALTER TABLE T ALTER v TYPE text USING upper(v)"},
		"defaulted":  {plain, "ALTER TABLE T DROP v; ALTER TABLE T ADD v text DEFAULT 'x'; ALTER TABLE T ALTER v SET DEFAULT 'y'"},
		"swapped":    {plain, "ALTER TABLE T RENAME v TO w; ALTER TABLE T RENAME u TO v; ALTER TABLE T RENAME w TO u"},
		"exchanged":  {split, "ALTER TABLE T DETACH PARTITION T_2; ALTER TABLE T ATTACH PARTITION T_3 FOR VALUES FROM (5) TO (10)"},
		"halved":     {split, "DROP TABLE T_1"},
		"moved":      {split, "DELETE FROM T WHERE id = 7; UPDATE T SET id = 7, v = 'moved' WHERE id = 1"},
		"relabeled":  {moods, swapLabels},
		"mood_keyed": {moodKeyed, swapLabels},
		"more_moods": {moods, "ALTER TYPE T_mood ADD VALUE 'c' BEFORE 'a'", "INSERT INTO T VALUES (3, 'c', '{c}')"},
		"later_key":  {moodKeyed, "ALTER TYPE T_mood ADD VALUE 'c'; ALTER TYPE T_mood ADD VALUE 'd'", "INSERT INTO T VALUES ('c', 3), ('d', 4)"},
		"first_key":  {moodKeyed, "ALTER TYPE T_mood ADD VALUE 'c' BEFORE 'a'", "INSERT INTO T VALUES ('c', 3); DELETE FROM T WHERE v = 2"},
		"text_keyed": {`CREATE TABLE T (k text COLLATE "C", id int, v text, PRIMARY KEY (k, id));
			INSERT INTO T VALUES ('', 1), ('A', 2), ('a', 3), ('a ', 4), ('é', 5), ('😀', 6)`,
			"DELETE FROM T WHERE id IN (1, 5); UPDATE T SET k = 'B' WHERE id = 2; UPDATE T SET v = 'new' WHERE id = 6"},
		"generated": {"CREATE TABLE T (id int PRIMARY KEY, n int, v int GENERATED ALWAYS AS (n * 2) STORED); INSERT INTO T VALUES (1, 1), (2, 2)",
			"UPDATE T SET n = 5 WHERE id = 1"},
	}
	for _, triggered := range []bool{true, false} {
		t.Run(fmt.Sprint("event triggers ", triggered), func(t *testing.T) {
			t.Parallel()
			var ddl string
			var tables []string
			for name, steps := range cases {
				ddl += forTable(steps[0], name) + ";"
				tables = append(tables, fmt.Sprintf(`%q: {"sync_new_columns": true}`, name))
			}
			w := startInCluster(t, openTables(ddl, tables...), "", "", triggered, twoNodesAndATailer())
			holders := map[string]*tableHolder{}
			for name := range cases {
				holders[name] = w.holdTable(fmt.Sprintf(`{"from": %q, "order": [["id", "asc"]]}`, name))
			}
			epoch := w.value(theEpoch)
			w.untilMarked()
			w.dropSlotDuring(func() {
				for name, steps := range cases {
					for _, step := range steps[1:] {
						w.exec(forTable(step, name))
					}
				}
				w.exec("SELECT levada.note()")
				w.reassignAll()
			})
			for name, v := range holders {
				if v.commitMark(time.Minute) == nil {
					t.Fatalf("the holder of %s is not current", name)
				}
				v.wantRowsWithin(10*time.Second, "SELECT * FROM "+name+" ORDER BY id")
			}
			w.wantRepairs(2, epoch)
		})
	}
}

func forTable(sql, name string) string { return placeholder.ReplaceAllString(sql, name+"${1}") }

var placeholder = regexp.MustCompile(`\bT(\b|_)`)

func TestTransactionsThatSpanALostSlotReachClientsWhoWereAway(t *testing.T) {
	t.Parallel()
	options := twoNodesAndATailer()
	options.Postgres.Settings = map[string]string{"max_prepared_transactions": "1"}
	options.Tune = drainBriefly
	w := start(t, bank, options)
	var online atomic.Bool
	stayer, leaver, epoch := w.connect(1, client.Options{}), w.connectWhile(1, &online), w.value(theEpoch)
	queries := map[*user]*client.Query{stayer: stayer.complete(teamNotes, stayer.team()), leaver: leaver.complete(teamNotes, leaver.team())}
	w.exec("BEGIN; UPDATE note SET body = 'prepared' WHERE id = 1; PREPARE TRANSACTION 'p'")
	commitNested := w.begin("SAVEPOINT a; UPDATE note SET body = 'nested' WHERE id = 5; RELEASE a; SAVEPOINT b; DELETE FROM note WHERE id = 9; ROLLBACK TO b")
	commitLarge := w.begin("UPDATE note SET body = 'staged' WHERE id = 13; INSERT INTO note SELECT n, 2, md5(n::text) FROM generate_series(1000, 100000) n")
	w.untilMarked()
	online.Store(false)
	for _, node := range w.Nodes { // so that the leaver's socket ends
		w.must(node.Stop())
		w.restart(node)
	}
	stayer.save(client.Insert("note", note(901, 1, "before")))
	var saved, rejected *client.Write
	w.dropSlotDuring(func() {
		rejected, saved = stayer.write(client.Insert("note", note(902, 1, "bad"))), stayer.write(client.Insert("note", note(903, 1, "within")))
		w.until("the writes have run", func() bool { return w.value("SELECT count(*) FROM note WHERE id = 903") == "1" })
		w.exec("COMMIT PREPARED 'p'")
		commitNested()
		w.exec("DELETE FROM note WHERE id = 17")
	})
	commitLarge() // the new slot waits for it
	if w.must(saved.Wait(w.ctx())); rejected.Wait(w.ctx()) == nil {
		t.Error("the write that Postgres refused was confirmed")
	}
	online.Store(true)
	for u, q := range queries {
		u.agree(q, notesOfTeam, 1)
	}
	w.wantRepairs(2, epoch)
}

func TestClientsMoveToANodeThatWasStoppedThroughoutTwoGaps(t *testing.T) {
	t.Parallel()
	w := start(t, bank, twoNodesAndATailer())
	c, epoch := w.gather(8, nil), w.value(theEpoch)
	w.untilMarked()
	w.must(w.Nodes[1].Stop())
	w.dropSlotDuring(func() { w.exec("UPDATE note SET body = body || '!' WHERE id > 390") })
	c.current()
	w.Nodes[0].Kill()
	w.dropSlotDuring(func() { w.exec("UPDATE note SET body = rtrim(body, '!') WHERE id > 390") })
	w.restart(w.Nodes[1])
	c.finish(0) // they held other notes than this node, to which those are as they always were
	if w.value(theEpoch) != epoch || w.stat("copy_repairs", w.Nodes[1]) != 1 {
		t.Errorf("the node made %d repairs, and epoch %s became %s", w.stat("copy_repairs", w.Nodes[1]), epoch, w.value(theEpoch))
	}
}

func TestAnApplyWithoutASlotHidesTheRowsThatFollowIt(t *testing.T) {
	t.Parallel()
	w := start(t, bank, twoNodesAndATailer())
	spy := w.connect(1, client.Options{Observer: client.Observer{Shown: func(s *client.Snapshot, _ []uint32) {
		for _, r := range s.Results {
			if text := show(r); strings.Contains(text, "secret") || strings.Contains(text, "31337") {
				t.Errorf("the client was shown %.300s", text)
			}
		}
	}}})
	notes, accounts, epoch := spy.complete(teamNotes, spy.team()), spy.complete(teamAccounts, spy.team()), w.value(theEpoch)
	w.untilMarked()
	w.dropSlotDuring(func() {
		w.apply(bank.but(`["id", "team", "balance"]`, `["id", "team"]`,
			`{"or": [["team", "in", {"auth": "guest"}], `+inTeam+`]}`, `["id", "<", 100]`))
		w.exec("UPDATE note SET body = CASE WHEN id < 100 THEN 'open' ELSE 'secret' END; UPDATE account SET balance = 31337")
	})
	spy.agree(notes, "SELECT * FROM note WHERE team = 1 AND id < 100 ORDER BY id")
	spy.agree(accounts, "SELECT id, team FROM account WHERE team = 1 ORDER BY id")
	w.wantRepairs(2, epoch)
}

func TestASecondLostSlotAmidARepairLosesNothing(t *testing.T) {
	t.Parallel()
	w := start(t, bank, twoNodesAndATailer())
	c, epoch := w.gather(8, nil), w.value(theEpoch)
	sockets := c.sockets()
	w.untilMarked()
	var unlock func()
	w.dropSlotDuring(func() { // the lock on copying holds up the scans, and not the slot
		w.exec("UPDATE note SET body = 'first' WHERE id BETWEEN 5 AND 20")
		unlock = w.begin("SELECT pg_advisory_xact_lock(x'6c65766164610003'::int8)")
	})
	w.until("a node has met the gap", func() bool { return strings.Contains(w.Nodes[0].Output(), "repairing the copy") })
	w.dropSlotDuring(func() {
		unlock()
		w.until("a node has begun its scan", func() bool { return w.stat("postgres_scans") > 0 })
		w.until("the scan has ended", func() bool {
			return w.value("SELECT count(*) FROM pg_stat_activity WHERE application_name LIKE '%copy%'") == "0"
		})
		w.exec("UPDATE note SET body = 'second' WHERE id BETWEEN 10 AND 30; DELETE FROM note WHERE id BETWEEN 5 AND 9")
	})
	c.finish(0)
	if w.wantRepairs(2, epoch); c.sockets() != sockets {
		t.Errorf("%d clients reconnected", c.sockets()-sockets)
	}
}

func TestARestoreWithoutASlotIsNotRepaired(t *testing.T) {
	t.Parallel()
	bin := postgresWithPgDump(t)
	for name, c := range map[string]struct {
		script string
		told   protocol.Code
	}{
		"in place":     {inPlace, protocol.LedgerBehind},
		"of only rows": {emptyAll + rowsOf + "levada && " + rowsOf + "public", protocol.ClientExpired}, // in a new generation
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			options := twoNodesAndATailer()
			options.Postgres.Bin = bin
			w := start(t, bank, options)
			run, u, epoch := w.postgresPrograms(bin), w.connect(1, client.Options{}), w.value(theEpoch)
			notes := u.complete(teamNotes, u.team())
			u.save(client.Insert("note", note(1001, 1, "kept")))
			w.untilMarked()
			if !run(`pg_dump -Fc -f dump "$APP"`) {
				t.FailNow()
			}
			u.save(client.Insert("note", note(1002, 1, "lost")))
			w.dropSlotDuring(func() { w.until("the restore is through", func() bool { return run(c.script) }) })
			w.untilResumeIsAskedFor()
			w.resume(wordOn(strings.TrimPrefix(c.script, inPlace))...)
			w.until("the client is told", func() bool { return strings.Contains(u.closed(), string(c.told)) })
			u.agree(notes, notesOfTeam, 1)
			if w.value(theEpoch) == epoch || w.stat("copy_repairs") > 0 {
				t.Errorf("%d copies were repaired, in epoch %s", w.stat("copy_repairs"), epoch)
			}
		})
	}
}

// The rules are in levada.synced, and the time at which they were applied is in another table.
func TestARestoreOfOnlyTheRulesClosesTheTablesThatDiffer(t *testing.T) {
	t.Parallel()
	for _, withSlot := range []bool{true, false} {
		t.Run(fmt.Sprint("slot ", withSlot), func(t *testing.T) {
			t.Parallel()
			w := start(t, bank, twoNodesAndATailer())
			w.exec("CREATE TABLE backup AS TABLE levada.synced")
			strict := bank.but(`{"or": [["team", "in", {"auth": "guest"}], `+inTeam+`]}`, `["id", "<", 100]`)
			w.apply(strict)
			w.exec("UPDATE note SET body = CASE WHEN id < 100 THEN 'open' ELSE 'secret' END")
			w.untilMarked()
			spy := w.connect(1, client.Options{Observer: client.Observer{Shown: func(s *client.Snapshot, _ []uint32) {
				for _, r := range s.Results {
					if text := show(r); strings.Contains(text, "secret") {
						t.Errorf("the client was shown %.300s", text)
					}
				}
			}}})
			notes := spy.complete(teamNotes, spy.team())
			restore := func() { w.exec("TRUNCATE levada.synced CASCADE; INSERT INTO levada.synced TABLE backup") }
			if withSlot {
				restore()
			} else {
				w.dropSlotDuring(restore)
			}
			w.untilStatus(w.Nodes[0], "tables are closed", "levada apply")
			w.apply(strict)
			w.exec("UPDATE note SET body = 'again' WHERE id < 100")
			spy.agree(notes, "SELECT * FROM note WHERE team = 1 AND id < 100 ORDER BY id")
		})
	}
}
