//go:build knownbugs

package e2e

import (
	"slices"
	"testing"

	"github.com/levada-sync/levada/client"
	"github.com/levada-sync/levada/internal/dev/devcluster"
)

func TestTheBoundOnAWriteDoesNotTellALongHiddenValueFromNone(t *testing.T) {
	t.Parallel()
	w := start(t, app{
		ddl: `CREATE TABLE patient (id int PRIMARY KEY, seen int, diagnosis text);
			INSERT INTO patient VALUES (1, 0, NULL), (2, 0, repeat('x', 1 << 20))`,
		config: `{"tables": {"patient": {}}, "rules": {"patient": {"read": true, "update": {"before": true, "columns": ["seen"]},
			"families": [{"columns": ["diagnosis"], "read": false}]}}}`,
	}, devcluster.Options{})
	u := w.connect(1, client.Options{})
	told := func(patient int) error {
		see := client.Update("patient", client.Values{"id": patient, "seen": 1})
		return u.write(slices.Repeat([]client.Op{see}, 20)...).Wait(w.ctx())
	}
	if none, long := told(1), told(2); (none == nil) != (long == nil) {
		t.Errorf("the outcome tells a hidden value's length: %v without it, and %v with it", none, long)
	}
}
