//go:build knownbugs

package e2e

import (
	"fmt"
	"strings"
	"testing"

	"github.com/levada-sync/levada/client"
	"github.com/levada-sync/levada/internal/dev/devcluster"
)

// Postgres leaves an update's unchanged long values out of the stream, where rows are measured.
func TestARowThatGrowsTooLongOneValueAtATimeIsNamed(t *testing.T) {
	const values = 9
	ddl := "CREATE TABLE other (id int PRIMARY KEY); CREATE TABLE broad (id int PRIMARY KEY); INSERT INTO broad VALUES (1);"
	for i := range values {
		ddl += fmt.Sprintf("ALTER TABLE broad ADD c%d text;", i)
	}
	w := start(t, openTables(ddl, "other", "broad"), devcluster.Options{})
	u := w.connect(1, client.Options{})
	others := u.complete(`{"from": "other"}`, nil)
	for i := range values {
		w.exec(fmt.Sprintf("UPDATE broad SET c%d = repeat('x', 31 << 20); INSERT INTO other VALUES (%[1]d)", i))
		u.agree(others, "SELECT * FROM other ORDER BY id")
	}
	if node := w.Nodes[0]; !strings.Contains(node.Output(), "shorten or delete that row") {
		t.Errorf("the row was taken in, with %d MiB of memory, and nobody is told", peakMemory(node))
	}
}
