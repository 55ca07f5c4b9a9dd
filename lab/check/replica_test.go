package check

import (
	"encoding/json"
	"fmt"
	"testing"

	"github.com/levada-sync/levada/lab/check/pgdata"
	"github.com/levada-sync/levada/lab/check/replica"
	"github.com/levada-sync/levada/protocol"
)

func TestAPendingWriteFindsItsRowByTheValueOfANumericKey(t *testing.T) {
	priced := func(id uint32, name string) *replica.Table {
		return &replica.Table{Table: &pgdata.Table{Name: name}, ID: id, KeyCells: []int{0, 1}, Sent: []*pgdata.Column{
			{Name: "price", Type: &pgdata.Type{Kind: "numeric"}},
			{Name: "shop", Type: &pgdata.Type{Kind: "text"}},
			{Name: "note", Type: &pgdata.Type{Kind: "text"}},
		}}
	}
	tables := replica.Schema{1: priced(1, "a"), 2: priced(2, "b")}
	const setUp = `{"insert": "a", "row": {"price": "14.50", "shop": "x", "note": "other table"}},
		{"insert": "b", "row": {"price": "14.50", "shop": "w", "note": "other shop"}},
		{"insert": "b", "row": {"price": "14.50", "shop": "x", "note": "old"}}`
	for op, want := range map[string]string{
		`"update": "b", "row": {"price": 14.5, "shop": "x", "note": "new"}`:   "[other table other shop new]",
		`"upsert": "b", "row": {"price": 14.500, "shop": "x", "note": "new"}`: "[other table other shop new]",
		`"delete": "b", "row": {"price": 14.5, "shop": "x"}`:                  "[other table other shop]",
		`"update": "b", "row": {"price": 14.51, "shop": "x", "note": "new"}`:  "[other table other shop old]",
		`"delete": "b", "row": {"price": 14.5, "shop": "y"}`:                  "[other table other shop old]",
		`"delete": "b", "row": {"shop": "x"}`:                                 "[other table other shop old]",
	} {
		var ops []protocol.Op
		if err := json.Unmarshal([]byte("["+setUp+", {"+op+"}]"), &ops); err != nil {
			t.Fatal(err)
		}
		rows := replica.NewRowSet()
		err := tables.Run(ops, rows, nil)
		var notes []string
		for _, held := range rows.Values() {
			notes = append(notes, string(held.Cells()[2]))
		}
		if got := fmt.Sprint(notes); err != nil || got != want {
			t.Errorf("after %s the rows are %s, not %s: %v", op, got, want, err)
		}
	}
}

func TestAPendingWriteIsShownWithoutWhatTheReplicaLacks(t *testing.T) {
	s := &state{rows: replica.NewRowSet(), schema: replica.Schema{1: {
		Table: &pgdata.Table{Name: "a"}, ID: 1, KeyCells: []int{0},
		Sent: []*pgdata.Column{{Name: "id", Type: &pgdata.Type{Kind: "text"}}, {Name: "n", Type: &pgdata.Type{Kind: "int"}}},
	}}}
	for second, want := range map[string]int{
		`"insert": "a", "row": {"id": "y"}`:              2,
		`"insert": "a", "row": {"id": "y", "hidden": 1}`: 2,
		`"delete": "a", "row": {"renamed": "x"}`:         1,
		`"insert": "new", "row": {"id": "y"}`:            1,
		`"insert": "a", "row": {"id": "y", "n": "no"}`:   0,
	} {
		w := new(write)
		ops := `[{"insert": "a", "row": {"id": "x"}}, {` + second + `}]`
		if err := json.Unmarshal([]byte(ops), &w.ops); err != nil {
			t.Fatal(err)
		}
		if got := s.withWrites([]*write{w}, nil).Len(); got != want {
			t.Errorf("%s shows %d rows, not %d", ops, got, want)
		}
	}
}

func TestAClientMayAddToTheAppsSeenButDropNothing(t *testing.T) {
	type labels = map[string]string
	update := func(seen labels) []protocol.Op { return []protocol.Op{{Update: "a", Seen: seen}} }
	made := &write{ops: update(labels{"doc": "text"})}
	for _, c := range []struct {
		sent labels
		same bool
	}{
		{labels{"doc": "text", "other": "text"}, true},
		{labels{"doc": "varchar"}, true},
		{labels{"doc": "jsonb"}, false},
		{labels{"other": "text"}, false},
		{nil, false},
	} {
		if got := made.is(&protocol.Write{Ops: update(c.sent)}); got != c.same {
			t.Errorf("that %v was sent passes: %v", c.sent, got)
		}
	}
}

func TestAClientMayAddAKeepButNotChangeOne(t *testing.T) {
	update := func(keep ...string) []protocol.Op {
		return []protocol.Op{{Update: "a", Row: map[string]json.RawMessage{"id": []byte("1"), "doc": []byte("null")}, Keep: keep}}
	}
	for _, c := range []struct {
		made, sent []protocol.Op
		same       bool
	}{
		{update(), update("doc"), true},
		{update("doc"), update("doc"), true},
		{update("doc"), update(), false},
		{update(), update("other"), false},
	} {
		if got := (&write{ops: c.made}).is(&protocol.Write{Ops: c.sent}); got != c.same {
			t.Errorf("that %v was sent for %v passes: %v", c.sent[0].Keep, c.made[0].Keep, got)
		}
	}
}
