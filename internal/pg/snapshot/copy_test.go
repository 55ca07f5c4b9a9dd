package snapshot_test

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/levada-sync/levada/internal/dev/localpg/pgtest"
	"github.com/levada-sync/levada/internal/pg/cell"
	"github.com/levada-sync/levada/internal/pg/harness"
	"github.com/levada-sync/levada/internal/pg/install"
	"github.com/levada-sync/levada/internal/pg/snapshot"
	"github.com/levada-sync/levada/internal/row"
)

const noCopySlot = "count(*) = 0 from pg_replication_slots where database = current_database() and temporary"

// Each write changes a key, so a commit that a copy has on the wrong side of its version cannot be applied.
func TestCopyIsAtExactlyItsVersionUnderWrites(t *testing.T) {
	f := harness.Follow(t, pgtest.Database(t, `create table t (id int, n int, primary key (id, n));
		insert into t select generate_series(0, 3), 0`), harness.Tables("t"))
	var stop atomic.Bool
	var writers sync.WaitGroup
	for id := range 4 {
		conn := pgtest.Connect(t, f.URL)
		writers.Go(func() {
			for !stop.Load() {
				if _, err := conn.Exec(f.Ctx, "update t set n = n + 1 where id = $1", id); err != nil {
					t.Error(err)
					return
				}
			}
		})
	}
	defer writers.Wait()
	defer stop.Store(true)
	applied := 0
	for range 10 {
		f.Recopy()
		applied += len(f.CatchUp())
	}
	stop.Store(true)
	writers.Wait()
	f.Verify()
	if applied == 0 {
		t.Fatal("no write overlapped a copy")
	}
}

func TestCopySplitsATableAmongWorkers(t *testing.T) {
	const n = 6000
	f := harness.Follow(t, pgtest.Database(t, fmt.Sprintf(`create table t (id int primary key, pad text) with (fillfactor = 10);
		insert into t select generate_series(1, %d), repeat('x', 900)`, n)), harness.Tables("t"))
	var both sync.WaitGroup
	both.Add(2)
	var rows [2]int
	var reports []snapshot.Progress
	_, err := snapshot.Copy(f.Ctx, f.DB, f.Tail.Epoch().ID, snapshot.CopyOptions{Workers: 2,
		Sink: func(worker int, _ *row.Table, _ row.Row) error {
			rows[worker]++
			if rows[worker] == 1 {
				both.Done()
				both.Wait()
			}
			return nil
		},
		Progress: func(p snapshot.Progress) { reports = append(reports, p) }})
	f.Must(err)
	last := reports[len(reports)-1]
	if len(f.Copy) != n || rows[0]+rows[1] != n || len(reports) < 3 || last.Rows != n || last.Bytes != last.TotalBytes {
		t.Fatalf("copied %d rows, then %v, with the reports %v", len(f.Copy), rows, reports)
	}
}

func TestFailedCopyLeavesNoSlot(t *testing.T) {
	f := harness.Follow(t, pgtest.Database(t, harness.SimpleTable), harness.Tables("t"))
	full := errors.New("disk full")
	_, err := snapshot.Copy(f.Ctx, f.DB, f.Tail.Epoch().ID, snapshot.CopyOptions{Sink: func(int, *row.Table, row.Row) error { return full }})
	f.WantError(err, full)
	f.AwaitSQL(noCopySlot)

	_, err = pgtest.Connect(t, f.URL).Exec(f.Ctx, "begin; insert into t values (3)")
	f.Must(err)
	ctx, cancel := context.WithCancel(f.Ctx)
	result := make(chan error)
	go func() {
		_, err := snapshot.Copy(ctx, f.DB, f.Tail.Epoch().ID, snapshot.CopyOptions{})
		result <- err
	}()
	f.AwaitSQL("not (select " + noCopySlot + ")")
	cancel()
	f.WantError(<-result, context.Canceled)
	f.AwaitSQL(noCopySlot) // while the transaction that it waited for is still open
}

func TestCopyFailsIfAnEnumChangesUnderIt(t *testing.T) {
	f := harness.Follow(t, pgtest.Database(t, harness.Migrated), harness.MigratedTables)
	_, err := snapshot.Copy(f.Ctx, f.DB, f.Tail.Epoch().ID, snapshot.CopyOptions{
		Begin: func(uint64, *row.Schema) error { f.Exec("alter type mood rename value 'sad' to 'blue'"); return nil },
		Sink:  func(int, *row.Table, row.Row) error { return nil }})
	f.WantError(err, cell.ErrNewLabel)
}

// No row has the label, so the copy is right at its version, and the stream has the rest.
func TestCopyOutlastsTheRenamingOfAnUnusedLabel(t *testing.T) {
	t.Parallel()
	harness.EachRole(t, func(f *harness.Fixture, _ bool) {
		var err error
		f.Copy = harness.Rows{}
		f.Version, err = snapshot.Copy(f.Ctx, f.DB, f.Tail.Epoch().ID, snapshot.CopyOptions{
			Begin: func(_ uint64, s *row.Schema) error {
				f.Schema = s
				f.Exec("alter type mood rename value 'glad' to 'happy'", "insert into m values (2, 2, 'b', 'happy')")
				return nil
			},
			Sink: func(_ int, t *row.Table, r row.Row) error { return f.Copy.Insert(t, slices.Clone(r)) }})
		f.Must(err)
		labels := func() string { return fmt.Sprint(f.Schema.Table("m").Type(3).Labels) }
		copied := labels()
		f.Verify()
		if copied != "[sad glad]" || labels() != "[sad happy]" {
			f.Fatalf("the copy had the labels %s, and now they are %s", copied, labels())
		}
	})
}

// A table that is truncated or rewritten after a snapshot looks empty in it, and COPY goes by the latest names.
func TestCopyNoticesAMigrationBetweenSnapshotAndLock(t *testing.T) {
	t.Parallel()
	f := harness.Follow(t, pgtest.Database(t, "create table t (id int primary key, a int, b int, at timestamp)"), harness.Tables("t"))
	for _, ddl := range []string{
		"truncate t", "alter table t alter a type int using a + 0",
		"alter table t rename a to c; alter table t rename b to a; alter table t rename c to b",
		"set timezone = 'UTC'; alter table t alter at type timestamptz", "alter table t drop b, add b int", "alter table t drop b",
		"alter table t rename to u; create table t (like u including all)",
	} {
		f.Exec("insert into t values (1, 2) on conflict do nothing")
		f.Must(install.ReassignAll(f.Ctx, f.DB))
		f.Verify()
		migrated := false
		_, err := snapshot.Copy(f.Ctx, f.DB, f.Tail.Epoch().ID, snapshot.CopyOptions{
			Begin: func(uint64, *row.Schema) error { f.Exec(ddl); migrated = true; return nil },
			Sink:  func(int, *row.Table, row.Row) error { return nil }})
		if err == nil || !migrated {
			t.Errorf("beside %q the copy gave %v", ddl, err)
		}
	}
}
