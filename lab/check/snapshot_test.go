package check

import (
	"maps"
	"path/filepath"
	"testing"

	"github.com/levada-sync/levada/internal/dev/localpg/pgtest"
	"github.com/levada-sync/levada/lab/check/replica"
	"github.com/levada-sync/levada/lab/check/verdict"
	"github.com/levada-sync/levada/lab/history"
	"github.com/levada-sync/levada/protocol"
)

func TestSpotChecksNameEachMistake(t *testing.T) {
	t.Parallel()
	f := newForger(t, pgtest.Database(t, ledgerSQL, notesSQL), notesRules)
	described := f.describe(f.capture.Manifest.Catalog, 0)
	var snapshots []*history.Snapshot
	take := func(name string, final bool, sets ...map[string]*replica.Row) {
		s := &history.Snapshot{
			Client: name, Version: f.version, Final: final, Claims: []byte(`{"sub": "ann"}`), Schema: described,
			Queries: []protocol.Query{topNotes, oneNote},
		}
		for _, rows := range sets {
			for place, row := range rows {
				s.Keys, s.Hashes = append(s.Keys, place...), append(s.Hashes, protocol.Hash(row.Table.ID, row.Data))
			}
		}
		snapshots = append(snapshots, s)
	}
	notes := func(ids string) map[string]*replica.Row { return f.rows("Note: id IN (" + ids + ")") }
	first, second := notes("1"), notes("2")
	f.commit(`DELETE FROM "Note" WHERE id = 1; UPDATE "Note" SET title = '', edited = now() WHERE id = 2`)
	take("right", false, notes("2, 3, 5"))
	take("missing", false, notes("2, 5"))
	take("stale", false, second, notes("3, 5"))
	take("deleted", false, first, notes("2, 3, 5"))
	take("unneeded", false, notes("2, 3, 4, 5"))
	take("unreadable", false, notes("2, 3, 5, 9"))
	take("never got the last commit", true, notes("2, 3, 5"))
	f.commit(`INSERT INTO "Note" VALUES (6, 1, 25)`)
	take("right at the end", true, notes("2, 6, 5"))
	path := filepath.Join(f.config.Histories, "thin"+history.SnapshotExtension)
	if err := history.WriteSnapshots(path, snapshots); err != nil {
		t.Fatal(err)
	}

	r, got := f.finish(), map[string]verdict.Promise{}
	for _, v := range r.Violations {
		if v.Client != "ann" { // the forger's own history is empty
			got[v.Client+" "+v.Row] = v.Promise
		}
	}
	want := map[string]verdict.Promise{
		"missing Note(3)": verdict.OneVersion, "stale Note(2)": verdict.OneVersion, "deleted Note(1)": verdict.OneVersion,
		"unneeded Note(4)": verdict.OnlyNeeded, "unreadable Note(9)": verdict.OnlyReadable,
		"never got the last commit Note(6)": verdict.Converges, "never got the last commit Note(3)": verdict.Converges,
	}
	if !maps.Equal(got, want) || r.SpotChecks != 8 || r.FinalSpotChecks != 2 || len(r.LackedRowsAt) != 2 {
		t.Error(r)
	}
}
