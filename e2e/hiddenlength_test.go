package e2e

import (
	"slices"
	"testing"

	"github.com/levada-sync/levada/client"
	"github.com/levada-sync/levada/internal/dev/devcluster"
)

// Any bound on the bytes that a write logs lets some hidden length change an outcome.
func TestTheBoundOnAWriteTellsAHiddenLengthOnlyToAFactorOfTwo(t *testing.T) {
	t.Parallel()
	w := start(t, app{
		ddl: `CREATE TABLE patient (id int PRIMARY KEY, seen int, diagnosis text);
			INSERT INTO patient VALUES (1, 0, NULL), (2, 0, repeat('x', 1 << 20)), (3, 0, repeat('x', (2 << 20) - 1))`,
		config: `{"tables": {"patient": {}}, "rules": {"patient": {"read": true, "update": {"before": true, "columns": ["seen"]},
			"families": [{"columns": ["diagnosis"], "read": false}]}}}`,
	}, devcluster.Options{})
	u := w.connect(1, client.Options{})
	for _, c := range []struct {
		patient, updates int
		saved            bool
	}{{1, 20, true}, {2, 17, false}, {3, 17, false}, {2, 9, true}, {3, 9, true}} {
		see := client.Update("patient", client.Values{"id": c.patient, "seen": 1})
		if err := u.write(slices.Repeat([]client.Op{see}, c.updates)...).Wait(w.ctx()); (err == nil) != c.saved {
			t.Errorf("%d updates of patient %d gave %v", c.updates, c.patient, err)
		}
	}
}
