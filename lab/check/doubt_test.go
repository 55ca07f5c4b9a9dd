package check

import (
	"hash/crc32"
	"slices"
	"testing"

	"github.com/levada-sync/levada/internal/dev/localpg/pgtest"
	"github.com/levada-sync/levada/lab/check/capture"
	"github.com/levada-sync/levada/protocol"
)

func rowID(table string, key []byte) uint64 {
	return uint64(crc32.ChecksumIEEE(append([]byte(table), key...)))
}

func doubtOf(c capture.Commit, entered []capture.Touch, patch capture.Commit, who string, queries ...protocol.Query) Doubt {
	d := Doubt{Commit: c.End, Patch: patch.End, Claims: []byte(`{"sub": "` + who + `"}`), Queries: queries}
	for _, touch := range entered {
		d.Rows = append(d.Rows, rowID(touch.Table, touch.Key))
	}
	return d
}

func TestADoubtOfALargeCommitGoesByTheRowsThatEntered(t *testing.T) {
	t.Parallel()
	f := newForger(t, pgtest.Database(t, ledgerSQL, notesSQL), notesRules)
	large := f.commit(`INSERT INTO "Note" VALUES (6, 2, 1), (7, 1, 2)`)
	joined := f.commit(`BEGIN; INSERT INTO "Team Member" VALUES (2, 'ann');
		SELECT pg_logical_emit_message(true, '` + capture.MarkPrefix + `', 'hot'); COMMIT`)
	patch := f.commit(`UPDATE "Note" SET title = 'x' WHERE id = 5`)
	hidden, inSight, unknown := large.Rows[0], large.Rows[1], patch.Rows[0]
	f.config.RowID = rowID
	var want []int64
	for _, ruleOnly := range []bool{false, true} {
		for _, entered := range [][]capture.Touch{{hidden}, {inSight}, {hidden, inSight}, {hidden, unknown}, {}} {
			d := doubtOf(large, entered, patch, "ann", topNotes)
			d.RuleOnly = ruleOnly
			f.config.Doubts = append(f.config.Doubts, d)
		}
		want = append(want, joined.Time.UnixMicro(), 0, 0, 0, 0)
	}
	if got := f.finish().LetIn; !slices.Equal(got, want) {
		t.Errorf("the rows were let in at %v, want %v", got, want)
	}
}

func TestADoubtIsLiftedOnlyWhileTheRowWasOutOfSight(t *testing.T) {
	t.Parallel()
	f := newForger(t, pgtest.Database(t, ledgerSQL, notesSQL), notesRules)
	hidden := f.commit(`INSERT INTO "Note" VALUES (6, 2, 1)`)
	inSight := f.commit(`INSERT INTO "Note" VALUES (7, 1, 2)`)
	f.commit(`UPDATE "Note" SET title = 'x' WHERE id = 5`)
	joined := f.commit(`INSERT INTO "Team Member" VALUES (2, 'ann')`)
	doubt := func(c capture.Commit, who string, queries ...protocol.Query) Doubt {
		return doubtOf(c, c.Rows, joined, who, queries...)
	}
	f.config.RowID = rowID
	broken := protocol.Query{Query: []byte(`{"from": "Note", "where": ["none", "=", 1]}`)}
	f.config.Doubts = []Doubt{
		doubt(hidden, "ann", oneNote, topNotes), doubt(inSight, "ann", oneNote, topNotes),
		doubt(hidden, "bob", topNotes), doubt(hidden, "ann", broken),
		doubt(hidden, "ann"), // whatever needed the row is not among its queries
	}
	if got, want := f.finish().LetIn, []int64{joined.Time.UnixMicro(), 0, 0, 0, 0}; !slices.Equal(got, want) {
		t.Errorf("the rows were let in at %v, want %v", got, want)
	}
}

func TestACommitIsFoundToHaveChangedAccessOnlyIfItDid(t *testing.T) {
	t.Parallel()
	f := newForger(t, pgtest.Database(t, ledgerSQL, notesSQL), notesRules)
	joined := f.commit(`INSERT INTO "Team Member" VALUES (2, 'ann')`)
	other := f.commit(`INSERT INTO "Team Member" VALUES (1, 'bob')`)
	left := f.commit(`DELETE FROM "Team Member" WHERE who = 'ann'`)
	for _, c := range []capture.Commit{joined, other, left} {
		f.config.Doubts = append(f.config.Doubts, Doubt{
			Commit: c.End, Patch: left.End, Claims: []byte(`{"sub": "ann"}`), Queries: []protocol.Query{topNotes}, Access: true,
		})
	}
	if got, want := f.finish().LetIn, []int64{joined.Time.UnixMicro(), 0, left.Time.UnixMicro()}; !slices.Equal(got, want) {
		t.Errorf("got %v, want %v", got, want)
	}
}
