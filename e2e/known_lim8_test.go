//go:build knownbugs

package e2e

import (
	"fmt"
	"testing"
	"time"

	"github.com/levada-sync/levada/internal/dev/devcluster"
	"github.com/levada-sync/levada/internal/dev/localpg"
)

func TestAMigrationOfManyTinyTablesHoldsUpNoOtherForSeconds(t *testing.T) {
	var tables []string
	var ddl, migration string
	for i := range 400 {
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
	for end := time.Now().Add(12 * time.Second); time.Now().Before(end); time.Sleep(100 * time.Millisecond) {
		if holder.commitMark(3*time.Second) == nil {
			t.Fatal("after the migration, a commit to another table took over 3 s")
		}
	}
}
