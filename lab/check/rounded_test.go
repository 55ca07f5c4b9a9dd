package check

import (
	"encoding/json"
	"fmt"
	"testing"
	"time"

	"github.com/levada-sync/levada/internal/dev/localpg/pgtest"
	"github.com/levada-sync/levada/lab/check/verdict"
	"github.com/levada-sync/levada/lab/history"
	"github.com/levada-sync/levada/protocol"
)

// A client makes two writes to one row within a millisecond. Each is applied once, in its own commit, and a migration
// comes between the two. Prisma keeps times to the millisecond, so there both writes leave the same time.
func TestARoundedTimeIsNoDoubledWrite(t *testing.T) {
	for _, precision := range []int{6, 3} {
		t.Run(fmt.Sprint("precision ", precision), func(t *testing.T) {
			retype := fmt.Sprintf(`ALTER TABLE "Note" ALTER edited TYPE timestamptz(%d)`, precision)
			s := story{newForger(t, pgtest.Database(t, ledgerSQL, settingsSQL, triggerSQL, notesSQL, retype), notesRules), ""}
			s.config.Replay = pgtest.Database(t, notesSQL, retype)
			s.connect(`{"sub": "ann"}`, topNotes)
			s.patch(states(protocol.Complete, 1), s.notes("1, 2", nil))
			for i := range 2 {
				at := s.now.Truncate(time.Millisecond).Add(time.Duration(100+100*i) * time.Microsecond).UTC().Format(time.RFC3339Nano)
				s.write(false, fmt.Sprintf(`[{"update": "Note", "row": {"id": 1, "title": "new", "edited": %q}}]`, at))
				s.commit(s.claim(false) + fmt.Sprintf(`UPDATE "Note" SET title = 'new', edited = '%s' WHERE id = 1`, at))
				s.settle(false, s.notes("1, 2", nil))
				if i == 0 {
					s.migrate(`ALTER TABLE "Note" ADD n int DEFAULT 7`, "-")
					s.patch(protocol.Patch{}, s.notes("1, 2", nil))
				}
			}
			if r := s.finish(); !r.Passed() {
				t.Fatalf("a correct history is blamed: %v", r.Violations)
			}
		})
	}
}

// The excuse for a rounded time holds only in the commit of another write to the same row.
func TestAWriteThatIsDoubledAcrossAMigrationIsFound(t *testing.T) {
	s := story{newForger(t, pgtest.Database(t, ledgerSQL, settingsSQL, triggerSQL, notesSQL), notesRules), ""}
	s.config.Replay = pgtest.Database(t, notesSQL)
	s.connect(`{"sub": "ann"}`, topNotes)
	s.patch(states(protocol.Complete, 1), s.notes("1, 2", nil))
	save := func(id int, also string) (sql string) {
		at := s.now.Add(time.Duration(id) * time.Microsecond).UTC().Format(time.RFC3339Nano)
		sql = fmt.Sprintf(`UPDATE "Note" SET title = 'new', edited = '%s' WHERE id = %d;`, at, id)
		s.write(false, fmt.Sprintf(`[{"update": "Note", "row": {"id": %d, "title": "new", "edited": %q}}]`, id, at))
		s.commit(s.claim(false) + sql + also)
		s.settle(false, s.notes("1, 2", nil))
		return sql
	}
	first := save(1, "")
	s.commit(`UPDATE "Note" SET edited = now() - interval '1 day' WHERE id = 1`)
	s.migrate(`ALTER TABLE "Note" ADD n int DEFAULT 7`, "-")
	s.patch(protocol.Patch{}, s.notes("1, 2", nil))
	save(2, first)
	if r := s.finish(); r.ByPromise[verdict.AtMostOnce] != 1 {
		t.Fatalf("a doubled write gives %v", r.Violations)
	}
}

func TestAPendingValueMustBeShownAsItsColumnWillStoreIt(t *testing.T) {
	t.Parallel()
	for _, c := range []struct{ column, written, right, wrong string }{
		{"timestamptz(3)", `"2026-01-01T00:00:00.0005Z"`, `"2026-01-01T00:00:00.001Z"`, `"2026-01-01T00:00:00.0005Z"`},
		{"time(0)", `"12:00:00.6"`, `"12:00:01"`, `"12:00:00"`},
		{"cents", `"1.005"`, `"1.01"`, `"1.005"`},
		{"numeric(4,-2)[]", `["150"]`, `["200"]`, `["150"]`},
		{"varchar(3)", `"abc  "`, `"abc"`, `"abc  "`},
		{"varchar(3)", `"abcd"`, `"abcd"`, `"abc"`},
	} {
		for shown, violations := range map[string]int{c.right: 0, c.wrong: 1} {
			t.Run(c.column+shown, func(t *testing.T) {
				t.Parallel()
				tables := "CREATE DOMAIN cents AS numeric(9,2); CREATE TABLE doc (id int PRIMARY KEY, it " + c.column + ")"
				f, docs := newForger(t, pgtest.Database(t, ledgerSQL, tables), `{"doc": {"read": true, "write": true}}`), []byte(`{"from": "doc"}`)
				f.connect(`{}`, protocol.Query{ID: 1, Query: docs})
				f.recorder.Watched(1, docs, nil)
				f.commit(`INSERT INTO doc VALUES (9); DELETE FROM doc`)
				f.patch(states(protocol.Complete, 1), nil)
				f.write(true, `[{"insert": "doc", "row": {"id": 1, "it": `+c.written+`}}]`)
				f.recorder.Showed(1, f.position.Step, 1, false, []history.Row{{Values: map[string]json.RawMessage{"id": []byte("1"), "it": []byte(shown)}}})
				if r := f.finish(); r.ByPromise[verdict.ShowsReplica] != violations {
					t.Error(r)
				}
			})
		}
	}
}
