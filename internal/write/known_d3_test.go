//go:build knownbugs

package write

import (
	"fmt"
	"testing"
	"time"
)

// Here Postgres remembers two of a user's runs, in place of 1,024.
func TestAVeryOldBackupRepeatsNoWrite(t *testing.T) {
	f := newFixture(t)
	w := f.node(Config{})
	for i, origin := range []string{"old.1", "a.1", "b.1", "c.1", "old.1"} {
		issued := time.Now().Add(time.Duration(i) * time.Minute) // after the ledger forgot the earlier clients
		first := ticket{client: fmt.Sprint("client", i), issued: issued, id: 1, owner: ownerOf("1"), mostRows: 2, origin: origin}
		if refusal := w.settle(f.Context(), first, pending{write: event(1), claims: personOne, schema: ruled}); refusal != nil {
			t.Fatal(refusal)
		}
	}
	f.want("SELECT CASE count(*) WHEN 5 THEN 'the old write was applied twice' ELSE count(*)::text END FROM event", "4")
}
