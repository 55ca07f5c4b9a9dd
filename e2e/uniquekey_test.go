package e2e

import (
	"testing"
	"time"
)

func TestATableKeyedByAUniqueIndexSurvivesMigrations(t *testing.T) {
	const partition = " PARTITION BY RANGE (id); CREATE TABLE t1 PARTITION OF t FOR VALUES FROM (0) TO (9)"
	const addPartition = "CREATE TABLE t2 PARTITION OF t FOR VALUES FROM (9) TO (20)"
	for name, c := range map[string]struct{ table, migration string }{
		"control":                {"(id int PRIMARY KEY, v text)" + partition, addPartition},
		"an empty partition":     {"(id int NOT NULL UNIQUE, v text)" + partition, addPartition},
		"it gets a primary key":  {"(id int, v text NOT NULL UNIQUE)", "ALTER TABLE t ADD PRIMARY KEY (id)"},
		"its index is made anew": {"(id int NOT NULL UNIQUE, v text)", "CREATE UNIQUE INDEX ON t (id); ALTER TABLE t DROP CONSTRAINT t_id_key"},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			w := startInDatabase(t, openTables("CREATE TABLE t "+c.table+"; INSERT INTO t VALUES (1, 'a')", "t"), "", "", true)
			v := w.holdTable(`{"from": "t"}`)
			w.exec(c.migration)
			w.exec("UPDATE t SET v = 'b'")
			v.wantRowsWithin(30*time.Second, "SELECT * FROM t")
		})
	}
}
