package check

import (
	"fmt"
	"testing"
	"time"

	"github.com/levada-sync/levada/internal/dev/localpg/pgtest"
	"github.com/levada-sync/levada/lab/check/verdict"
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
