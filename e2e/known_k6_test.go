//go:build knownbugs

package e2e

import (
	"testing"
	"time"

	"github.com/levada-sync/levada/internal/dev/devcluster"
)

// The client has no query of the large table. Its own commit comes just after the large one.
func TestALargeChangeHoldsUpNoClientWhoseViewsItMisses(t *testing.T) {
	w := start(t, openTables("CREATE TABLE large (id int PRIMARY KEY, n int)", "large"), devcluster.Options{})
	holder := w.holdTable(`{"from": "mark", "where": ["id", "=", 1]}`)
	w.exec("INSERT INTO large SELECT n, n FROM generate_series(1, 1000000) n")
	began := time.Now()
	holder.commitMark(patience)
	if took := time.Since(began); took > time.Second {
		t.Errorf("after a million rows went into another table, a commit took %v to reach its client", took.Round(time.Millisecond))
	}
}
