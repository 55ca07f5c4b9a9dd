package systemtest

import (
	"testing"

	"github.com/levada-sync/levada/internal/dev/localpg/pgtest"
	"github.com/levada-sync/levada/internal/pg"
	"github.com/levada-sync/levada/internal/pg/harness"
)

// misplacedMessages has pg_logical_emit_message give Levada a position that the WAL never reaches.
const misplacedMessages = `do $$ declare f regprocedure; content text; begin
	for f, content in select oid, proargtypes[2]::regtype from pg_proc where proname = 'pg_logical_emit_message' loop
		execute format('alter function %s rename to emit_truly', f);
		execute format($f$create function pg_catalog.pg_logical_emit_message(bool, text, %s) returns pg_lsn
			language sql return emit_truly($1, $2, $3) + 1e15 * starts_with(current_setting('application_name'), 'levada-')::int$f$, content);
	end loop; end $$`

func TestThePositionThatAMessageClaimsIsIgnored(t *testing.T) {
	url := pgtest.Database(t, misplacedMessages,
		"create table t (id int primary key, z int default 1); insert into t select generate_series(1, 300)")
	harness.CopyAndFill(t, url)

	f := harness.New(t, url, nil)
	c, err := f.DB.ConnectCommitter(f.Ctx, "test")
	f.Must(err)
	defer pg.HangUp(c.Conn)
	const endSQL = "select pg_current_wal_insert_lsn() - '0/0'"
	before := harness.Ask[uint64](f, endSQL)
	safe, err := c.Barrier(f.Ctx)
	f.Must(err)
	if after := harness.Ask[uint64](f, endSQL); safe < before || safe >= after {
		t.Fatalf("a barrier between %d and %d vouches for %d", before, after, safe)
	}
}
