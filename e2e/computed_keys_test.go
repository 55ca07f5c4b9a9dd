package e2e

import (
	"cmp"
	"encoding/json"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/levada-sync/levada/client"
	"github.com/levada-sync/levada/protocol"
)

func (w *world) untilKeyed(key string) {
	w.until("the key is on record", func() bool {
		w.exec("UPDATE levada.computed SET due = now() WHERE due > now() AND NOT streamed") // the pause grows with the machine's load
		return w.value(`SELECT count(*) > 0 FROM levada.computed_key JOIN levada.computed ON id = col
			WHERE key = $1 AND gone IS NULL AND asked = answered`, key) == "true"
	})
}

// billing has a table whose key Postgres computes, and a device that is to queue writes across a restore.
type billing struct {
	*world
	t      *testing.T
	run    func(script string)
	u      *user
	online atomic.Bool
}

const (
	byFunction = "text DEFAULT next_number()"
	byTrigger  = "CREATE TRIGGER number BEFORE INSERT ON bill FOR EACH ROW EXECUTE FUNCTION number_bill(); "
)

func startBilling(t *testing.T, key, ddl string, synced bool) *billing {
	tables, rules := "", ""
	if synced {
		tables, rules = `, "bill": {"columns": ["id", "body"]}`, `, "bill": `+anybody
	}
	b := &billing{t: t}
	b.world, b.run = startWithSQLMutators(t, app{
		ddl: `CREATE SEQUENCE s; CREATE TABLE counter AS SELECT 0 n;
			CREATE FUNCTION next_number() RETURNS text LANGUAGE sql AS $$ UPDATE public.counter SET n = n + 1 RETURNING 'INV-' || n $$;
			CREATE FUNCTION number_bill() RETURNS trigger LANGUAGE plpgsql
				AS $$ BEGIN NEW.id := coalesce(NEW.id, public.next_number()); RETURN NEW; END $$;
			CREATE TABLE bill (id ` + key + ` PRIMARY KEY, body text);
			CREATE TABLE task (id int PRIMARY KEY, bill ` + strings.Fields(key)[0] + ` REFERENCES bill); ` + ddl,
		config: `{"tables": {"task": {"columns": ["id", "bill"]}` + tables + `}, "queries": {"tasks": {"from": "task"}},
			"rules": {"task": ` + anybody + rules + `}}`,
	})
	return b
}

func (b *billing) add(body string) (key string) {
	b.must(b.db.QueryRow(b.ctx(), "INSERT INTO bill (body) VALUES ($1) RETURNING id::text", body).Scan(&key))
	return key
}

// loseABill has the device go offline, having seen a commit that follows a new bill.
func (b *billing) loseABill() (lost string) {
	b.u = b.connectWhile(1, &b.online)
	shown := b.u.complete(`{"from": "task"}`, nil)
	lost = b.add("lost")
	b.exec("INSERT INTO task VALUES (0)")
	b.u.agree(shown, "SELECT * FROM task")
	b.online.Store(false)
	b.Nodes[0].Kill()
	b.u.await("it is offline", func(s *client.Snapshot) bool { return !s.Live })
	return lost
}

// backUp takes "files", or the options of pg_dump, and then loses a bill.
func (b *billing) backUp(how string) (lost string, restore func(then string)) {
	putBack := func() { b.run(inPlace) }
	if how == "files" {
		putBack = b.snapshotDisks()
	} else {
		b.run(`pg_dump -Fc -f dump "$APP" ` + how)
	}
	lost = b.loseABill()
	return lost, func(then string) {
		if putBack(); b.add("new") != lost {
			b.t.Fatalf("the new bill has not got the key %s", lost)
		}
		if b.exec(cmp.Or(then, "SELECT")); how != "files" {
			b.resume("--wait=0")
		}
		b.restart(b.Nodes[0])
		b.online.Store(true)
	}
}

func (b *billing) edit(key any) *client.Write {
	return b.u.write(client.Update("bill", client.Values{"id": key, "body": "edited"}))
}

func (b *billing) refer(task int, key any) *client.Write {
	return b.u.write(client.Insert("task", client.Values{"id": task, "bill": key}))
}

func (b *billing) expect(sound, astray []*client.Write) {
	for i, write := range sound {
		if err := write.Wait(b.ctx()); err != nil {
			b.t.Errorf("sound write %d: %v", i, err)
		}
	}
	for i, write := range astray {
		if err := write.Wait(b.ctx()); codeOf(err) != protocol.MissingID {
			b.t.Errorf("write %d to a lost row: %v", i, err)
		}
	}
}

const (
	touchBills = "UPDATE bill SET body = 'touched'" // so that no row's age tells
	payBill    = "UPDATE bill SET body = 'paid' WHERE id = '$1'"
	scrambled  = "int8 DEFAULT nextval('s') * 829348951234567 % 999999999999989"
)

func TestAQueuedWriteReachesOnlyTheBackupsRowsByAComputedKey(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct{ key, ddl, backup string }{
		"scrambled":     {key: scrambled, backup: "files"},
		"run together":  {key: "char(20) DEFAULT 'INV2027' || lpad(nextval('s')::text, 5, '0')"},
		"a fraction":    {key: "numeric(9,3) DEFAULT nextval('s') / 2.0", backup: "files"},
		"by a function": {key: byFunction, backup: "files"},
		"by a trigger": {key: "int", ddl: byTrigger + `CREATE OR REPLACE FUNCTION number_bill() RETURNS trigger LANGUAGE plpgsql
			AS $$ BEGIN NEW.id := nextval('public.s') * 7919 % 10007; RETURN NEW; END $$`},
		"its form is another": {key: "text DEFAULT 'INV-2027-' || nextval('s')", ddl: "INSERT INTO bill SELECT 'INV-' || nextval('s') || '-2026' FROM generate_series(1, 300)"},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			b := startBilling(t, c.key, c.ddl+"; INSERT INTO bill (body) VALUES ('copied')", true)
			copied := b.value("SELECT id::text FROM bill WHERE body = 'copied'")
			b.untilKeyed(copied)
			kept := b.add("kept")
			b.untilKeyed(kept)
			lost, restore := b.backUp(c.backup)
			remove := func(key string) *client.Write { return b.u.write(client.Delete("bill", client.Values{"id": key})) }
			sound := []*client.Write{b.edit(copied), b.edit(kept), b.refer(1, kept), b.u.runSQL(payBill, kept), remove(copied)}
			astray := []*client.Write{
				b.edit(lost), b.refer(2, lost), b.u.write(client.Upsert("bill", client.Values{"id": lost})), remove(lost),
				b.u.runSQL(payBill, lost), b.u.runSQL("INSERT INTO task VALUES (3, '$1')", lost),
			}
			restore(touchBills)
			b.expect(sound, astray)
		})
	}
}

func TestAQueueFromBeforeARestoreEditsTheRowsThatItMakes(t *testing.T) {
	t.Parallel()
	t.Run("by keys of its own", func(t *testing.T) {
		t.Parallel()
		b := startBilling(t, byFunction, "", true)
		_, restore := b.backUp("files")
		sound := []*client.Write{
			b.u.write(client.Insert("bill", client.Values{"id": "a"}), client.Insert("task", client.Values{"id": 1, "bill": "a"})),
			b.edit("a"), b.u.runSQL(payBill, "a"),
			b.u.write(client.Upsert("bill", client.Values{"id": "b"})), b.edit("b"),
			b.u.runSQL("INSERT INTO bill VALUES ('$1'); "+payBill, "c 1"), b.edit("c 1"), b.u.runSQL(payBill, "c 1"), b.refer(2, "c 1"),
			b.u.runSQL("INSERT INTO task SELECT count(*) + 10 * $1 FROM bill", 1),
		}
		restore("")
		b.expect(sound, nil)
	})
	t.Run("by temporary ids", func(t *testing.T) {
		t.Parallel()
		b := startBilling(t, scrambled, "", true)
		lost, restore := b.backUp("files")
		insert, own := client.InsertNew("bill", "id", nil)
		sound := []*client.Write{
			b.u.write(insert, client.Insert("task", client.Values{"id": 1, "bill": own})), b.edit(own), b.u.runSQL(payBill, own),
		}
		astray := []*client.Write{b.u.runSQL(payBill, json.Number(lost))}
		restore("")
		b.expect(sound, astray)
	})
}

func TestAQueuedWriteReachesNoRowToWhichItsOwnQueueHadALostKeyGiven(t *testing.T) {
	t.Parallel()
	b := startBilling(t, byFunction, "", true)
	_, restore := b.backUp("files")
	const next, reissue = "INV-2", "INSERT INTO bill (body) VALUES ('replaces $1'); "
	astray := []*client.Write{b.u.runSQL(reissue+"DELETE FROM bill WHERE id = '$1'", next), b.u.runSQL(reissue+payBill, next)}
	sound := []*client.Write{b.u.runSQL(reissue, next)}
	astray = append(astray, b.edit(next), b.u.runSQL(payBill, next))
	restore("")
	b.expect(sound, astray)
}

func TestAKeyThatNoRestoreCanGiveAgainIsNotDoubted(t *testing.T) {
	t.Parallel()
	for name, ddl := range map[string]string{
		"it is random": `CREATE FUNCTION new_id() RETURNS text LANGUAGE plpgsql AS 'BEGIN RETURN md5(random()::text); END';
			ALTER TABLE bill ALTER id SET DEFAULT new_id()`,
		"the trigger only reads it": `CREATE OR REPLACE FUNCTION number_bill() RETURNS trigger LANGUAGE plpgsql
			AS 'BEGIN NEW.body := NEW.id; RETURN NEW; END'; ` + byTrigger,
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			b := startBilling(t, "text", ddl, true)
			b.u = b.connectWhile(1, &b.online)
			b.u.complete(`{"from": "task"}`, nil)
			b.online.Store(false)
			b.Nodes[0].Kill()
			b.u.await("it is offline", func(s *client.Snapshot) bool { return !s.Live })
			sound := []*client.Write{b.u.runSQL("INSERT INTO bill VALUES ('day $1')", 7), b.edit("day 7")}
			b.resume("--wait=0")
			b.restart(b.Nodes[0])
			b.online.Store(true)
			b.expect(sound, nil)
		})
	}
}

func TestATriggerIsTakenToMakeTheKeyUnlessItPlainlyCannot(t *testing.T) {
	t.Parallel()
	b := startBilling(t, "text", "", true)
	for code, sets := range map[string]string{
		"NEW.id := 'a'":                                         "true",
		`IF true THEN new."id" = 'a'; END IF`:                   "true",
		"SELECT 'a', '--' INTO NEW.body, NEW /* x */ . id":      "true",
		"EXECUTE 'SELECT 1' INTO STRICT NEW.id":                 "true",
		"NEW := json_populate_record(NEW, '{}')":                "true",
		"RETURN json_populate_record(NEW, '{}')":                "true",
		"DECLARE n ALIAS FOR NEW; BEGIN n.id := 'a'; END":       "true",
		"NEW.id_seen := NEW.id; NEW.body = 'NEW.id := 1'":       "false",
		"IF NEW.id = 'a' THEN RETURN NULL; END IF":              "false",
		"SELECT to_json(NEW) INTO NEW.body /* and return it */": "false",
	} {
		b.exec("CREATE OR REPLACE FUNCTION number_bill() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN " + code + "; RETURN NEW; END $$")
		if got := b.value("SELECT levada.may_set('number_bill'::regproc, 'id')"); got != sets {
			t.Errorf("%s may set the key: %s", code, got)
		}
	}
}

func TestAQueuedWriteReachesARowThatSharedAComputedValueWithADeletedOne(t *testing.T) {
	t.Parallel()
	b := startBilling(t, "text DEFAULT 'INV-' || nextval('s')", `ALTER TABLE bill DROP CONSTRAINT bill_pkey CASCADE, ADD PRIMARY KEY (id, body);
		INSERT INTO bill VALUES ('INV-0', 'draft'), ('INV-0', 'final')`, true)
	b.untilKeyed("INV-0")
	b.exec("DELETE FROM bill WHERE body = 'draft'")
	b.untilKeyed(b.add("later"))
	_, restore := b.backUp("")
	sound := b.u.write(client.Delete("bill", client.Values{"id": "INV-0", "body": "final"}))
	restore("")
	b.must(sound.Wait(b.ctx()))
}

func TestAQueuedMutatorSearchesNoKeysOfATableThatItLeavesAlone(t *testing.T) {
	t.Parallel()
	b := startBilling(t, "text DEFAULT 'INV-1-' || nextval('s')", "", true)
	b.exec("ALTER TABLE bill ADD no text DEFAULT 'N' || currval('s'), ADD UNIQUE (body, no)")
	b.exec("INSERT INTO bill SELECT FROM generate_series(1, 1000)")
	b.untilKeyed("N1000")
	b.untilKeyed("INV-1-1000")
	tx, err := b.db.Begin(b.ctx())
	b.must(err)
	defer func() { _ = tx.Rollback(b.ctx()) }()
	read := func() (n int) {
		b.must(tx.QueryRow(b.ctx(), "SELECT seq_tup_read + idx_tup_fetch FROM pg_stat_xact_user_tables WHERE relname = 'bill'").Scan(&n))
		return n
	}
	before := read()
	_, err = tx.Exec(b.ctx(), `SELECT levada.watch_suspects(levada.doubt_arguments(
			array(SELECT min(at) FROM levada.cut), '{1}', array[encode('1', 'hex')], '', '[]'));
		SELECT levada.expect_suspects_unused(current_setting('levada.watch')::jsonb)`)
	if b.must(err); read()-before >= 1000 {
		t.Errorf("%d rows were read", read()-before)
	}
}

func TestAQueuedWriteMayJoinToOneOfSeveralTablesWithComputedKeys(t *testing.T) {
	t.Parallel()
	b := &billing{t: t}
	b.world, b.run = startWithSQLMutators(t, app{
		ddl: `CREATE SEQUENCE s; CREATE TABLE bill (id text PRIMARY KEY DEFAULT 'INV-' || nextval('s'), body text);
			CREATE TABLE offer (LIKE bill INCLUDING ALL); CREATE TABLE task (id int PRIMARY KEY);
			CREATE TABLE note (id int PRIMARY KEY, about text);
			INSERT INTO bill VALUES ('INV-0'); INSERT INTO offer VALUES ('OFF-0'); INSERT INTO note VALUES (0, 'system')`,
		config: `{"tables": {"task": {"columns": ["id"]}, "bill": {"columns": ["id"]}, "offer": {"columns": ["id"]}, "note": {"columns": ["id", "about"]}},
			"queries": {"tasks": {"from": "task"}, "notes": {"from": "note", "related": {
				"bills": {"from": "bill", "on": {"id": "about"}}, "offers": {"from": "offer", "on": {"id": "about"}}}}},
			"rules": {"task": {"read": true}, "bill": {"read": true}, "offer": {"read": true}, "note": ` + anybody + `}}`,
	})
	b.untilKeyed("INV-0")
	lost, restore := b.backUp("files")
	note := func(id int, about string) *client.Write {
		return b.u.write(client.Insert("note", client.Values{"id": id, "about": about}))
	}
	const add = "INSERT INTO note SELECT max(id) + 1, '$1' FROM note"
	sound := []*client.Write{note(1, "INV-0"), note(2, "OFF-0"), note(3, "system"), b.u.runSQL(add, "OFF-0"), b.u.runSQL(add, "system")}
	astray := []*client.Write{note(10, lost), note(11, "INV-2"), b.u.runSQL(add, lost), b.u.runSQL(add, "INV-2")}
	restore("")
	b.expect(sound, astray)
}

func TestAReadOfKeysThatFailsIsNotBegunAgainAtOnce(t *testing.T) {
	t.Parallel()
	b := startBilling(t, "text", "INSERT INTO bill VALUES ('INV-0')", true)
	b.exec("ALTER TABLE levada.computed_key ADD CHECK (key <> 'INV-0'); ALTER TABLE bill ALTER id SET DEFAULT next_number()")
	b.until("the next read is put off", func() bool {
		return b.value("SELECT count(*) FROM levada.computed WHERE isfinite(due) AND answered = 0") == "1"
	})
}

func TestAComputedKeyThatIsNotOnRecordIsJudgedByItsRowsAge(t *testing.T) {
	t.Parallel()
	for name, backup := range map[string]string{"it has just got its sequence": "files", "the dump lacks the record": "-n public"} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			b := startBilling(t, "text", "INSERT INTO bill VALUES ('INV-0')", true)
			b.exec("ALTER TABLE bill ALTER id SET DEFAULT 'INV-' || nextval('s')")
			if backup != "files" {
				b.untilKeyed("INV-0") // so that the lost key gets on record too
			}
			lost, restore := b.backUp(backup)
			sound, astray := []*client.Write{b.edit("INV-0"), b.edit("INV-0")}, []*client.Write{b.edit(lost)}
			restore("")
			b.expect(sound, astray)
		})
	}
}

func TestAQueuedWriteRefersOnlyToTheBackupsComputedKeysInAnUnsyncedTable(t *testing.T) {
	t.Parallel()
	b := startBilling(t, "text DEFAULT 'INV-' || nextval('s')", "INSERT INTO bill DEFAULT VALUES", false)
	b.untilKeyed("INV-1")
	b.untilKeyed(b.add("kept"))
	lost, restore := b.backUp("files")
	sound, astray := []*client.Write{b.refer(1, "INV-1"), b.refer(2, "INV-2")}, []*client.Write{b.refer(3, lost)}
	restore(touchBills)
	b.expect(sound, astray)
}

func TestTheRecordOfKeysFollowsItsTableAndIsPruned(t *testing.T) {
	t.Parallel()
	b := startBilling(t, "text DEFAULT 'INV-' || nextval('s')", "", true)
	for _, change := range []string{
		"INSERT INTO bill SELECT FROM generate_series(1, 5)",
		"DELETE FROM bill WHERE id = 'INV-1'; UPDATE bill SET id = 'other' WHERE id = 'INV-2'",
		"ALTER TABLE bill ADD extra int; INSERT INTO bill DEFAULT VALUES",
		"TRUNCATE bill CASCADE",
		"INSERT INTO bill SELECT FROM generate_series(1, 21000)",
		"DELETE FROM bill WHERE id < 'INV-2'",
	} {
		b.exec(change)
		b.Nodes[0].Kill()
		b.restart(b.Nodes[0])
		b.until("the record follows "+change, func() bool {
			b.exec("UPDATE levada.computed SET due = now() WHERE due > now()")
			return b.value(`SELECT count(*) FROM bill FULL JOIN (SELECT key FROM levada.computed_key WHERE gone IS NULL) k ON key = id
				WHERE key IS NULL OR id IS NULL`) == "0"
		})
	}
	b.until("the keys of deleted rows are pruned", func() bool {
		b.exec(`UPDATE levada.computed_key SET gone = gone - interval '8 days'
			WHERE key IN (SELECT key FROM levada.computed_key WHERE gone > now() - interval '1 day' FOR UPDATE SKIP LOCKED)`)
		return b.value("SELECT count(gone) FROM levada.computed_key") == "0"
	})
}
