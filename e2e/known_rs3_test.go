//go:build knownbugs

package e2e

import (
	"testing"

	"github.com/levada-sync/levada/client"
)

func TestAQueuedMutatorUsesNoNewRowByAnyKeyThatItBuilds(t *testing.T) {
	for name, c := range map[string]struct{ key, mutator string }{
		"a function counts": {byFunction, "UPDATE bill SET body = 'paid' WHERE id = 'INV-$1'"},
		"it only reads":     {"text DEFAULT 'INV-' || nextval('s')", "INSERT INTO task SELECT length(body) FROM bill WHERE id = 'INV-$1'"},
	} {
		t.Run(name, func(t *testing.T) {
			b := startBilling(t, c.key, "", true)
			_, restore := b.backUp("files")
			astray := b.u.runSQL(c.mutator, 1)
			restore("")
			b.expect(nil, []*client.Write{astray})
		})
	}
}
