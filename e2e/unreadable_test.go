package e2e

import (
	"testing"
	"time"
)

func TestOneLongRowStopsNoOtherTable(t *testing.T) {
	t.Run("an unsynced value that prints as over 1 GB", func(t *testing.T) {
		w := startInDatabase(t, openTables("CREATE TABLE t (id int PRIMARY KEY, v text, u jsonb)", `"t": {"exclude": ["u"]}`), "", "", true)
		v, epoch := w.holdTable(`{"from": "t"}`), w.value(theEpoch)
		w.exec("INSERT INTO t VALUES (1, 'a', ('[' || array_to_string(array_fill('1e131071'::text, ARRAY[9000]), ',') || ']')::jsonb)")
		v.wantRowsWithin(60*time.Second, "SELECT id, v FROM t")
		if w.value(theEpoch) != epoch || w.stat("postgres_copies") != 1 {
			t.Errorf("a value of %s bytes on disk, in a column that is not synced, made every node copy again", w.value("SELECT pg_column_size(u) FROM t"))
		}
	})
}
