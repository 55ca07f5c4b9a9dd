//go:build knownbugs

package upstream

import (
	"testing"

	"github.com/levada-sync/levada/internal/localpg/pgtest"
)

// The second migration begins before the first commits, and replaces every row of the catalog that the first has written.
func TestTwoQueuedRewritesBetweenTwoLooksAreToldApart(t *testing.T) {
	f := follow(t, onPostgres(t, "17", migrated), tables("m"))
	f.tail.Close()
	hidden, visible, altered := pgtest.Connect(t, f.url), pgtest.Connect(t, f.url), make(chan error, 1)
	_, err := hidden.Exec(f.ctx, "begin; set local event_triggers = off; alter table m alter n type int using n + 1")
	f.must(err)
	go func() {
		_, err := visible.Exec(f.ctx, "begin; alter table m alter n type int using n + 1")
		altered <- err
	}()
	f.awaitSQL("count(*) > 0 from pg_locks where not granted")
	_, err = hidden.Exec(f.ctx, "commit")
	f.must(err)
	f.must(<-altered)
	between := f.heartbeat()
	_, err = visible.Exec(f.ctx, "commit")
	f.must(err)
	f.retail(TailOptions{})
	for f.version < between {
		_, err := f.step()
		f.must(err)
	}
	if f.schema.Table("m").Column("n") >= 0 {
		t.Fatal("a version between the two has the old rows")
	}
	f.verify()
}
