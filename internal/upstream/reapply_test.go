package upstream

import (
	"errors"
	"strings"
	"testing"
	"time"

	"github.com/levada-sync/levada/internal/localpg"
	"github.com/levada-sync/levada/internal/localpg/pgtest"
	"github.com/levada-sync/levada/internal/row"
)

func anySchema(*row.Schema) error { return nil }

func TestAnApplyIsNotReportedWhileAFailoverCouldTakeItBack(t *testing.T) {
	t.Parallel()
	f, primary := followServer(t, localpg.Options{})
	standby := pgtest.Standby(t, primary, "spare", localpg.Options{})
	f.awaitSQL("count(*) = 1 from levada.standby")
	standby.Kill()
	f.awaitSQL(noPhysicalSender)
	if _, err := f.db.ApplyDurably(f.ctx, anySchema, 0); err == nil || !strings.Contains(err.Error(), "standby is away") {
		t.Fatalf("the apply ended with %v", err)
	}
	f.must(standby.Restart(f.ctx))
	_, err := f.db.ApplyDurably(f.ctx, anySchema, time.Minute)
	f.must(err)
}

func TestOnlyALaterConfigurationOfTheSameDatabaseIsStoredAgain(t *testing.T) {
	f := followRestorable(t)
	database, first := ask[string](f, "select database from levada.meta"), f.schema
	other, err := New(f.url, tables("item", "report.item"), nil)
	f.must(err)
	_, err = other.Apply(f.ctx, anySchema)
	f.must(err)
	f.must(f.db.Reapply(f.ctx, database, first))

	f.exec("update levada.applied set at = 0") // as in a backup of an earlier release
	f.must(f.db.Reapply(f.ctx, "another", first))
	if err := f.db.Reapply(f.ctx, database, first); !errors.Is(err, ErrEpochEnded) {
		t.Fatalf("it was not stored again: %v", err)
	}
	f.must(f.db.Reapply(f.ctx, database, first))
	f.wantNewEpoch(TailOptions{})
	if f.schema.Table("report.item") != nil {
		t.Error("the other configuration is in force")
	}
}
