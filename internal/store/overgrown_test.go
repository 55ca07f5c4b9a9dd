package store

import (
	"strings"
	"testing"

	"github.com/levada-sync/levada/internal/row"
)

// outgrow has the second of three commits make a row too long. It returns the version before them.
func outgrow(t *testing.T) (s *Store, dir string, version uint64) {
	s, dir = openLoaded(t, newWorld(0), testTuning(), 0)
	long := plainKey(1).Append(nil).Append(row.Cell(strings.Repeat("x", 100)))
	s.engine.coalescer.overgrown.limit = len(long)
	commit(t, s, row.Op{Kind: row.Insert, Table: plainTable, Row: long})
	grow := row.Op{Kind: row.Update, Table: plainTable, Row: plainKey(1).Append(row.AppendInt(nil, 7)).Append(nil), Kept: []int{2}}
	version = s.Version()
	applyAll(t, s, []row.Transaction{{Version: version + 1}, {Version: version + 2, Ops: []row.Op{grow}}, {Version: version + 3}}, func(Tick) {})
	tick := commit(t, s, insert(2, 2))
	if !tick.More || len(tick.Overgrown) != 1 || len(tick.Changes) > 0 || s.Version() != version+1 {
		t.Fatalf("the copy has gone from %d to %d, by %+v", version, s.Version(), tick)
	}
	return s, dir, version
}

func TestACopyThatHasLeftOutARowIsNeverSaved(t *testing.T) {
	s, dir, version := outgrow(t)
	must(t, s.Close())
	if s = reopened(t, dir); s.Version() > version+1 {
		t.Errorf("it opens at %d, past %d", s.Version(), version+1)
	}
}

func TestACopyThatHasLeftOutARowGoesOnOnceThatTableIsGivenUp(t *testing.T) {
	s, _, version := outgrow(t)
	for i, givesUp := range []bool{false, true} {
		draft, at := s.Origin().Epoch.Schema.Clone(), version+10+uint64(i)
		if draft.Number++; givesUp {
			draft.Tables[plainTable].Birth += 7
		}
		applyAll(t, s, []row.Transaction{{Version: at, Ops: []row.Op{{Kind: row.Migrate, Row: draft.Text()}, insert(3, 3)}}}, func(tick Tick) {
			if tick.More == givesUp || (s.Version() == at) != givesUp {
				t.Errorf("giving up the table is %v, and the tick is %+v", givesUp, tick)
			}
		})
	}
	if rows := plainRows(t, s); rows != 1 {
		t.Errorf("the new table has %d rows", rows)
	}
}
