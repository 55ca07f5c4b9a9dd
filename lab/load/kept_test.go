package load

import (
	"testing"

	"github.com/levada-sync/levada/lab/measure"
	"github.com/levada-sync/levada/lab/part"
	"github.com/levada-sync/levada/protocol"
)

// A client has a row that no commit has touched, and goes offline at version 1. Column k is renamed and named back, and then
// column a moves to the end. Both a and b are empty, so the row has the right bytes when the client resumes, and is kept.
func TestTheAuditAcceptsARowKeptAcrossMigrations(t *testing.T) {
	const before, after = "k=1 a= b=", "k=1 b= a="
	for name, migrations := range map[string][]string{
		"control": {after},
		"renamed": {"z=1 a= b=", before, after},
		"missed":  {"z=1 a= b=", before, after, "k=1 b=2 a="}, // the client lacks the last change
	} {
		line := newTimeline(measure.NewTally())
		for i, text := range migrations {
			names, _, cells := tableOf(text)
			line.add([]part.Commit{{
				Version: uint64(i + 2), Layouts: []part.Layout{{Columns: names, Synced: names}},
				Touches: []part.Touch{
					{Row: part.NewRowID(part.TableID("t"), keyOf("k")), Op: part.Migrate, Layout: int32(i), Cells: cells}},
			}})
		}
		r := serve(t, []sent{{version: 1, row: before}})
		p := &protocol.Patch{
			First: true, FromVersion: 1, FromStep: 1, Version: 5, ByContent: true, Kept: protocol.NewBitmap(1), Digest: r.digest,
		}
		p.Kept.Set(0)
		next := serve(t, []sent{{version: 5, revision: 1, row: after}}).schema
		if _, err := r.apply(p, &node{Welcome: protocol.Welcome{Epoch: "e"}, schema: next}); err != nil {
			t.Fatal(err)
		}
		if stale := line.stale(r, measure.Second(9).Start(), true); len(stale) > 0 != (name == "missed") {
			t.Errorf("%s: the row is blamed for missing %v", name, stale)
		}
	}
}
