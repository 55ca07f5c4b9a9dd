package upstream

import (
	"errors"
	"os"
	"path/filepath"
	"testing"

	"github.com/levada-sync/levada/internal/dev/localpg"
)

// Postgres goes on calling the slot reserved if its WAL is removed by hand, as by pg_archivecleanup.
func TestRemovedWALLeavesAGap(t *testing.T) {
	t.Parallel()
	f, server := followServer(t, localpg.Options{})
	f.tail.Close()
	needed := ask[string](f, "select pg_walfile_name(restart_lsn + 1) from pg_replication_slots where slot_name = "+slotNameSQL)
	f.exec("select pg_switch_wal()", "insert into t values (3)", "checkpoint")
	f.must(os.Remove(filepath.Join(server.DataDir(), "pg_wal", needed)))
	f.awaitSQL("not bool_or(active) from pg_replication_slots")

	tail, err := f.db.Tail(f.ctx, TailOptions{})
	if err == nil { // the stream may fail before the Tail has begun, or after
		f.tail = tail
		_, err = f.untilFailure()
	}
	if f.wantError(err, ErrRestart, "has been removed"); errors.Is(err, ErrSlotBusy) {
		t.Fatalf("another tailer is blamed: %v", err)
	}
	f.wantGap(TailOptions{})
}
