//go:build knownbugs

package upstream

import (
	"testing"

	"github.com/levada-sync/levada/internal/dev/localpg/pgtest"
)

// Each trigger adds the new index to levada.watched, on a page of its index that the other has read.
func TestSerializableMigrationsMayIndexTwoTablesAtOnce(t *testing.T) {
	f := follow(t, pgtest.Database(t, isolated), tables("a", "b"))
	first, second := f.open(serializable+"create index on a (k)"), f.open(serializable+"create index on b (k)")
	f.goOn(first, "create index on a (k, id); commit")
	if _, err := second.Exec(f.ctx, "commit"); err != nil {
		t.Fatalf("the second migration failed: %v", err)
	}
}
