package upstream

import (
	"testing"

	"github.com/levada-sync/levada/internal/dev/localpg/pgtest"
)

func TestADatabaseWithoutStandardStringsIsFollowed(t *testing.T) {
	t.Parallel()
	f := follow(t, pgtest.Database(t, `create table t (id int primary key, v text, g text generated always as (v || E'\\') stored);
		do $$ begin execute format('alter database %I set standard_conforming_strings = off', current_database()); end $$`), tables("t"))
	f.exec(`insert into t values (1, 'a\\b')`, "alter table t add n int", "update t set n = 1")
	f.await("it is served", func() bool { f.catchUp(); return columnsOf(f.schema.Table("t")) == "id v g n" })
	f.verify()
}
