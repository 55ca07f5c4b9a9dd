package check

import (
	"slices"
	"testing"

	"github.com/levada-sync/levada/internal/dev/localpg/pgtest"
	"github.com/levada-sync/levada/protocol"
)

func TestADoubtIsLiftedOnlyWhileTheRowWasOutOfSight(t *testing.T) {
	t.Parallel()
	f := newForger(t, pgtest.Database(t, ledgerSQL, notesSQL), notesRules)
	hidden := f.commit(`INSERT INTO "Note" VALUES (6, 2, 1)`)
	inSight := f.commit(`INSERT INTO "Note" VALUES (7, 1, 2)`)
	f.commit(`UPDATE "Note" SET title = 'x' WHERE id = 5`)
	joined := f.commit(`INSERT INTO "Team Member" VALUES (2, 'ann')`)
	doubt := func(c Commit, who string, queries ...protocol.Query) Doubt {
		return Doubt{Commit: c.End, Patch: joined.End, Claims: []byte(`{"sub": "` + who + `"}`), Queries: queries}
	}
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
	for _, c := range []Commit{joined, other, left} {
		f.config.Doubts = append(f.config.Doubts, Doubt{
			Commit: c.End, Patch: left.End, Claims: []byte(`{"sub": "ann"}`), Queries: []protocol.Query{topNotes}, Access: true,
		})
	}
	if got, want := f.finish().LetIn, []int64{joined.Time.UnixMicro(), 0, left.Time.UnixMicro()}; !slices.Equal(got, want) {
		t.Errorf("got %v, want %v", got, want)
	}
}
