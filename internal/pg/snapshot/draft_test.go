package snapshot_test

import (
	"errors"
	"testing"

	"github.com/levada-sync/levada/internal/dev/localpg/pgtest"
	"github.com/levada-sync/levada/internal/pg/harness"
	"github.com/levada-sync/levada/internal/pg/snapshot"
	"github.com/levada-sync/levada/internal/row"
)

func TestADraftGetsNoRowThatACrashCouldTakeBack(t *testing.T) {
	t.Parallel()
	f := harness.FollowOwnServer(t, true, harness.Partitioned, harness.PartitionedColumns)
	f.Tail.Close() // its heartbeats flush the WAL
	f.Set("wal_writer_delay", "10s")
	app := pgtest.Connect(t, f.URL)
	f.GoOn(app, "set synchronous_commit = off")
	var written uint64
	var failure error
	write := func() {
		failure = app.QueryRow(f.Ctx, `with changed as (update t set v = v || '.' returning 1)
			select pg_current_wal_insert_lsn() - '0/0' from (select count(*) from changed) all_rows`).Scan(&written)
	}
	_, err := snapshot.Copy(f.Ctx, f.DB, f.Tail.Epoch().ID, snapshot.CopyOptions{
		Begin: func(uint64, *row.Schema) error { write(); return failure },
		Draft: &snapshot.Draft{Has: func(*row.Table, string) bool { return false }, Done: func(int, *row.Table, string) { write() }},
		Sink: func(int, *row.Table, row.Row) error {
			var flushed uint64
			if err := app.QueryRow(f.Ctx, "select pg_current_wal_flush_lsn() - '0/0'").Scan(&flushed); err != nil {
				return err
			} else if flushed < written {
				return errors.New("a row came before its commit was on the disk")
			}
			return failure
		}})
	f.Must(err)
}
