package upstream

import (
	"encoding/json"
	"errors"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/levada-sync/levada/internal/dev/localpg"
	"github.com/levada-sync/levada/internal/dev/localpg/pgtest"
	"github.com/levada-sync/levada/internal/row"
)

func anySchema(*row.Schema) error { return nil }

func TestAnApplyIsNotReportedWhileAFailoverCouldTakeItBack(t *testing.T) {
	t.Parallel()
	f, primary := followServer(t, localpg.Options{})
	standby := pgtest.Standby(t, primary, "spare", localpg.Options{})
	f.awaitSQL("count(*) = 1 from levada.replica where servers > 0")
	standby.Kill()
	f.awaitSQL(noPhysicalSender)
	if _, err := f.db.ApplyDurably(f.ctx, anySchema, 0); err == nil || !strings.Contains(err.Error(), "standby is away") {
		t.Fatalf("the apply ended with %v", err)
	}
	f.must(standby.Restart(f.ctx))
	_, err := f.db.ApplyDurably(f.ctx, anySchema, time.Minute)
	f.must(err)
}

func (f *fixture) wantClosed(want ...string) {
	f.Helper()
	closed, err := f.db.Installation.Closed(f.ctx)
	if f.must(err); !slices.Equal(closed, want) {
		f.Fatalf("%q are closed, and not %q", closed, want)
	}
}

// A node that was away while another started with another file must apply its own again.
func TestTheLaterNoteOfAStartCounts(t *testing.T) {
	f := followRestorable(t)
	other, err := New(f.url, tables("item", "report.item"), nil)
	f.must(err)
	f.db.Installation.AppliesFile, other.Installation.AppliesFile = true, true
	f.must(f.db.Installation.NoteStart(f.ctx))
	f.applyOther()
	f.must(other.Installation.NoteStart(f.ctx))
	identity, err := f.db.Installation.Install(f.ctx)
	if f.must(err); !identity.Newer {
		t.Error("it went by its own, earlier note")
	}
}

// applyOther stores a configuration with another table, and returns the identity and the schema from before.
func (f *fixture) applyOther() (database string, had *row.Schema) {
	other, err := New(f.url, tables("item", "report.item"), nil)
	f.must(err)
	_, err = other.Installation.Apply(f.ctx, anySchema)
	f.must(err)
	return ask[string](f, "select database from levada.meta"), f.schema
}

func TestOnlyALaterConfigurationOfTheSameDatabaseClosesTables(t *testing.T) {
	f := followRestorable(t)
	database, first := f.applyOther()
	f.must(f.db.Installation.CloseIfGoneBack(f.ctx, database, first))

	f.exec("update levada.applied set at = 0") // as in a backup of an earlier release
	f.must(f.db.Installation.CloseIfGoneBack(f.ctx, "another", first))
	f.wantClosed()
	if err := f.db.Installation.CloseIfGoneBack(f.ctx, database, first); !errors.Is(err, ErrEpochEnded) {
		t.Fatalf("the epoch goes on: %v", err)
	}
	f.must(f.db.Installation.CloseIfGoneBack(f.ctx, database, first))
	f.wantNewEpoch(TailOptions{})
	if f.wantClosed("report.item"); !f.schema.Table("report.item").Closed || f.schema.Table("item").Closed {
		t.Error("the schema says otherwise")
	}
	f.applyOther()
	f.wantClosed()
}

// The last release ignores the mark, so after a rollback it would serve the table under those rules.
func TestATableThatTheBackupDidNotSyncIsStoredWithoutItsRules(t *testing.T) {
	f := followRestorable(t)
	database, _ := f.applyOther()
	var c configuration
	f.must(json.Unmarshal(f.schema.Stored, &c))
	c.Tables["person"] = newWantedTable(Table{Name: "person", Rules: json.RawMessage(`{"read": true}`)})
	stored, err := json.Marshal(c)
	f.must(err)
	f.exec("create table person (id int primary key, password text)", "update levada.applied set at = 0")
	if err := f.db.Installation.CloseIfGoneBack(f.ctx, database, &row.Schema{Stored: stored}); !errors.Is(err, ErrEpochEnded) {
		t.Fatalf("the epoch goes on: %v", err)
	}
	f.wantClosed("person", "report.item")
	if ask[bool](f, "select note->'wanted' ? 'rules' from levada.synced where name = 'person'") {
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
			database, _ := f.applyOther()
			c := configuration{AppliedAt: ask[int64](f, "select at from levada.applied"), AppliedIn: "elsewhere"}
			if name == "in place" {
				c.AppliedIn = ask[string](f, "select levada.place()")
			}
			stored, err := json.Marshal(c)
			f.must(err)
			f.tail.Close()
			f.exec(restore)
			_, err = f.db.Installation.Install(f.ctx)
			f.must(err)
			if err := f.db.Installation.CloseIfGoneBack(f.ctx, database, &row.Schema{Stored: stored}); !errors.Is(err, ErrEpochEnded) {
				t.Fatalf("nothing was closed: %v", err)
			}
			f.wantClosed("item", "report.item")
		})
	}
}

// A configuration that was applied in another database is lost only if this one has since been made from a dump.
func TestALaterConfigurationOfACopyClosesNothingInTheOriginal(t *testing.T) {
	f := followRestorable(t)
	database, _ := f.applyOther()
	appliedElsewhere := func() *row.Schema {
		c := configuration{AppliedIn: "elsewhere"}
		c.AppliedAt = ask[int64](f, "select (extract(epoch from clock_timestamp()) * 1e6)::int8")
		stored, err := json.Marshal(c)
		f.must(err)
		return &row.Schema{Stored: stored}
	}
	before := appliedElsewhere()
	f.wantError(f.db.Installation.CloseIfGoneBack(f.ctx, database, before), ErrLaterRules)

	f.exec("update levada.epoch set system_id = 'as in a dump'")
	f.wantNewEpoch(TailOptions{})
	f.wantError(f.db.Installation.CloseIfGoneBack(f.ctx, database, appliedElsewhere()), ErrLaterRules)
	f.wantClosed()
	if err := f.db.Installation.CloseIfGoneBack(f.ctx, database, before); !errors.Is(err, ErrEpochEnded) {
		t.Fatalf("the epoch goes on: %v", err)
	}
	f.wantClosed("item", "report.item")
}

func followRestorable(t *testing.T) *fixture {
	t.Parallel()
	return follow(t, pgtest.Database(t, sealedDDL), tables("item"))
}
