//go:build knownbugs

package e2e

import (
	"testing"

	"github.com/levada-sync/levada/internal/dev/devcluster"
)

func TestRecordingAnIDDoesNotVisitEveryUnsyncedTable(t *testing.T) {
	w := start(t, openTables(`CREATE TABLE t0 (id serial PRIMARY KEY);
		DO $$ BEGIN FOR i IN 1..100 LOOP
			EXECUTE format('CREATE TABLE t%s (id serial PRIMARY KEY, parent int REFERENCES t%s)', i, i - 1);
		END LOOP; END $$;
		CREATE TABLE task (id serial PRIMARY KEY, parent int REFERENCES t100)`, "task"), devcluster.Options{})
	w.Nodes[0].Kill()
	tx, err := w.db.Begin(w.ctx())
	w.must(err)
	defer func() { _ = tx.Rollback(w.ctx()) }()
	const searches = "SELECT seq_scan + idx_scan FROM pg_stat_xact_user_tables WHERE relname = 'reached'"
	var before, after int
	w.must(tx.QueryRow(w.ctx(), searches).Scan(&before))
	_, err = tx.Exec(w.ctx(), `SELECT levada.witness('{"task": {"id": {"Low": 1, "High": 1}}}', false)`)
	w.must(err)
	if w.must(tx.QueryRow(w.ctx(), searches).Scan(&after)); after-before >= 100 {
		t.Errorf("one id cost %d searches of the record", after-before)
	}
}
