package upstream

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/levada-sync/levada/internal/dev/localpg/pgtest"
	"github.com/levada-sync/levada/internal/row"
)

const noCopySlot = "count(*) = 0 from pg_replication_slots where database = current_database() and temporary"

// Each write changes a key, so a commit that a copy has on the wrong side of its version cannot be applied.
func TestCopyIsAtExactlyItsVersionUnderWrites(t *testing.T) {
	f := follow(t, pgtest.Database(t, `create table t (id int, n int, primary key (id, n));
		insert into t select generate_series(0, 3), 0`), tables("t"))
	var stop atomic.Bool
	var writers sync.WaitGroup
	for id := range 4 {
		conn := pgtest.Connect(t, f.url)
		writers.Go(func() {
			for !stop.Load() {
				if _, err := conn.Exec(f.ctx, "update t set n = n + 1 where id = $1", id); err != nil {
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
		f.recopy()
		applied += len(f.catchUp())
	}
	stop.Store(true)
	writers.Wait()
	f.verify()
	if applied == 0 {
		t.Fatal("no write overlapped a copy")
	}
}

func TestCopySplitsATableAmongWorkers(t *testing.T) {
	const n = 6000
	f := follow(t, pgtest.Database(t, fmt.Sprintf(`create table t (id int primary key, pad text) with (fillfactor = 10);
		insert into t select generate_series(1, %d), repeat('x', 900)`, n)), tables("t"))
	var both sync.WaitGroup
	both.Add(2)
	var rows [2]int
	var reports []Progress
	_, err := f.db.Copy(f.ctx, f.tail.Epoch().ID, CopyOptions{Workers: 2,
		Sink: func(worker int, _ *row.Table, _ row.Row) error {
			rows[worker]++
			if rows[worker] == 1 {
				both.Done()
				both.Wait()
			}
			return nil
		},
		Progress: func(p Progress) { reports = append(reports, p) }})
	f.must(err)
	last := reports[len(reports)-1]
	if len(f.copy) != n || rows[0]+rows[1] != n || len(reports) < 3 || last.Rows != n || last.Bytes != last.TotalBytes {
		t.Fatalf("copied %d rows, then %v, with the reports %v", len(f.copy), rows, reports)
	}
}

func TestRowWriterMakesNoGarbage(t *testing.T) {
	schema, _ := fuzzSchema()
	table := &row.Table{Columns: schema.Tables[1].Columns[:4]}
	message := []byte("\x00\x04" + fuzzValues[0] + fuzzValues[1] + fuzzValues[2] + fuzzValues[3])
	w := rowWriter{table: table, inBody: true, sink: func(*row.Table, row.Row) error { return nil }}
	if n := testing.AllocsPerRun(100, func() {
		if _, err := w.Write(message); err != nil {
			t.Fatal(err)
		}
	}); n > 0 {
		t.Fatalf("%v allocations for a row", n)
	}
}

func TestFailedCopyLeavesNoSlot(t *testing.T) {
	f := follow(t, pgtest.Database(t, simpleTable), tables("t"))
	full := errors.New("disk full")
	_, err := f.db.Copy(f.ctx, f.tail.Epoch().ID, CopyOptions{Sink: func(int, *row.Table, row.Row) error { return full }})
	f.wantError(err, full)
	f.awaitSQL(noCopySlot)

	_, err = pgtest.Connect(t, f.url).Exec(f.ctx, "begin; insert into t values (3)")
	f.must(err)
	ctx, cancel := context.WithCancel(f.ctx)
	result := make(chan error)
	go func() {
		_, err := f.db.Copy(ctx, f.tail.Epoch().ID, CopyOptions{})
		result <- err
	}()
	f.awaitSQL("not (select " + noCopySlot + ")")
	cancel()
	f.wantError(<-result, context.Canceled)
	f.awaitSQL(noCopySlot) // while the transaction that it waited for is still open
}

func TestCopyFailsIfAnEnumChangesUnderIt(t *testing.T) {
	f := follow(t, pgtest.Database(t, migrated), migratedTables)
	_, err := f.db.Copy(f.ctx, f.tail.Epoch().ID, CopyOptions{
		Begin: func(uint64, *row.Schema) error { f.exec("alter type mood rename value 'sad' to 'blue'"); return nil },
		Sink:  func(int, *row.Table, row.Row) error { return nil }})
	f.wantError(err, errNewLabel)
}

// No row has the label, so the copy is right at its version, and the stream has the rest.
func TestCopyOutlastsTheRenamingOfAnUnusedLabel(t *testing.T) {
	t.Parallel()
	eachRole(t, func(f *fixture, _ bool) {
		var err error
		f.copy = rows{}
		f.version, err = f.db.Copy(f.ctx, f.tail.Epoch().ID, CopyOptions{
			Begin: func(_ uint64, s *row.Schema) error {
				f.schema = s
				f.exec("alter type mood rename value 'glad' to 'happy'", "insert into m values (2, 2, 'b', 'happy')")
				return nil
			},
			Sink: func(_ int, t *row.Table, r row.Row) error { return f.copy.insert(t, slices.Clone(r)) }})
		f.must(err)
		labels := func() string { return fmt.Sprint(f.schema.Table("m").Type(3).Labels) }
		copied := labels()
		f.verify()
		if copied != "[sad glad]" || labels() != "[sad happy]" {
			f.Fatalf("the copy had the labels %s, and now they are %s", copied, labels())
		}
	})
}

// A table that is truncated or rewritten after a snapshot looks empty in it, and COPY goes by the latest names.
func TestCopyNoticesAMigrationBetweenSnapshotAndLock(t *testing.T) {
	t.Parallel()
	f := follow(t, pgtest.Database(t, "create table t (id int primary key, a int, b int, at timestamp)"), tables("t"))
	for _, ddl := range []string{
		"truncate t", "alter table t alter a type int using a + 0",
		"alter table t rename a to c; alter table t rename b to a; alter table t rename c to b",
		"set timezone = 'UTC'; alter table t alter at type timestamptz", "alter table t drop b, add b int", "alter table t drop b",
		"alter table t rename to u; create table t (like u including all)",
	} {
		f.exec("insert into t values (1, 2) on conflict do nothing")
		f.verify()
		migrated := false
		_, err := f.db.Copy(f.ctx, f.tail.Epoch().ID, CopyOptions{
			Begin: func(uint64, *row.Schema) error { f.exec(ddl); migrated = true; return nil },
			Sink:  func(int, *row.Table, row.Row) error { return nil }})
		if err == nil || !migrated {
			t.Errorf("beside %q the copy gave %v", ddl, err)
		}
	}
}
