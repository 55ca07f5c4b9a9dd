package e2e

import (
	"testing"

	"github.com/levada-sync/levada/client"
)

// Such a dump lacks the tables of cuts and keys, so a restore in place leaves those as they are.
func TestAnEarlierReleasesDumpIsRestoredInPlaceTwice(t *testing.T) {
	t.Parallel()
	const dump = `pg_dump -Fc -f dump "$APP" -T levada.cut -T levada.kept -T levada.reached -T 'levada.computed*'`
	for name, dumpAgain := range map[string]bool{"the same dump": false, "then one that has the new row": true} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			b := startBilling(t, "text DEFAULT 'INV-' || nextval('s')", "", true)
			kept := b.add("kept")
			b.untilKeyed(kept)
			b.run(dump)
			lost := b.loseABill()
			sound := []*client.Write{b.edit(kept), b.u.runSQL(payBill, kept)}
			astray := []*client.Write{b.edit(lost), b.u.runSQL(payBill, lost)}
			restore := func() {
				b.run(inPlace + " || true") // it cannot drop the schema
				b.exec("UPDATE levada.meta SET version = 29")
				if b.value("SELECT count(*) FROM bill") == "1" && b.add("new") != lost {
					t.Fatalf("the new bill has not got the key %s", lost)
				}
				b.resume("--wait=0")
				b.restart(b.Nodes[0])
			}
			if restore(); dumpAgain {
				b.run(dump)
			}
			b.Nodes[0].Kill()
			restore()
			b.online.Store(true)
			b.expect(sound, astray)
		})
	}
}
