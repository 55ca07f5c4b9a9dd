package e2e

import (
	"strings"
	"sync/atomic"
	"testing"

	"github.com/levada-sync/levada/client"
	"github.com/levada-sync/levada/protocol"
)

func TestAQueuedMutatorReachesNoNewRowByAKeyOfSeveralNumbers(t *testing.T) {
	w, run := startLibrary(t)
	const add = "INSERT INTO bill DEFAULT VALUES; "
	w.exec(`CREATE SEQUENCE bills; CREATE TABLE bill (number text PRIMARY KEY DEFAULT 'B-9-' || nextval('bills'), place text);
		ALTER TABLE loan ADD bill text REFERENCES bill; SELECT setval('bills', 6); ` + add + add + "INSERT INTO loan DEFAULT VALUES")
	w.untilKeyed("B-9-8")
	run(`pg_dump -Fc -f dump "$APP"`)
	var online atomic.Bool
	u := w.connectWhile(1, &online)
	u.complete(books, nil)
	online.Store(false)
	w.Nodes[0].Kill()
	lost := u.runSQL("UPDATE bill SET place = 'paid' WHERE number = 'B-9-$1'", 9)
	run(inPlace)
	w.exec(add)
	w.resume("--wait=0")
	w.restart(w.Nodes[0])
	if online.Store(true); codeOf(lost.Wait(w.ctx())) != protocol.MissingID {
		t.Errorf("the payment of a lost bill ended with %v", lost.Wait(w.ctx()))
	}
}

func TestAQueuedMutatorReachesOnlyTheBackupsRowsByAKeyThatItBuilds(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct{ kind, key, backup string }{
		"padded":       {"char(20)", "'it''s 5%-' || lpad(($1)::text, 5, '0')", ""},
		"scrambled":    {"int8", "$1 * 829348951234567 % 999999999999989", "files"},
		"by app's SQL": {"varchar(20)", "public.spell($1)", "files"},
		"by a domain":  {"text", "'INV-' || $1", "files"},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			byDefault := " DEFAULT " + strings.ReplaceAll(c.key, "$1", "nextval('s')")
			numbering := "ALTER TABLE bill ALTER id SET" + byDefault
			if name == "by a domain" {
				numbering = "CREATE DOMAIN number text" + byDefault + "; ALTER TABLE bill ALTER id TYPE number"
			}
			b := startBilling(t, c.kind, `CREATE FUNCTION prefix() RETURNS text IMMUTABLE RETURN 'INV-';
				CREATE FUNCTION spell(n int8) RETURNS text STABLE LANGUAGE plpgsql AS 'BEGIN RETURN prefix() || n; END'; `+numbering, true)
			b.untilKeyed(b.add("kept"))
			_, restore := b.backUp(c.backup)
			pay, remove := "UPDATE bill SET body = 'paid' WHERE id = "+c.key, "DELETE FROM bill WHERE id = "+c.key
			refer := "INSERT INTO task VALUES ($1, " + c.key + ")"
			sound := []*client.Write{
				b.u.runSQL(pay, 1), b.u.runSQL(refer, 1), b.u.runSQL("UPDATE bill SET body = '$1' WHERE body = 'paid'", 2),
				b.u.runSQL("INSERT INTO task SELECT $1 FROM bill LIMIT 1", 2_000_000_000),
			}
			astray := []*client.Write{b.u.runSQL(pay, 2), b.u.runSQL(pay, "002"), b.u.runSQL(remove, 2), b.u.runSQL(refer, 2)}
			restore("")
			b.expect(sound, astray)
		})
	}
}

func TestAQueuedMutatorMayHaveTheNumberOfARowThatItNamesOtherwise(t *testing.T) {
	t.Parallel()
	b := startBilling(t, scrambled, "ALTER TABLE bill ADD code text UNIQUE", true)
	_, restore := b.backUp("files")
	const setAmount = "UPDATE bill SET body = '$1'::json->>1 WHERE '$1'::json->>0 IN (id::text, code)"
	var amounts []int // a node moves the sequence on, so the new rows may get any of these
	for n := range 200 {
		amounts = append(amounts, n)
	}
	insert, own := client.InsertNew("bill", "id", nil)
	sound := []*client.Write{
		b.u.write(insert), b.u.runSQL(setAmount, []any{own, amounts}),
		b.u.runSQL("INSERT INTO bill (code) VALUES ('mine'); "+setAmount, []any{"mine", amounts}), b.u.runSQL(setAmount, []any{"mine", amounts}),
	}
	restore("")
	b.expect(sound, nil)
	if got := b.value("SELECT count(*) FROM bill WHERE body LIKE '[%'"); got != "2" {
		t.Errorf("%s bills have the amounts", got)
	}
}

func TestAQueuedMutatorMayNameABillByAnOrderWhoseNumberIsTheBillsToo(t *testing.T) {
	t.Parallel()
	b := startBilling(t, "text DEFAULT 'INV-' || nextval('s')", "ALTER TABLE bill ADD order_id int UNIQUE", true)
	_, restore := b.backUp("files")
	payOrder := b.u.runSQL("UPDATE bill SET body = 'paid' WHERE order_id = $1", 1)
	restore("UPDATE bill SET order_id = 1")
	b.expect([]*client.Write{payOrder}, nil)
}
