package e2e

import (
	"cmp"
	"fmt"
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

func (w *world) untilWitnessed(table string, id int) {
	w.until("Postgres has a record of the id", func() bool {
		return w.value(fmt.Sprintf("SELECT count(*) FROM levada.reached WHERE name = '%s' AND perhaps >= %d", table, id)) == "1"
	})
}

// ordering has a foreign key to a table that is not synced.
var ordering = openTables(`CREATE TABLE account (id serial PRIMARY KEY); INSERT INTO account DEFAULT VALUES;
CREATE TABLE line (id serial PRIMARY KEY, account int REFERENCES account); INSERT INTO line (account) VALUES (1)`, "line")

// chargeSecondAccount returns the outcome of a write that names account 2, and is queued across some steps.
func (w *world) chargeSecondAccount(steps func()) error {
	var online atomic.Bool
	u := w.connectWhile(1, &online)
	u.complete(`{"from": "line"}`, nil)
	w.untilWitnessed("public.account", 1)
	online.Store(false)
	w.must(w.Nodes[0].Stop())
	u.await("it is offline", func(s *client.Snapshot) bool { return !s.Live })
	queued := u.write(client.Update("line", client.Values{"id": 1, "account": 2}))
	w.restart(w.Nodes[0])
	steps()
	w.exec("INSERT INTO account DEFAULT VALUES")
	online.Store(true)
	return queued.Wait(w.ctx())
}
