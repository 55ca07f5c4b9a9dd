package systemtest

import (
	"strings"
	"testing"

	"github.com/levada-sync/levada/internal/pg/harness"
	"github.com/levada-sync/levada/internal/pg/tail"
)

func wantHiddenWhileAttached(f *harness.Fixture) {
	f.Helper()
	if !f.HiddenWhileAttached() {
		f.Fatal("a version lacks the rows of a partition")
	}
}

func TestAPartitionThatIsOnlyAttachedBetweenTwoLooksIsNoticed(t *testing.T) {
	t.Parallel()
	f := harness.FollowOwnServer(t, false, harness.Partitioned, harness.PartitionedColumns)
	for range 2 { // the second time beside the first one's trace
		f.Tail.Close()
		f.Exec(harness.AttachRow)
		wantHiddenWhileAttached(f)
	}
	birth := f.Schema.Table("t").Birth
	f.OutliveGhosts()
	f.AwaitSQL("note->'shape'->'ghosts' = '[]' from levada.synced where name = 't'")
	f.Verify()
	if f.Schema.Table("t").Birth != birth {
		t.Fatal("the table was backfilled again when the traces went")
	}
}

func TestAPartitionThatALookSawBeingAttachedIsNoticedWhenItHasGone(t *testing.T) {
	t.Parallel()
	f := harness.FollowOwnServer(t, false, harness.Partitioned, harness.PartitionedColumns)
	birth, attacher := f.Schema.Table("t").Birth, f.Open(harness.AttachRow)
	f.Await("it has been backfilled", func() bool {
		f.CatchUp()
		return f.Schema.Table("t") != nil && f.Schema.Table("t").Birth != birth
	})
	f.Tail.Close()
	f.GoOn(attacher, "commit")
	wantHiddenWhileAttached(f)
}

func TestAnalyzingATableThatHasLostAPartitionIsNoMigration(t *testing.T) {
	t.Parallel()
	f := harness.FollowOwnServer(t, false, harness.Partitioned, harness.PartitionedColumns)
	f.Open("set transaction isolation level repeatable read; select 1") // which keeps the trace
	f.Tail.Close()
	f.Exec(harness.AttachRow)
	wantHiddenWhileAttached(f)
	birth, analyzer := f.Schema.Table("t").Birth, f.Open("analyze t")
	f.CatchUp()
	f.GoOn(analyzer, "commit")
	f.Verify()
	if f.Schema.Table("t").Birth != birth {
		t.Fatal("the table was backfilled")
	}
}

const createPartition = "create table t4 partition of t for values in (4)"

func wantServedWhileCreating(f *harness.Fixture) {
	f.Helper()
	birth, migration := f.Schema.Table("t").Birth, f.Open(createPartition)
	f.Exec("select levada.note()")
	if f.CatchUp(); f.Schema.Table("t") == nil || f.Schema.Table("t").Birth != birth {
		f.Fatal("the table is hidden before the migration has committed")
	}
	f.GoOn(migration, "insert into t values (1, 4); commit")
	f.Verify()
}

func TestATableIsServedWhileAPartitionIsBeingCreated(t *testing.T) {
	t.Parallel()
	wantServedWhileCreating(harness.FollowOwnServer(t, false, harness.Partitioned, harness.PartitionedColumns))
	url := strings.Replace(harness.OnPostgres(t, "18", "create database app"), "/postgres?", "/app?", 1)
	wantServedWhileCreating(harness.FollowAs(t, url, false, harness.Partitioned, harness.PartitionedColumns))
}

func TestATableIsServedWhileAPartitionIsBeingCreatedAfterAnotherTableHasLostOne(t *testing.T) {
	t.Parallel()
	f := harness.FollowOwnServer(t, false, harness.Partitioned+";"+twoPartitions, harness.PartitionedColumns)
	f.Exec("drop table a")
	wantServedWhileCreating(f)
}

func TestAnOpenMigrationConcealsNoPartitionThatHasComeAndGone(t *testing.T) {
	t.Parallel()
	for _, migration := range []string{createPartition, "alter table t add n int; create table spare (id int primary key) partition by list (id);" +
		"create table spare1 partition of spare default",
		"alter table t add n int; create table c partition of m for values in (3)", // which has a row for its index too
		"alter table t add n int; create table c partition of bare default",
		createPartition + "; create table c (id int); alter table bare attach partition c default",
	} {
		f := harness.FollowOwnServer(t, false, harness.Partitioned+";"+twoPartitions+"; create table bare (id int) partition by list (id)", harness.PartitionedColumns)
		f.Tail.Close()
		f.Exec(harness.AttachRow, "drop table t3")
		f.Open(migration)
		f.Retail(tail.Options{})
		if f.CatchUp(); f.Schema.Table("t") != nil {
			t.Errorf("%s: a version lacks the rows of a partition", migration)
		}
	}
}
