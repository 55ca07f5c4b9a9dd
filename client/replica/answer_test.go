package replica

import (
	"fmt"
	"math/rand/v2"
	"runtime"
	"slices"
	"testing"

	"github.com/levada-sync/levada/protocol"
)

// board is a replica of posts, comments and people, each a table of three integers, and a list that joins them all.
type board struct {
	*Replica
	t     testing.TB
	query *Query
}

func newBoard(t testing.TB, limit int) board {
	const columns = `"key": [0], "columns": [{"name": "id", "type": {"kind": "int", "name": "int8"}},
		{"name": "post", "type": {"kind": "int", "name": "int8"}}, {"name": "by", "type": {"kind": "int", "name": "int8"}}]`
	r, err := New(fmt.Appendf(nil, `{"tables": [{"id": 1, "name": "post", %s}, {"id": 2, "name": "comment", %[1]s},
		{"id": 3, "name": "person", %[1]s}]}`, columns))
	if err != nil {
		t.Fatal(err)
	}
	q, err := r.Compile(fmt.Appendf(nil, `{"from": "post", "order": [["by", "desc"]], "limit": %d, "related": {
		"author": {"from": "person", "on": {"id": "by"}},
		"comments": {"from": "comment", "on": {"post": "id"}, "order": [["by", "asc"]], "limit": 2,
			"related": {"author": {"from": "person", "on": {"id": "by"}}}},
		"vouched": {"from": "comment", "on": {"post": "id"}, "where": {"exists": {"from": "person", "on": {"id": "by"}}}}}}`,
		limit), nil, nil)
	if err != nil {
		t.Fatal(err)
	}
	return board{r, t, q}
}

func (b board) write(op protocol.Op, id, post, by int) {
	op.Row = Values{"id": fmt.Append(nil, id), "post": fmt.Append(nil, post), "by": fmt.Append(nil, by)}
	if err := b.Try(nil, func(tx *Tx) error { return tx.Apply(op) }); err != nil {
		b.t.Fatal(err)
	}
}

func TestAnAnswerThatReusesTheLastEqualsAFreshOne(t *testing.T) {
	const commented = `{"exists": {"from": "comment", "on": {"post": "id"}, "where": {"exists": {"from": "person", "on": {"id": "by"}}}}}`
	t.Run("relations", func(t *testing.T) { compareWithFreshAnswers(t, newBoard(t, 5)) })
	for name, clauses := range map[string]string{
		"no limit":   `"where": ["by", "<", 5]`,
		"one":        `"where": ["by", "!=", 3], "limit": 1`,
		"cursor":     `"after": {"post": 6}, "limit": 3`,
		"exists":     `"where": {"or": [["by", "=", 1], ` + commented + `]}, "limit": 2`,
		"not exists": `"where": {"not": ` + commented + `}, "limit": 3`,
	} {
		t.Run(name, func(t *testing.T) {
			b := newBoard(t, 0)
			var err error
			if b.query, err = b.Compile([]byte(`{"from": "post", "order": [["post", "desc"]], `+clauses+`}`), nil, nil); err != nil {
				t.Fatal(err)
			}
			compareWithFreshAnswers(t, b)
		})
	}
}

func compareWithFreshAnswers(t *testing.T, b board) {
	random := rand.New(rand.NewPCG(1, 2))
	var answer []Row
	for step := range 3000 {
		for range 1 + random.IntN(2) {
			table := []string{"post", "comment", "comment", "person"}[random.IntN(4)]
			op := protocol.Op{Upsert: table}
			if random.IntN(3) == 0 {
				op = protocol.Op{Delete: table}
			}
			b.write(op, random.IntN(10), random.IntN(10), random.IntN(10))
		}
		if random.IntN(200) == 0 {
			b.Rewind()
		}
		unindexed := *b.Replica
		unindexed.tables = slices.Clone(b.tables)
		for i := range unindexed.tables {
			unindexed.tables[i].indexes, unindexed.tables[i].sorted = nil, nil
		}
		if b.Affects(b.query) {
			answer = b.Answer(b.query, answer)
		}
		if !Equal(answer, unindexed.Answer(b.query, nil)) {
			t.Fatalf("the answers differ at step %d", step)
		}
		b.Forget()
	}
}

func TestAChangeInALongListLeavesTheOtherRowsRelationsAlone(t *testing.T) {
	const posts = 1000
	b := newBoard(t, posts)
	for i := range posts {
		b.write(protocol.Op{Insert: "post"}, i, 0, i)
		b.write(protocol.Op{Insert: "comment"}, i, i, i)
	}
	before := b.Answer(b.query, nil)
	b.Forget()
	b.write(protocol.Op{Update: "comment"}, 7, 7, 8)
	computed := 0
	for i, shown := range b.Answer(b.query, before) {
		if &shown.Related("comments")[0] != &before[i].Related("comments")[0] {
			computed++
		}
	}
	if computed != 1 {
		t.Errorf("the comments of %d posts were computed again", computed)
	}
}

func TestAWriteAllocatesNoMoreInALargerTable(t *testing.T) {
	allocated := func(posts int) uint64 {
		b := newBoard(t, 5)
		for i := range posts {
			b.write(protocol.Op{Insert: "post"}, i, 0, -i)
			b.write(protocol.Op{Insert: "comment"}, i, i, i)
		}
		answer := b.Answer(b.query, nil)
		b.undo = nil // as if all were confirmed
		var before, after runtime.MemStats
		runtime.ReadMemStats(&before)
		for i := range 20 {
			b.Forget()
			b.write(protocol.Op{Update: "post"}, 50+i, 0, 1+i)
			b.write(protocol.Op{Update: "comment"}, i, 50+i, 0)
			answer = b.Answer(b.query, answer)
		}
		runtime.ReadMemStats(&after)
		if !Equal(answer, b.Answer(b.query, nil)) {
			t.Error("the answers differ")
		}
		return after.TotalAlloc - before.TotalAlloc
	}
	if small, large := allocated(100), allocated(5000); large > 2*small {
		t.Errorf("20 writes took %d bytes among 100 rows, and %d among 5,000", small, large)
	}
}
