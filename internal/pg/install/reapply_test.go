package install_test

import (
	"encoding/json"
	"errors"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/levada-sync/levada/internal/dev/localpg"
	"github.com/levada-sync/levada/internal/dev/localpg/pgtest"
	"github.com/levada-sync/levada/internal/pg"
	"github.com/levada-sync/levada/internal/pg/harness"
	"github.com/levada-sync/levada/internal/pg/install"
	"github.com/levada-sync/levada/internal/pg/schema"
	"github.com/levada-sync/levada/internal/pg/tail"
	"github.com/levada-sync/levada/internal/row"
)

func TestAnApplyIsNotReportedWhileAFailoverCouldTakeItBack(t *testing.T) {
	t.Parallel()
	f, primary := harness.FollowServer(t, localpg.Options{})
	standby := pgtest.Standby(t, primary, "spare", localpg.Options{})
	f.AwaitSQL("count(*) = 1 from levada.replica where servers > 0")
	standby.Kill()
	f.AwaitSQL(harness.NoPhysicalSender)
	if _, err := f.Installation.ApplyDurably(f.Ctx, harness.AnySchema, 0); err == nil || !strings.Contains(err.Error(), "standby is away") {
		t.Fatalf("the apply ended with %v", err)
	}
	f.Must(standby.Restart(f.Ctx))
	_, err := f.Installation.ApplyDurably(f.Ctx, harness.AnySchema, time.Minute)
	f.Must(err)
}

func wantClosed(f *harness.Fixture, want ...string) {
	f.Helper()
	closed, err := f.Installation.Closed(f.Ctx)
	if f.Must(err); !slices.Equal(closed, want) {
		f.Fatalf("%q are closed, and not %q", closed, want)
	}
}

// A node that was away while another started with another file must apply its own again.
func TestTheLaterNoteOfAStartCounts(t *testing.T) {
	f := followRestorable(t)
	db, err := pg.New(f.URL, harness.Tables("item", "report.item"), nil)
	f.Must(err)
	other := install.New(db)
	f.Installation.AppliesFile, other.AppliesFile = true, true
	f.Must(f.Installation.NoteStart(f.Ctx))
	applyOther(f)
	f.Must(other.NoteStart(f.Ctx))
	identity, err := f.Installation.Install(f.Ctx)
	if f.Must(err); !identity.Newer {
		t.Error("it went by its own, earlier note")
	}
}

// applyOther stores a configuration with another table, and returns the identity and the schema from before.
func applyOther(f *harness.Fixture) (database string, had *row.Schema) {
	other, err := pg.New(f.URL, harness.Tables("item", "report.item"), nil)
	f.Must(err)
	_, err = install.New(other).Apply(f.Ctx, harness.AnySchema)
	f.Must(err)
	return harness.Ask[string](f, "select database from levada.meta"), f.Schema
}

func TestOnlyALaterConfigurationOfTheSameDatabaseClosesTables(t *testing.T) {
	f := followRestorable(t)
	database, first := applyOther(f)
	f.Must(f.Installation.CloseIfGoneBack(f.Ctx, database, first))

	f.Exec("update levada.applied set at = 0") // as in a backup of an earlier release
	f.Must(f.Installation.CloseIfGoneBack(f.Ctx, "another", first))
	wantClosed(f)
	if err := f.Installation.CloseIfGoneBack(f.Ctx, database, first); !errors.Is(err, pg.ErrEpochEnded) {
		t.Fatalf("the epoch goes on: %v", err)
	}
	f.Must(f.Installation.CloseIfGoneBack(f.Ctx, database, first))
	f.WantNewEpoch(tail.Options{})
	if wantClosed(f, "report.item"); !f.Schema.Table("report.item").Closed || f.Schema.Table("item").Closed {
		t.Error("the schema says otherwise")
	}
	applyOther(f)
	wantClosed(f)
}

// The last release ignores the mark, so after a rollback it would serve the table under those rules.
func TestATableThatTheBackupDidNotSyncIsStoredWithoutItsRules(t *testing.T) {
	f := followRestorable(t)
	database, _ := applyOther(f)
	var c schema.Configuration
	f.Must(json.Unmarshal(f.Schema.Stored, &c))
	c.Tables["person"] = pg.NewWantedTable(pg.Table{Name: "person", Rules: json.RawMessage(`{"read": true}`)})
	stored, err := json.Marshal(c)
	f.Must(err)
	f.Exec("create table person (id int primary key, password text)", "update levada.applied set at = 0")
	if err := f.Installation.CloseIfGoneBack(f.Ctx, database, &row.Schema{Stored: stored}); !errors.Is(err, pg.ErrEpochEnded) {
		t.Fatalf("the epoch goes on: %v", err)
	}
	wantClosed(f, "person", "report.item")
	if harness.Ask[bool](f, "select note->'wanted' ? 'rules' from levada.synced where name = 'person'") {
		t.Error("the later rules are stored")
	}
}

func TestADumpOfTheLastReleaseClosesTablesToo(t *testing.T) {
	for name, restore := range map[string]string{
		"in place": "update levada.meta set version = 24",
		"into an empty database": "update levada.meta set version = 24; drop table levada.applied; " +
			"update levada.epoch set system_id = 'as in a dump'",
	} {
		t.Run(name, func(t *testing.T) {
			f := followRestorable(t)
			database, _ := applyOther(f)
			c := schema.Configuration{AppliedAt: harness.Ask[int64](f, "select at from levada.applied"), AppliedIn: "elsewhere"}
			if name == "in place" {
				c.AppliedIn = harness.Ask[string](f, "select levada.place()")
			}
			stored, err := json.Marshal(c)
			f.Must(err)
			f.Tail.Close()
			f.Exec(restore)
			_, err = f.Installation.Install(f.Ctx)
			f.Must(err)
			if err := f.Installation.CloseIfGoneBack(f.Ctx, database, &row.Schema{Stored: stored}); !errors.Is(err, pg.ErrEpochEnded) {
				t.Fatalf("nothing was closed: %v", err)
			}
			wantClosed(f, "item", "report.item")
		})
	}
}

// A configuration that was applied in another database is lost only if this one has since been made from a dump.
func TestALaterConfigurationOfACopyClosesNothingInTheOriginal(t *testing.T) {
	f := followRestorable(t)
	database, _ := applyOther(f)
	appliedElsewhere := func() *row.Schema {
		c := schema.Configuration{AppliedIn: "elsewhere"}
		c.AppliedAt = harness.Ask[int64](f, "select (extract(epoch from clock_timestamp()) * 1e6)::int8")
		stored, err := json.Marshal(c)
		f.Must(err)
		return &row.Schema{Stored: stored}
	}
	before := appliedElsewhere()
	f.WantError(f.Installation.CloseIfGoneBack(f.Ctx, database, before), install.ErrLaterRules)

	f.Exec("update levada.epoch set system_id = 'as in a dump'")
	f.WantNewEpoch(tail.Options{})
	f.WantError(f.Installation.CloseIfGoneBack(f.Ctx, database, appliedElsewhere()), install.ErrLaterRules)
	wantClosed(f)
	if err := f.Installation.CloseIfGoneBack(f.Ctx, database, before); !errors.Is(err, pg.ErrEpochEnded) {
		t.Fatalf("the epoch goes on: %v", err)
	}
	wantClosed(f, "item", "report.item")
}

func followRestorable(t *testing.T) *harness.Fixture {
	t.Parallel()
	return harness.Follow(t, pgtest.Database(t, harness.SealedDDL), harness.Tables("item"))
}
