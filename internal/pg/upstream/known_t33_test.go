//go:build knownbugs

package upstream

import (
	"context"
	"testing"
	"time"
)

func TestAHiddenMigrationBesideAnOpenOneHoldsUpNoOtherTable(t *testing.T) {
	f := follow(t, onPostgres(t, "17", migrated), migratedTables)
	f.open("create index on m (n, v)")
	f.exec("set local event_triggers = off; " + relabel("sad", "blue"))
	ctx, cancel := context.WithTimeout(f.ctx, 5*time.Second)
	defer cancel()
	for end := f.heartbeat(); f.version < end; {
		tx, err := f.tail.Next(ctx)
		if ctx.Err() != nil {
			t.Fatal("no later commit is delivered while the migration is open")
		}
		f.must(err)
		f.version = tx.Version
	}
}
