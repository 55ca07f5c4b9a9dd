package upstream

import (
	"errors"
	"testing"

	"github.com/levada-sync/levada/internal/dev/localpg/pgtest"
	"github.com/levada-sync/levada/internal/row"
)

func TestADraftGetsNoRowThatACrashCouldTakeBack(t *testing.T) {
	t.Parallel()
	f := followOwnServer(t, true, partitioned, partitionedColumns)
	f.tail.Close() // its heartbeats flush the WAL
	f.set("wal_writer_delay", "10s")
	app := pgtest.Connect(t, f.url)
	f.goOn(app, "set synchronous_commit = off")
	var written uint64
	var failure error
	write := func() {
		failure = app.QueryRow(f.ctx, `with changed as (update t set v = v || '.' returning 1)
			select pg_current_wal_insert_lsn() - '0/0' from (select count(*) from changed) all_rows`).Scan(&written)
	}
	_, err := f.db.Copy(f.ctx, f.tail.Epoch().ID, CopyOptions{
		Begin: func(uint64, *row.Schema) error { write(); return failure },
		Draft: &Draft{Has: func(*row.Table, string) bool { return false }, Done: func(int, *row.Table, string) { write() }},
		Sink: func(int, *row.Table, row.Row) error {
			var flushed uint64
			if err := app.QueryRow(f.ctx, "select pg_current_wal_flush_lsn() - '0/0'").Scan(&flushed); err != nil {
				return err
			} else if flushed < written {
				return errors.New("a row came before its commit was on the disk")
			}
			return failure
		}})
	f.must(err)
}
