//go:build knownbugs

package e2e

import (
	"testing"

	"github.com/levada-sync/levada/client"
)

func TestAQueuedMutatorUsesNoNewRowByAnyKeyThatItBuilds(t *testing.T) {
	const plain, pay = "text DEFAULT 'INV-' || nextval('s')", "UPDATE bill SET body = 'paid' WHERE id = 'INV-$1'"
	for name, c := range map[string]struct{ key, mutator, then string }{
		"a function counts":         {key: byFunction, mutator: pay},
		"a text names the sequence": {key: "text DEFAULT 'INV-' || nextval('s'::text)", mutator: pay},
		"the key is long":           {key: "text DEFAULT repeat('x', 600) || nextval('s')", mutator: "DELETE FROM bill WHERE id = repeat('x', 600) || $1"},
		"its order has the number":  {key: plain, mutator: pay, then: "UPDATE bill SET order_id = 1"},
		"it only reads":             {key: plain, mutator: "INSERT INTO task SELECT length(body) FROM bill WHERE id = 'INV-$1'"},
	} {
		t.Run(name, func(t *testing.T) {
			b := startBilling(t, c.key, "ALTER TABLE bill ADD order_id int UNIQUE", true)
			_, restore := b.backUp("files")
			astray := b.u.runSQL(c.mutator, 1)
			restore(c.then)
			b.expect(nil, []*client.Write{astray})
		})
	}
}

func TestAQueuedWriteReachesNoNewRowByALongKey(t *testing.T) {
	b := startBilling(t, "text DEFAULT repeat('x', 600) || nextval('s')", "", true)
	b.untilKeyed(b.add("kept")[:600])
	lost, restore := b.backUp("files")
	astray := []*client.Write{b.edit(lost), b.u.runSQL(payBill, lost)}
	restore("")
	b.expect(nil, astray)
}
