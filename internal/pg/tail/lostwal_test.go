package tail_test

import (
	"errors"
	"os"
	"path/filepath"
	"testing"

	"github.com/levada-sync/levada/internal/dev/localpg"
	"github.com/levada-sync/levada/internal/pg"
	"github.com/levada-sync/levada/internal/pg/harness"
	"github.com/levada-sync/levada/internal/pg/tail"
)

// Postgres goes on calling the slot reserved if its WAL is removed by hand, as by pg_archivecleanup.
func TestRemovedWALLeavesAGap(t *testing.T) {
	t.Parallel()
	f, server := harness.FollowServer(t, localpg.Options{})
	f.Tail.Close()
	needed := harness.Ask[string](f, "select pg_walfile_name(restart_lsn + 1) from pg_replication_slots where slot_name = "+pg.SlotNameSQL)
	f.Exec("select pg_switch_wal()", "insert into t values (3)", "checkpoint")
	f.Must(os.Remove(filepath.Join(server.DataDir(), "pg_wal", needed)))
	f.AwaitSQL("not bool_or(active) from pg_replication_slots")

	opened, err := f.Source.Tail(f.Ctx, tail.Options{})
	if err == nil { // the stream may fail before the Tail has begun, or after
		f.Tail = opened
		_, err = f.UntilFailure()
	}
	if f.WantError(err, tail.ErrRestart, "has been removed"); errors.Is(err, pg.ErrSlotBusy) {
		t.Fatalf("another tailer is blamed: %v", err)
	}
	f.WantGap(tail.Options{})
}
