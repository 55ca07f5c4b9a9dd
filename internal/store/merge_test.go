package store

import (
	"testing"

	"github.com/levada-sync/levada/internal/row"
)

// The smaller of the merged runs is from before the label, and the larger has rows with it.
func TestAMergedRunKnowsTheLabelsOfAllItsRows(t *testing.T) {
	for name, key := range map[string][]int{"in an index": {0}, "in the key": {1, 0}} {
		t.Run(name, func(t *testing.T) {
			schemaWith := func(number uint32, labels ...string) *row.Schema {
				s := row.NewSchema([]*row.Table{row.Ledger(), {
					Name: "ticket", Key: key, Indexes: []*row.Index{{Order: []row.Sort{{Column: 1}}}},
					Columns: []row.Column{
						{Name: "id", ID: 1, Type: row.Type{Kind: row.Int, Name: "int8"}},
						{Name: "state", ID: 2, Type: row.Type{Kind: row.Enum, Name: "state", Labels: labels}},
					},
				}})
				s.Number = number
				return s
			}
			ticket := func(id int64, state string) row.Row {
				return row.Row{}.Append(row.AppendInt(nil, id)).Append(row.Cell(state))
			}
			s, err := open(t.TempDir(), defaultTuning)
			must(t, err)
			defer s.Close()
			first := schemaWith(0, "open", "done")
			loader, err := s.Load(Origin{Database: "db", Epoch: row.Epoch{ID: "epoch", Schema: first}}, 1)
			must(t, err)
			sink := loader.Sink()
			must(t, sink.Add(first.Tables[1], ticket(0, "open")))
			must(t, sink.Close())
			must(t, loader.Commit(t.Context()))

			ops := []row.Op{{Kind: row.Migrate, Row: schemaWith(1, "open", "done", "archived").Text()}}
			for id := range int64(500) {
				ops = append(ops, row.Op{Kind: row.Insert, Table: 1, Row: ticket(1+id, "archived")})
			}
			applyAll(t, s, []row.Transaction{{Version: 2, Ops: ops}}, func(Tick) {})
			settle(t, s)
			if s.Stats()["copy_merges"] == 0 {
				t.Fatal("nothing was merged")
			}
			applyAll(t, s, []row.Transaction{{Version: 3, Ops: []row.Op{
				{Kind: row.Delete, Table: 1, Key: first.Tables[1].AppendKey(nil, ticket(1, "archived"))},
			}}}, func(Tick) {})
			settle(t, s)

			snapshot := s.engine.snapshot()
			defer snapshot.Release()
			moved := schemaWith(2, "open", "done", "cancelled", "archived").Tables[1]
			if !outdated(moved)(snapshot.layout.tables[1].runs[0].Run) {
				t.Fatal("the merged run would not be rewritten when its label moves")
			}
		})
	}
}
