package capture

import (
	"encoding/json"
	"slices"
	"testing"

	"github.com/levada-sync/levada/lab/check/pgdata"
	"github.com/levada-sync/levada/protocol"
)

func TestOnlyANameThatPassedOnSinceItsBasisHoldsAWrite(t *testing.T) {
	with := func(columns ...*pgdata.Column) pgdata.Catalog {
		return pgdata.Catalog{{Name: SettingsName, Columns: []*pgdata.Column{{Name: "note"}}}, {Name: "job", Columns: columns}}
	}
	note := func(admitted string) []Change {
		return []Change{{Key: []string{"job"}, Values: []string{`{"admitted": ` + admitted + `}`}}}
	}
	both := note(`{"hours": "hours", "title": "title"}`)
	title := &pgdata.Column{Name: "title", Number: 2}
	first := with(&pgdata.Column{Name: "hours", Number: 1}, title)
	n := newNames(first)
	var all Reuses
	for _, tx := range []*Transaction{
		{End: 10, Migration: &Migration{Catalog: with(&pgdata.Column{Name: "heading", Number: 2})}, Changes: note(`{}`)},
		{End: 20, Migration: &Migration{Catalog: with(title, &pgdata.Column{Name: "hours", Number: 3})}, Changes: note(`{"title": "title"}`)},
		{End: 30, Changes: slices.Concat(both, both)}, {End: 35}, {End: 40, Changes: both}, {End: 50, Changes: both},
	} {
		all = append(all, n.take(tx, first)...)
	}
	for _, c := range []struct {
		table, column, basis string
		settled              uint64
		held                 bool
	}{
		{"job", "hours", "a:5", 45, true}, {"job", "hours", "a:39", 45, true}, {"job", "hours", "a:40", 60, false},
		{"job", "hours", "a:5", 15, false}, {"job", "title", "a:5", 60, false}, {"other", "hours", "a:5", 60, false},
	} {
		op := protocol.Op{Update: c.table, Row: map[string]json.RawMessage{c.column: json.RawMessage("null")}}
		if all.Hold(&protocol.Write{Ops: []protocol.Op{op}, Basis: c.basis}, c.settled) != c.held {
			t.Errorf("%+v, after %v", c, all)
		}
	}
}
