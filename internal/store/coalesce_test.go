package store

import (
	"bytes"
	"testing"

	"github.com/levada-sync/levada/internal/row"
)

func TestATickEndsOnceItHasChangedManyBytesOfRows(t *testing.T) {
	const rows, rowBytes = 80, 1 << 20
	schema := row.NewSchema([]*row.Table{row.Ledger(), {Name: "file", Key: []int{0}, Columns: []row.Column{
		{Name: "id", Type: row.Type{Kind: row.Int}}, {Name: "n", Type: row.Type{Kind: row.Int}},
		{Name: "body", Type: row.Type{Kind: row.Bytes}},
	}}})
	file := func(id, n int64, body []byte) row.Row {
		return row.Row{}.Append(row.AppendInt(nil, id)).Append(row.AppendInt(nil, n)).Append(body)
	}
	s, err := open(t.TempDir(), defaultTuning)
	must(t, err)
	defer s.Close()
	loader, err := s.Load(Origin{Database: "db", Epoch: row.Epoch{ID: "epoch", Schema: schema}}, 1)
	must(t, err)
	sink := loader.Sink()
	var updates []row.Op
	var deletes []row.Transaction // one row each, so that a tick also ends between two commits
	for id := range int64(rows) {
		must(t, sink.Add(schema.Tables[1], file(id, 0, bytes.Repeat([]byte{'x'}, rowBytes))))
		updates = append(updates, row.Op{Kind: row.Update, Table: 1, Row: file(id, 1, nil), Kept: []int{2}})
		deletes = append(deletes, row.Transaction{Version: uint64(3 + id), Ops: []row.Op{
			{Kind: row.Delete, Table: 1, Key: row.Row{}.Append(row.AppendInt(nil, id))},
		}})
	}
	must(t, sink.Close())
	must(t, loader.Commit(t.Context()))

	for _, rest := range [][]row.Transaction{{{Version: 2, Ops: updates}}, deletes} {
		changed, last := 0, rest[len(rest)-1].Version
		for len(rest) > 0 {
			tick, err := s.Apply(rest)
			must(t, err)
			tick.Snapshot.Release()
			changed, rest = changed+len(tick.Changes), tick.Rest
			if len(tick.Changes) > 40 {
				t.Fatalf("one tick changed %d MiB", len(tick.Changes))
			}
			if inside := last == 2 && len(rest) > 0; tick.More != inside || (s.Version() == last) != (len(rest) == 0) {
				t.Fatalf("with %d transactions left, More is %v and the version is %d", len(rest), tick.More, s.Version())
			}
		}
		if changed != rows {
			t.Fatalf("%d rows changed", changed)
		}
	}
}
