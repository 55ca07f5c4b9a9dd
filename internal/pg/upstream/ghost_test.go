package upstream

import (
	"fmt"
	"strings"
	"testing"

	"github.com/levada-sync/levada/internal/dev/localpg/pgtest"
)

// These tests are about a partition that comes and goes between two looks. Nobody writes to it while it is attached, so
// neither the stream nor the catalog's live rows have a trace of it.

const attachRow = "create table t3 (like t); insert into t3 values (1, 3); alter table t attach partition t3 for values in (3)"

func (f *fixture) wantHiddenWhileAttached() {
	f.Helper()
	if !f.hiddenWhileAttached() {
		f.Fatal("a version lacks the rows of a partition")
	}
}

// hiddenWhileAttached runs while no tailer does. It drops the partition t3, which has just been attached. Whatever it
// reports, the copy must be right in the end.
func (f *fixture) hiddenWhileAttached() bool {
	f.Helper()
	during := f.heartbeat()
	f.exec("drop table t3")
	f.retail(TailOptions{})
	for f.version < during {
		_, err := f.step()
		f.must(err)
	}
	hidden := f.schema.Table("t") == nil
	f.verify()
	f.wantSameEpoch()
	return hidden
}

// outliveGhosts has the slot let go of the catalog's dead rows.
func (f *fixture) outliveGhosts() {
	f.Helper()
	admin := "postgres://postgres" + f.url[strings.Index(f.url, "@"):]
	now := ask[int64](f, "select pg_current_xact_id()::text::bigint")
	f.await("the slot has moved on", func() bool {
		pgtest.Exec(f, admin, "checkpoint")
		f.catchUp()
		f.tail.Confirm(f.version)
		return ask[bool](f, fmt.Sprint("select min(catalog_xmin::text::bigint) > ", now, " from pg_replication_slots"))
	})
}

func TestAPartitionThatIsOnlyAttachedBetweenTwoLooksIsNoticed(t *testing.T) {
	t.Parallel()
	f := followOwnServer(t, false, partitioned, partitionedColumns)
	for range 2 { // the second time beside the first one's trace
		f.tail.Close()
		f.exec(attachRow)
		f.wantHiddenWhileAttached()
	}
	birth := f.schema.Table("t").Birth
	f.outliveGhosts()
	f.awaitSQL("note->'shape'->'ghosts' = '[]' from levada.synced where name = 't'")
	f.verify()
	if f.schema.Table("t").Birth != birth {
		t.Fatal("the table was backfilled again when the traces went")
	}
}

func TestAPartitionThatALookSawBeingAttachedIsNoticedWhenItHasGone(t *testing.T) {
	t.Parallel()
	f := followOwnServer(t, false, partitioned, partitionedColumns)
	birth, attacher := f.schema.Table("t").Birth, f.open(attachRow)
	f.await("it has been backfilled", func() bool {
		f.catchUp()
		return f.schema.Table("t") != nil && f.schema.Table("t").Birth != birth
	})
	f.tail.Close()
	f.goOn(attacher, "commit")
	f.wantHiddenWhileAttached()
}

func TestAnalyzingATableThatHasLostAPartitionIsNoMigration(t *testing.T) {
	t.Parallel()
	f := followOwnServer(t, false, partitioned, partitionedColumns)
	f.open("set transaction isolation level repeatable read; select 1") // which keeps the trace
	f.tail.Close()
	f.exec(attachRow)
	f.wantHiddenWhileAttached()
	birth, analyzer := f.schema.Table("t").Birth, f.open("analyze t")
	f.catchUp()
	f.goOn(analyzer, "commit")
	f.verify()
	if f.schema.Table("t").Birth != birth {
		t.Fatal("the table was backfilled")
	}
}

const createPartition = "create table t4 partition of t for values in (4)"

func (f *fixture) wantServedWhileCreating() {
	f.Helper()
	birth, migration := f.schema.Table("t").Birth, f.open(createPartition)
	f.exec("select levada.note()")
	if f.catchUp(); f.schema.Table("t") == nil || f.schema.Table("t").Birth != birth {
		f.Fatal("the table is hidden before the migration has committed")
	}
	f.goOn(migration, "insert into t values (1, 4); commit")
	f.verify()
}

func TestATableIsServedWhileAPartitionIsBeingCreated(t *testing.T) {
	t.Parallel()
	followOwnServer(t, false, partitioned, partitionedColumns).wantServedWhileCreating()
	url := strings.Replace(onPostgres(t, "18", "create database app"), "/postgres?", "/app?", 1)
	followAs(t, url, false, partitioned, partitionedColumns).wantServedWhileCreating()
}

func TestAnOpenMigrationConcealsNoPartitionThatHasComeAndGone(t *testing.T) {
	t.Parallel()
	for _, migration := range []string{createPartition, "alter table t add n int; create table spare (id int primary key) partition by list (id);" +
		"create table spare1 partition of spare default"} {
		f := followOwnServer(t, false, partitioned, partitionedColumns)
		f.tail.Close()
		f.exec(attachRow, "drop table t3")
		f.open(migration)
		f.retail(TailOptions{})
		if f.catchUp(); f.schema.Table("t") != nil {
			t.Errorf("%s: a version lacks the rows of a partition", migration)
		}
	}
}
