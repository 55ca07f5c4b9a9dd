package store

import (
	"fmt"
	"slices"
	"testing"

	"github.com/levada-sync/levada/internal/row"
)

// tallied is a snapshot that nobody reads.
type tallied struct {
	Snapshot
	retains, holds *int
}

func (s tallied) Retain()  { *s.retains, *s.holds = *s.retains+1, *s.holds+1 }
func (s tallied) Release() { *s.holds-- }

func TestEachLostColumnAddsOnlyOneSnapshotToHold(t *testing.T) {
	const tableCount, dropped = 8, 2
	tables := []*row.Table{row.Ledger()}
	for i := range tableCount {
		table := &row.Table{Name: fmt.Sprint("t", i), Key: []int{0}}
		for j := range 1 + dropped {
			table.Columns = append(table.Columns, row.Column{Name: fmt.Sprint("c", j), Type: row.Type{Kind: row.Int}})
		}
		tables = append(tables, table)
	}
	schema := row.NewSchema(tables)
	former, retains, holds := NewSchemaAdapter(schema), 0, 1
	first, snapshot := schema, Snapshot(tallied{retains: &retains, holds: &holds})
	for i := range tableCount * dropped {
		next := schema.Clone()
		table := next.Tables[1+i%tableCount]
		table.Columns = table.Columns[:len(table.Columns)-1]
		next.Inherit(schema)
		holds++
		tick, _, err := former.Translate(Tick{Schema: next, Snapshot: tallied{retains: &retains, holds: &holds}}, snapshot)
		must(t, err)
		snapshot.Release()
		schema, snapshot = next, tick.Snapshot
		former.Keep(first.Has)
	}

	retains = 0
	snapshot.Retain()
	if most := 1 + tableCount*(1+dropped); retains > most {
		t.Errorf("holding a snapshot holds %d, not at most %d", retains, most)
	}
	snapshot.Release()
	snapshot.Release()
	former.Close()
	if holds != 0 {
		t.Errorf("%d holds are left", holds)
	}
}

func (tallied) Reader() Reader { return noLocalIndexes{} }

type noLocalIndexes struct{ Reader }

func (noLocalIndexes) Indexes(t *row.Table) []*row.Index { return t.Indexes }
func (noLocalIndexes) Close() error                      { return nil }

func TestACellThatChangedBackCountsAsAlteredUnderAnOldSchema(t *testing.T) {
	column := func(name string) row.Column { return row.Column{Name: name, Type: row.Type{Kind: row.Int}} }
	first := row.NewSchema([]*row.Table{row.Ledger(),
		{Name: "t", Key: []int{0}, Columns: []row.Column{column("id"), column("dropped"), column("kept")}}})
	next := first.Clone()
	next.Tables[1].Columns = slices.Delete(next.Tables[1].Columns, 1, 2)
	next.Inherit(first)

	same := Stored{Row: row.Row{}.Append(row.AppendInt(nil, 1)).Append(row.AppendInt(nil, 2))}
	old := &oldTable{first.Tables[1].Narrow(next), lostColumns{table: first.Tables[1]}}
	changes, _, err := old.cast([]Change{{Table: next.Tables[1], Old: same, New: same, detoured: bitOf(1)}})
	must(t, err)
	if len(changes) != 1 || !changes[0].Alters(Columns{}.With(2)) {
		t.Errorf("the column is not altered in its old place: %+v", changes)
	}
}
