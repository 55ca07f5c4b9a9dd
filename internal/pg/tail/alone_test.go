package tail_test

import (
	"testing"
	"time"

	"github.com/levada-sync/levada/internal/dev/localpg/pgtest"
	"github.com/levada-sync/levada/internal/pg"
	"github.com/levada-sync/levada/internal/pg/harness"
	"github.com/levada-sync/levada/internal/pg/tail"
)

func TestNoTailerTakesTheSlotDuringASlowChange(t *testing.T) {
	t.Parallel()
	f := harness.Follow(t, pgtest.Database(t, harness.SimpleTable), harness.Tables("t")).WithRealLease()
	f.Tail.Close()
	var tailed error
	f.Must(f.Installation.Alone(f.Ctx, time.Minute, func() error {
		err := f.OutlastAnIdleOwner()
		var opened *tail.Tail
		if opened, tailed = f.Source.Tail(f.Ctx, tail.Options{}); tailed == nil {
			opened.Close()
		}
		return err
	}))
	f.WantError(tailed, pg.ErrSlotBusy)
}
