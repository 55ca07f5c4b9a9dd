package replica

import (
	"cmp"
	"encoding/json"
	"fmt"
	"math"
	"os"
	"strings"
	"testing"

	"github.com/levada-sync/levada/internal/row"
	"github.com/levada-sync/levada/protocol"
)

// confirm makes the pending writes part of the confirmed rows, as a patch does for which the node has no aggregate to send.
func (b board) confirm() { b.undo, b.confirmed = nil, nil }

func TestAParentThatAPendingWriteBringsInIsCountedFromTheHeldRows(t *testing.T) {
	b := newBoard(t, 0)
	for id := 1; id <= 3; id++ {
		b.write(protocol.Op{Insert: "post"}, id, 0, 0)
		b.write(protocol.Op{Insert: "comment"}, id, id, 7)
	}
	b.confirm()
	// The node has found person 7, whom the device lacks, and so has sent nothing for the first two posts.
	q, err := b.Compile([]byte(`{"from": "post", "limit": 2, "related": {"orphans": {"from": "comment", "on": {"post": "id"},
		"where": {"not": {"exists": {"from": "person", "on": {"id": "by"}}}}, "aggregate": ["count"]}}}`), nil, nil)
	if err != nil {
		t.Fatal(err)
	}
	q.Complete = true
	var answer []Row
	expect := func(want string) {
		t.Helper()
		answer = b.Answer(q, answer)
		b.Forget()
		var got []any
		for _, post := range answer {
			got = append(got, post.Get("id"), post.Related("orphans")[0].Get("count"))
		}
		if fmt.Sprint(got) != want {
			t.Errorf("the posts and their counts are %v, want %s", got, want)
		}
	}
	expect("[1 0 2 0]")
	b.write(protocol.Op{Delete: "post"}, 1, 0, 0)
	expect("[2 0 3 1]")
	b.confirm()
	expect("[2 0 3 0]")
}

func TestTheAverageOfIntegersIsRoundedOnce(t *testing.T) {
	r, err := New([]byte(`{"tables": [{"id": 1, "name": "t", "key": [0], "columns": [{"name": "n", "type": {"kind": "int", "name": "int4"}}]}]}`))
	if err != nil {
		t.Fatal(err)
	}
	q, err := r.Compile([]byte(`{"from": "t", "aggregate": ["avg", "n"]}`), nil, nil)
	if err != nil {
		t.Fatal(err)
	}
	for rows := int64(5_000_001); rows < 5_000_020; rows++ { // which add up to more than a float holds
		all := total{rows: rows, values: rows}
		all.sum.Add(row.Int, row.AppendInt(nil, math.MaxInt32*rows), 1)
		if got := value(&row.Type{Kind: row.Float, Name: "float8"}, all.result(q.root)); got != float64(math.MaxInt32) {
			t.Errorf("the average of %d rows is %v", rows, got)
		}
	}
}

func TestAPendingWriteMovesACountOnlyIfItsRowIsKnownToBeCounted(t *testing.T) {
	const comments = `{"from": "comment", "on": {"post": "id"}}`
	const quiet = `"from": "post", "where": {"not": {"exists": ` + comments + `}}`
	for list, want := range map[string]string{
		`{"from": "post"}`:    "[]", // post 1 may have a comment that the device lacks
		`{"from": "comment"}`: `[{"by":7,"count":1}]`,
		`{"from": "post", "related": {"comments": ` + comments + `}}`: `[{"by":7,"count":1}]`,
		`{` + quiet + `}`: `[{"by":7,"count":1}]`,
	} {
		b := newBoard(t, 0)
		b.write(protocol.Op{Insert: "post"}, 1, 0, 0)
		b.confirm()
		open, err := b.Compile([]byte(list), nil, nil)
		q, other := b.Compile([]byte(`{`+quiet+`, "aggregate": ["count"], "group": ["by"]}`), nil, nil)
		if err != nil || other != nil {
			t.Fatal(err, other)
		}
		q.Complete, b.CompleteQueries = true, func() []*Query { return []*Query{open} }
		b.write(protocol.Op{Update: "post"}, 1, 0, 7)
		if got, _ := json.Marshal(append([]Row{}, b.Answer(q, nil)...)); string(got) != want {
			t.Errorf("beside %s it shows %s, want %s", list, got, want)
		}
	}
}

// packages/client/test/lost-best.test.ts describes the cases, and runs them too.
func TestAnAggregateIsInDoubtIfAPendingWriteTakesItsBestValue(t *testing.T) {
	var cases []struct {
		Name, Aggregate, Before, Status string
		Prices                          []json.RawMessage
		Held                            int
		Price, Shown                    json.RawMessage
	}
	text, err := os.ReadFile("../../testdata/lost-best.json")
	if err = cmp.Or(err, json.Unmarshal(text, &cases)); err != nil {
		t.Fatal(err)
	}
	for _, c := range cases {
		r, err := New([]byte(`{"tables": [{"id": 1, "name": "bid", "key": [0], "columns": [{"name": "id", "type": {"kind": "int", "name": "int4"}},
			{"name": "price", "nullable": true, "type": {"kind": "numeric", "name": "numeric"}}]}]}`))
		if err != nil {
			t.Fatal(err)
		}
		apply := func(op protocol.Op) { err = cmp.Or(err, r.Try(nil, func(tx *Tx) error { return tx.Apply(op) })) }
		q, _ := r.Compile(fmt.Appendf(nil, `{"from": "bid", "aggregate": [%q, "price"]}`, c.Aggregate), nil, nil)
		var values int64
		for i, price := range c.Prices {
			if i < c.Held {
				apply(protocol.Op{Insert: "bid", Row: Values{"id": fmt.Append(nil, i+1), "price": price}})
			}
			if string(price) != "null" {
				values++
			}
		}
		sent := row.Row(nil).Append(row.Cell(q.root.AppendOf(nil, q.root.Aggregate.Name(), nil))).Append(row.Cell{}).
			Append(row.AppendInt(nil, int64(len(c.Prices)))).Append(row.AppendInt(nil, values)).Append(row.Cell(c.Before))
		r.set(row.AggregateTable, string(row.Aggregates.AppendKey(nil, sent)), sent)
		r.undo, r.confirmed, q.Complete = nil, nil, true
		if c.Price == nil {
			apply(protocol.Op{Delete: "bid", Row: Values{"id": []byte("1")}})
		} else {
			apply(protocol.Op{Update: "bid", Row: Values{"id": []byte("1"), "price": c.Price}})
		}
		shown, _ := json.Marshal(r.Answer(q, nil)[0].Get(c.Aggregate))
		if strings.Trim(string(shown), `"`) != strings.Trim(string(c.Shown), `"`) || r.InDoubt(q, nil) != (c.Status == "partial") || err != nil {
			t.Errorf("%s: it shows %s, in doubt: %v, with the error %v", c.Name, shown, r.InDoubt(q, nil), err)
		}
	}
}
