//go:build knownbugs

package upstream

import (
	"testing"

	"github.com/levada-sync/levada/internal/localpg/pgtest"
)

// The ordinary migration is under way before the hidden one begins, and replaces every row of the catalog that it writes.
func TestAHiddenRewriteInsideAnOpenMigrationIsToldApart(t *testing.T) {
	f := follow(t, onPostgres(t, "17", migrated), tables("m"))
	f.tail.Close()
	visible := pgtest.Connect(t, f.url)
	_, err := visible.Exec(f.ctx, "begin; alter table other add added int")
	f.must(err)
	f.exec("set local event_triggers = off; alter table m alter n type int using n + 1")
	between := f.heartbeat()
	_, err = visible.Exec(f.ctx, "alter table m alter n type int using n + 1; commit")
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
