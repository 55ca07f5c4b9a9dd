//go:build knownbugs

package e2e

import "testing"

// Postgres refuses to update a published table that has no replica identity. Without the event trigger, the table stays
// published until a tailer next looks at the catalog.
func TestDroppingAKeyWithoutTheEventTriggerLeavesUpdatesWorking(t *testing.T) {
	for name, hasTrigger := range map[string]bool{"control: with the event trigger": true, "without it": false} {
		t.Run(name, func(t *testing.T) {
			a := openTables("CREATE TABLE t (id int PRIMARY KEY, v text); INSERT INTO t VALUES (1, 'a')", "t")
			w := startInDatabase(t, a, "", "", hasTrigger)
			w.exec("ALTER TABLE t DROP CONSTRAINT t_pkey")
			if _, err := w.db.Exec(w.ctx(), "UPDATE t SET v = 'b'"); err != nil {
				t.Errorf("%s, the app's own update fails: %v", name, err)
			}
		})
	}
}
