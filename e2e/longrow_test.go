package e2e

import (
	"fmt"
	"testing"

	"github.com/levada-sync/levada/client"
	"github.com/levada-sync/levada/internal/dev/devcluster"
)

// The limit on a row rests on a node's needing about ten times its size.
func TestATransactionThatKeepsUpdatingALongRowTakesAtMostTenTimesItsSize(t *testing.T) {
	const values, eachMiB = 8, 31
	ddl := "CREATE TABLE other (id int PRIMARY KEY); CREATE TABLE broad (id int PRIMARY KEY); INSERT INTO broad VALUES (1);"
	updates := ""
	for i := range values {
		ddl += fmt.Sprintf("ALTER TABLE broad ADD c%d text;", i)
		updates += fmt.Sprintf("UPDATE broad SET c%d = repeat('x', %d << 20); INSERT INTO other VALUES (%[1]d);", i, eachMiB)
	}
	w := start(t, openTables(ddl, "other", "broad").but(`"tables"`, `"budget": {"node_mib": 128}, "tables"`), devcluster.Options{})
	u := w.connect(1, client.Options{})
	others := u.complete(`{"from": "other"}`, nil)
	w.exec(updates)
	u.agree(others, "SELECT * FROM other ORDER BY id")
	if peak := peakMemory(w.Nodes[0]); peak > 10*values*eachMiB {
		t.Errorf("a row within its limit took %d MiB", peak)
	}
}
