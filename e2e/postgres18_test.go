package e2e

import (
	"testing"
)

// Postgres 18 refuses to update a published table whose replica identity has a generated column that is not published.
func TestAGeneratedColumnLeavesUpdatesWorkingOnPostgres18(t *testing.T) {
	const generated, full = "ALTER TABLE t ADD g int GENERATED ALWAYS AS (2 * id) STORED", "ALTER TABLE t REPLICA IDENTITY FULL"
	for name, c := range map[string]struct{ major, before, migration string }{
		"control, on 17":            {"17", full, generated},
		"the column is added":       {"18", full, generated},
		"a virtual column is added": {"18", full, "ALTER TABLE t ADD g int GENERATED ALWAYS AS (2 * id)"},
		"the identity is changed":   {"18", generated, full},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			a := openTables("CREATE TABLE t (id int PRIMARY KEY, v text); INSERT INTO t VALUES (1, 'a');"+c.before, "t").syncingNewColumns("t")
			w := startInDatabase(t, a, postgresOfVersion(t, c.major), "", true)
			w.exec(c.migration)
			_, atOnce := w.db.Exec(w.ctx(), "UPDATE t SET v = 'b'")
			w.until("the tailer has seen the migration", func() bool { return w.value("SELECT count(*) > 1 FROM levada.revision") == "true" })
			_, later := w.db.Exec(w.ctx(), "DELETE FROM t")
			if atOnce != nil || later != nil {
				t.Errorf("%s: the app's own update ended with %v, and its later delete with %v", name, atOnce, later)
			}
		})
	}
}
