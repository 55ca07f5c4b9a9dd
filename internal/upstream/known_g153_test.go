//go:build knownbugs

package upstream

import (
	"testing"

	"github.com/levada-sync/levada/internal/localpg/pgtest"
	"github.com/levada-sync/levada/internal/row"
)

// The snapshot lacks the table's note, and the report of a command leaves out indexes.
func TestAnOldSnapshotMayDropTheKeyOfATableThatWasListedSince(t *testing.T) {
	f := follow(t, pgtest.Database(t, isolated+"; create table t (id int not null); create unique index by_id on t (id)"), tables("a"))
	old := f.open("set transaction isolation level repeatable read; select 1")
	_, err := newFixture(t, f.url, tables("a", "t")).db.Apply(f.ctx, func(*row.Schema) error { return nil })
	f.must(err)
	f.verify()
	f.tail.Close()
	f.goOn(old, "drop index by_id; commit")
	f.wantOnlyHidden("t", "a")
}
