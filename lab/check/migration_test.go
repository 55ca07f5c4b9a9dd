package check

import (
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"slices"
	"testing"

	"github.com/levada-sync/levada/internal/dev/localpg/pgtest"
	"github.com/levada-sync/levada/lab/check/capture"
	"github.com/levada-sync/levada/lab/check/pgdata"
	"github.com/levada-sync/levada/lab/check/verdict"
	"github.com/levada-sync/levada/protocol"
)

const settingsSQL = `CREATE TABLE levada.synced (name text PRIMARY KEY, note jsonb)`

const triggerSQL = `CREATE FUNCTION nothing() RETURNS event_trigger LANGUAGE plpgsql AS 'BEGIN END';
	CREATE EVENT TRIGGER levada_ddl ON ddl_command_end EXECUTE FUNCTION nothing()`

// migrate runs DDL. Unless the story has this flaw, the client is then told of it, and its tables are emptied.
func (s story) migrate(sql, untoldIn string) {
	if err := capture.Migrate(s.t.Context(), s.url, sql); err != nil {
		s.t.Fatal(err)
	}
	s.version, s.marked = (<-s.commits).End, <-s.commits
	if s.flaw != untoldIn {
		s.tellSchema(sql)
	}
}

func (s story) tellSchema(id string) {
	described := s.describe(must(pgdata.LoadCatalog(s.t.Context(), s.conn)), s.version)
	s.recorder.Received(1, false, must(json.Marshal(
		map[string]any{"type": "schema", "schema_id": id, "schema": described})))
	s.held = nil
}

func tellOfMigrations(t *testing.T, flaw string) *verdict.Result {
	s := story{newForger(t, pgtest.Database(t, ledgerSQL, settingsSQL, triggerSQL, notesSQL), notesRules), flaw}
	s.config.Replay = pgtest.Database(t, notesSQL)
	s.connect(`{"sub": "ann"}`, topNotes, oneNote)
	s.patch(states(protocol.Complete, 1, 2), s.notes("1, 2, 5", nil))

	s.migrate(`ALTER TABLE "Note" ADD luck float8 DEFAULT random(), ADD n int DEFAULT 7`, "-")
	if flaw == "default left out" {
		must(s.schema.Named("Note")).Sent[6] = &pgdata.Column{Name: "none", Type: &pgdata.Type{Kind: "int"}}
	}
	s.patch(protocol.Patch{}, s.notes("1, 2, 5", nil))
	touched := s.commit(`UPDATE "Note" SET n = 8, luck = 0.5 WHERE id = 1`).Rows[0]
	if cells := must(pgdata.SplitCells(touched.Row)); len(cells) != 7 || touched.Columns[6] != "n" || cells[6][0] != 8 {
		t.Errorf("a touch has the cells %v of %v", cells, touched.Columns)
	}
	s.patch(protocol.Patch{}, s.notes("1, 2, 5", nil))

	before := s.held
	s.migrate(`ALTER TABLE "Note" ALTER n TYPE text USING n + id; ALTER TABLE "Note" RENAME title TO heading;
		ALTER TABLE "Note" ALTER team TYPE int8; CREATE TABLE "Zone" (id int PRIMARY KEY)`, "renamed column kept")
	if flaw == "renamed column kept" {
		s.patch(protocol.Patch{}, before)
		return s.finish()
	}
	s.patch(protocol.Patch{Queries: []protocol.QueryState{{ID: 2, State: protocol.Refused, Code: protocol.Migrating}}},
		s.notes("1, 2", nil))
	s.commit(`INSERT INTO "Zone" VALUES (1); UPDATE "Note" SET heading = 'h', n = 'x' WHERE id = 2`)
	if flaw != "never answered again" {
		s.patch(states(protocol.Complete, 2), s.notes("1, 2, 5", nil))
	}

	s.commit(`INSERT INTO levada.synced VALUES ('Note', '{"wanted": {"rules": {"read": ["id", ">", 1]}}}')`)
	ids := map[string]string{"old rule followed": "1, 2, 5", "never answered again": "9, 2"}
	s.patch(protocol.Patch{}, s.notes("9, 2, 5", ids))
	return s.finish()
}

func TestMigrationsAndNewRulesAreFollowed(t *testing.T) {
	t.Parallel()
	for flaw, want := range map[string][]verdict.Promise{
		"":                     nil,
		"default left out":     {verdict.OneVersion},
		"renamed column kept":  {verdict.RightPatches, verdict.Converges},
		"never answered again": {verdict.Converges},
		"old rule followed":    {verdict.OneVersion, verdict.RightAnswers, verdict.OnlyReadable, verdict.Converges},
	} {
		t.Run(flaw, func(t *testing.T) {
			t.Parallel()
			r := tellOfMigrations(t, flaw)
			if !slices.Equal(slices.Sorted(maps.Keys(r.ByPromise)), want) || flaw == "" && !r.Passed() {
				t.Error(r)
			}
		})
	}
}

func TestAMigrationGivesEveryRowThatItLeaves(t *testing.T) {
	t.Parallel()
	f := newForger(t, pgtest.Database(t, ledgerSQL, triggerSQL, notesSQL), notesRules)
	const rewrite = `ALTER TABLE "Note" DROP edited, ALTER "order" TYPE numeric(12,2);
		ALTER TABLE "Note" RENAME title TO t`
	if err := errors.Join(capture.Migrate(t.Context(), f.url, rewrite), f.capture.Finish(t.Context())); err != nil {
		t.Fatal(err)
	}
	c := <-f.commits
	got := fmt.Sprintf("%v %d %c %v %q", c.Migrated, len(c.Rows), c.Rows[0].Op, c.Rows[0].Columns, c.Rows[0].Row)
	if got != `[{Note [id team order t] [order t]}] 6 M [id team order t] "\x02\x01\x02\x01\x0610.00\x02a"` {
		t.Errorf("got %s", got)
	}
}

func TestWithoutTheTriggerOldValuesMayStayOnlyUntilASelectSeesTheNew(t *testing.T) {
	t.Parallel()
	for _, stale := range []bool{false, true} {
		s := story{newForger(t, pgtest.Database(t, ledgerSQL, settingsSQL, notesSQL), notesRules), ""}
		s.config.Replay = pgtest.Database(t, notesSQL)
		s.connect(`{"sub": "ann"}`, topNotes, oneNote)
		s.patch(states(protocol.Complete, 1, 2), s.notes("1, 2, 5", nil))
		s.migrate(`ALTER TABLE "Note" ALTER "order" TYPE int USING "order" + 1`, "")
		s.patch(protocol.Patch{}, s.held)
		s.version = s.marked.End
		if stale {
			s.patch(protocol.Patch{}, s.held)
		}
		s.patch(protocol.Patch{}, s.notes("1, 2, 5", nil))
		if r := s.finish(); r.Passed() == stale || stale && r.ByPromise[verdict.OneVersion] != 3 {
			t.Error(r)
		}
	}
}

func TestAChangeOfItsTableMakesAMigrationCountAtOnce(t *testing.T) {
	t.Parallel()
	c := &capture.Capture{Catalog: pgdata.Catalog{{Name: "migrated"}, {Name: "other"}, {Name: capture.SettingsName}}}
	for _, next := range []capture.Change{{Table: 0}, {Table: 2, Key: []string{"migrated"}}} {
		m := &capture.Migration{Tables: []string{"migrated"}, Unheard: true}
		all := []*capture.Transaction{
			{Migration: m}, {Changes: []capture.Change{{Table: 1}, {Table: 2, Key: []string{"other"}}}}, {Changes: []capture.Change{next}},
			{Marks: []string{capture.VisibleMark}},
		}
		for i, tx := range all {
			c.Postpone(tx)
			if (tx.Migration == m) != (i == 2) {
				t.Errorf("%+v: commit %d has the migration %v", next, i, tx.Migration)
			}
		}
	}
}

func TestADroppedColumnIsFollowed(t *testing.T) {
	t.Parallel()
	s := story{forger: newForger(t, pgtest.Database(t, ledgerSQL, settingsSQL, triggerSQL, notesSQL), notesRules)}
	s.config.Replay = pgtest.Database(t, notesSQL)
	s.connect(`{"sub": "ann"}`, topNotes, oneNote)
	s.patch(states(protocol.Complete, 1, 2), s.notes("1, 2, 5", nil))
	for _, change := range []string{"ADD spare text", "DROP spare"} {
		s.migrate(`ALTER TABLE "Note" `+change, "-")
		s.patch(protocol.Patch{}, s.notes("1, 2, 5", nil))
	}
	if r := s.finish(); !r.Passed() {
		t.Error(r)
	}
}
