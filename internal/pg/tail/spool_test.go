package tail_test

import (
	"testing"
	"time"

	"github.com/levada-sync/levada/internal/dev/localpg/pgtest"
	"github.com/levada-sync/levada/internal/pg/harness"
	"github.com/levada-sync/levada/internal/pg/tail"
)

// No disk answers every time within a nanosecond.
func TestATailWhoseDiskHangsLetsAnotherHaveTheSlot(t *testing.T) {
	f := harness.Follow(t, pgtest.Database(t, "create table t (id serial primary key, body text)"), harness.Tables("t"))
	f.Retail(tail.Options{DiskPatience: time.Nanosecond})
	var err error
	f.Await("the tail ends", func() bool {
		f.Exec("insert into t (body) select repeat('x', 1000) from generate_series(1, 1000)")
		for end := f.Heartbeat(); err == nil && f.Version < end; {
			_, err = f.Step()
		}
		return err != nil
	})
	f.WantError(err, tail.ErrDiskHangs)
	f.Tail = nil // so that only the failure can have freed the slot
	f.Retail(tail.Options{})
	f.Verify()
}
