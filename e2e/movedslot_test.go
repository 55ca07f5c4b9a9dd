package e2e

import (
	"testing"
	"time"

	"github.com/levada-sync/levada/internal/dev/devcluster"
)

// While Levada is down, an operator frees the WAL that the slot keeps. Any DDL on a synced table lies in the part that is skipped.
func TestNothingIsMissedBehindAnAdvancedSlot(t *testing.T) {
	t.Parallel()
	const (
		drop   = "SELECT pg_drop_replication_slot(slot_name) FROM pg_replication_slots"
		create = "SELECT pg_create_logical_replication_slot('levada_' || oid, 'pgoutput') FROM pg_database WHERE datname = current_database()"
	)
	for name, steps := range map[string][]string{
		"advanced":               {"SELECT pg_replication_slot_advance(slot_name, pg_current_wal_lsn()) FROM pg_replication_slots"},
		"dropped and made again": {drop, create},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			w := start(t, openTables("CREATE TABLE t (id int PRIMARY KEY, v text); INSERT INTO t VALUES (1, 'old')", "t"), devcluster.Options{})
			v := w.holdTable(`{"from": "t"}`)
			w.must(w.Nodes[0].Stop())
			w.until("the slot is free", func() bool { return w.value("SELECT bool_or(active) FROM pg_replication_slots") == "false" })
			w.exec("CREATE INDEX ON t (v); UPDATE t SET v = 'new'")
			for _, step := range steps {
				w.exec(step)
			}
			w.restart(w.Nodes[0])
			v.wantRowsWithin(90*time.Second, "SELECT * FROM t")
		})
	}
}
