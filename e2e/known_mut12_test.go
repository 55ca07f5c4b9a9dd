//go:build knownbugs

package e2e

import (
	"testing"

	"github.com/levada-sync/levada/client"
	"github.com/levada-sync/levada/internal/dev/devcluster"
)

func TestABanStopsAWriteWhoseTriggerLiftsIt(t *testing.T) {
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
			w.wantEachRunStopped(u, c.table, "with the "+when+" trigger "+c.effect)
			w.exec("DROP FUNCTION lift CASCADE; DROP TRIGGER gate ON " + c.table)
		}
	}
}
