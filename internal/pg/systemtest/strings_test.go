package systemtest

import (
	"testing"

	"github.com/levada-sync/levada/internal/dev/localpg/pgtest"
	"github.com/levada-sync/levada/internal/pg/harness"
)

func TestADatabaseWithoutStandardStringsIsFollowed(t *testing.T) {
	t.Parallel()
	f := harness.Follow(t, pgtest.Database(t, `create table t (id int primary key, v text, g text generated always as (v || E'\\') stored);
		do $$ begin execute format('alter database %I set standard_conforming_strings = off', current_database()); end $$`), harness.Tables("t"))
	f.Exec(`insert into t values (1, 'a\\b')`, "alter table t add n int", "update t set n = 1")
	f.Await("it is served", func() bool { f.CatchUp(); return harness.ColumnsOf(f.Schema.Table("t")) == "id v g n" })
	f.Verify()
}
