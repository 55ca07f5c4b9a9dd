package e2e

import (
	"fmt"
	"testing"
	"time"

	"github.com/levada-sync/levada/internal/dev/devcluster"
	"github.com/levada-sync/levada/internal/dev/localpg"
)

// Each commit that changes the schema costs every node time for all its tables, in which it applies no other.
func TestTheBackfillsOfManyTinyTablesEndInFewCommits(t *testing.T) {
	var tables []string
	var ddl, migration string
	for i := range 100 {
		tables = append(tables, fmt.Sprint("t", i))
		ddl += fmt.Sprintf("CREATE TABLE t%d (id int PRIMARY KEY, s text); INSERT INTO t%[1]d VALUES (1, 'w');", i)
		migration += fmt.Sprintf("ALTER TABLE t%d ALTER s TYPE varchar(20) USING s || 'x'; UPDATE t%[1]d SET s = s;", i)
	}
	w := start(t, openTables(ddl, tables...), devcluster.Options{
		Postgres: localpg.Options{Settings: map[string]string{"max_locks_per_transaction": "1024"}},
	})
	defer w.Nodes[0].Kill()
	holder := w.holdTable(`{"from": "mark", "limit": 1}`)
	w.exec(migration)
	const filled = " FROM levada.synced WHERE note->>'filled' IS NOT NULL"
	w.until("all tables are backfilled", func() bool { return w.value("SELECT count(*)"+filled) == fmt.Sprint(len(tables)) })
	if commits := w.value("SELECT count(DISTINCT xmin::text)" + filled); len(commits) > 1 {
		t.Errorf("the backfills ended in %s commits", commits)
	}
	if holder.commitMark(time.Minute) == nil {
		t.Error("after the migration, a commit to another table did not arrive")
	}
}
