//go:build knownbugs

package write

import (
	"fmt"
	"testing"
	"time"
)

// Here Postgres remembers 16 of a user's runs, in place of 16,384.
func TestADeviceMayStayAwayForAnyNumberOfRuns(t *testing.T) {
	f := newFixture(t)
	w := f.node(Config{})
	for i := range 21 {
		origin := fmt.Sprintf("run%02d.1", (i+1)%21) // the oldest comes last
		issued := time.Now().Add(time.Duration(i) * time.Minute)
		first := ticket{client: fmt.Sprint("client", i), issued: issued, id: 1, owner: ownerOf("1"), mostRows: 1, origin: origin}
		if refusal := w.settle(f.Context(), first, pending{write: event(1), claims: personOne, schema: ruled}); refusal != nil {
			t.Fatal(refusal)
		}
	}
	f.want("SELECT CASE count(*) WHEN 20 THEN 'the queued write was given up' ELSE count(*)::text END FROM event", "21")
}
