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

// appealsAsPolicies gives the session a role to which Postgres applies the rules of appeals. The tables' owner is exempt.
const appealsAsPolicies = `
	GRANT ALL ON ALL TABLES IN SCHEMA public TO pg_read_all_stats; GRANT ALL ON runs TO pg_read_all_stats;
	ALTER TABLE post ENABLE ROW LEVEL SECURITY; DROP POLICY IF EXISTS rule ON post;
	ALTER TABLE reply ENABLE ROW LEVEL SECURITY; DROP POLICY IF EXISTS rule ON reply;
	CREATE POLICY rule ON post WITH CHECK (NOT EXISTS (SELECT FROM ban WHERE person = 1 AND active));
	CREATE POLICY rule ON reply WITH CHECK (
		NOT EXISTS (SELECT FROM ban WHERE person = 1 AND NOT EXISTS (SELECT FROM pardon WHERE person = ban.person)));
	SET ROLE pg_read_all_stats`

// wantNoWorseThanRowSecurity inserts a row through Levada and under row security. A ban from before stops both. One that
// commits meanwhile may fail to stop the write only if it fails to stop the plain insert.
func (w *world) wantNoWorseThanRowSecurity(u *user, table, why string) {
	conn := pgtest.Connect(w, w.Upstream)
	defer conn.Close(w.ctx())
	_, err := conn.Exec(w.ctx(), appealsAsPolicies)
	w.must(err)
	plain := func() error {
		_, err := conn.Exec(w.ctx(), "INSERT INTO "+table+" VALUES (1)")
		return err
	}
	insert := client.Insert(table, client.Values{"id": 1})

	w.exec(resetAppeals + "; INSERT INTO ban VALUES (1)")
	if without, with := plain(), u.write(insert).Wait(w.ctx()); !strings.Contains(fmt.Sprint(without), "row-level security") || codeOf(with) != protocol.Forbidden {
		w.Errorf("%s, an earlier ban gave %v under row security, and %v through Levada", why, without, with)
	}

	w.exec(resetAppeals)
	met, without := w.disturb(1, plain)
	if met != 1 || without != nil {
		w.Fatalf("%s, row security met %d bans and gave %v, so Levada must now stop such a write too", why, met, without)
	}
	for run, runs := 1, 1; run <= runs; run++ {
		w.exec(resetAppeals)
		runs, err = w.disturbed(u, run, insert)
		if stored := w.value("SELECT count(*) FROM "+table) == "1"; stored != (err == nil) || err != nil && codeOf(err) != protocol.Forbidden {
			w.Errorf("%s, a write that met a ban in run %d gave %v, and its row is stored: %t", why, run, err, stored)
		}
	}
}

func TestABanThatATriggerLiftsHoldsAsWellAsUnderRowSecurity(t *testing.T) {
	t.Parallel()
	w := start(t, appeals, devcluster.Options{})
	u := w.connect(1, client.Options{})
	for _, c := range []struct{ table, effect string }{
		{"post", "DELETE FROM ban"},
		{"post", "UPDATE ban SET active = false"},
		{"post", "LOCK ban; DELETE FROM ban"},
		{"post", "TRUNCATE all_bans"},
		{"post", "INSERT INTO ban VALUES (1) ON CONFLICT (person) DO UPDATE SET seen = 1"},
		{"reply", "INSERT INTO pardon VALUES (1)"},
	} {
		for _, when := range []string{"IMMEDIATE", "DEFERRED"} {
			if when == "IMMEDIATE" && c.effect == "TRUNCATE all_bans" {
				continue // Postgres refuses that, since the write's own statement is using the table
			}
			on := " AFTER INSERT ON " + c.table + " INITIALLY " + when + " FOR EACH ROW EXECUTE FUNCTION "
			w.exec(`CREATE FUNCTION lift() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN ` + c.effect + `; RETURN NULL; END $$;
				CREATE CONSTRAINT TRIGGER gate` + on + `gate(); CREATE CONSTRAINT TRIGGER lift` + on + `lift()`)
			w.wantNoWorseThanRowSecurity(u, c.table, "with the "+when+" trigger "+c.effect)
			w.exec("DROP FUNCTION lift CASCADE; DROP TRIGGER gate ON " + c.table)
		}
	}
}

func TestABanThatACommitLiftsHoldsAsWellAsUnderRowSecurity(t *testing.T) {
	t.Parallel()
	w := start(t, appeals, devcluster.Options{})
	u := w.connect(1, client.Options{})
	w.exec(liftInCommit)
	for _, table := range []string{"post", "reply"} {
		w.wantNoWorseThanRowSecurity(u, table, "in "+table)
	}
}

// The write bans its own user, so its last run passes over the bans that its trigger has written.
func TestABanOfAWriteThatBansItselfHoldsAsWellAsUnderRowSecurity(t *testing.T) {
	t.Parallel()
	w := start(t, appeals, devcluster.Options{})
	w.exec(afterGate("post", "INSERT INTO ban VALUES (1) ON CONFLICT (person) DO UPDATE SET seen = 1"))
	w.wantNoWorseThanRowSecurity(w.connect(1, client.Options{}), "post", "with a trigger that upserts a ban")
}
