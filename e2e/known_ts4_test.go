//go:build knownbugs

package e2e

import "testing"

func TestAQueuedWriteReachesADumpsRowThatWasDeletedBetweenTwoRestores(t *testing.T) {
	for name, c := range map[string]struct{ leftOut, then string }{
		"an earlier release's": {"-T levada.cut -T levada.kept -T levada.reached -T 'levada.computed*'", "UPDATE levada.meta SET version = 29"},
		"without the schema":   {"-n public", "SELECT"},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			b := startBilling(t, "text DEFAULT 'INV-' || nextval('s')", "", true)
			kept := b.add("kept")
			b.untilKeyed(kept)
			b.run(`pg_dump -Fc -f dump "$APP" ` + c.leftOut)
			b.loseABill()
			write := b.edit(kept)
			restore := func() {
				b.run(inPlace + " || true") // it cannot drop the schema
				b.exec(c.then)
				b.resume("--wait=0")
				b.restart(b.Nodes[0])
			}
			restore()
			b.exec("DELETE FROM bill")
			b.until("the key is on record as deleted", func() bool {
				return b.value("SELECT count(*) FROM levada.computed_key WHERE key = $1 AND gone IS NULL", kept) == "0"
			})
			b.Nodes[0].Kill()
			restore()
			b.online.Store(true)
			if err := write.Wait(b.ctx()); err != nil {
				t.Errorf("a write to a row of the dump was rejected: %v", err)
			}
		})
	}
}
