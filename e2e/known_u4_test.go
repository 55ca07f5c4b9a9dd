//go:build knownbugs

package e2e

import (
	"strings"
	"testing"
	"time"

	"github.com/levada-sync/levada/internal/localpg/pgtest"
)

// The database limits the app's transactions, and a backfill lifts that limit for its own session, as backfills do.
func TestATransactionTimeoutDoesNotStopTheStream(t *testing.T) {
	for _, timeout := range []string{"0", "1s"} { // the first is the control
		t.Run(timeout, func(t *testing.T) {
			a := openTables("CREATE TABLE t (id int PRIMARY KEY, v text); CREATE TABLE big (id int PRIMARY KEY);"+
				"ALTER DATABASE app SET transaction_timeout = '"+timeout+"'", "t", "big")
			w := startInDatabase(t, a, postgresOfVersion(t, "17"), "", true)
			v := w.holdTable(`{"from": "t"}`)
			pgtest.Exec(t, w.Upstream, "SET transaction_timeout = 0", "INSERT INTO big SELECT generate_series(1, 2000000)")
			if output := w.Nodes[0].Output; v.commitMark(60*time.Second) == nil {
				t.Errorf("no commit reached the client for 60 s; the slot was taken %d times, and the log names the timeout: %v",
					strings.Count(output(), "now holds the slot"), strings.Contains(output(), "transaction timeout"))
			}
		})
	}
}
