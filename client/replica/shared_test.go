package replica

import (
	"encoding/json"
	"fmt"
	"runtime"
	"strings"
	"testing"

	"github.com/levada-sync/levada/protocol"
)

func allocatedBy(work func()) int {
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	work()
	runtime.ReadMemStats(&after)
	return int(after.TotalAlloc - before.TotalAlloc)
}

// crowdedBoard has so many rows in each table, and a query in which each row joins all those of the next.
func crowdedBoard(t *testing.T, rows int) board {
	b := newBoard(t, 0)
	for i := range rows {
		for _, table := range []string{"post", "comment", "person"} {
			b.write(protocol.Op{Insert: table}, i, 1, 1)
		}
	}
	b.query = compileText(t, b.Replica, `{"from": "post", "related": {"comments": {"from": "comment", "on": {"by": "by"},
		"related": {"people": {"from": "person", "on": {"by": "by"}}}}}}`)
	return b
}

func compileText(t *testing.T, r *Replica, text string) *Query {
	q, err := r.Compile([]byte(text), nil, nil)
	if err != nil {
		t.Fatal(err)
	}
	return q
}

// distinctRows counts the Rows that an answer keeps in memory.
func distinctRows(rows []Row, seen map[*Row]bool) (n int) {
	if len(rows) == 0 || seen[&rows[0]] {
		return 0
	}
	seen[&rows[0]] = true
	for _, r := range rows {
		for _, list := range r.related {
			n += distinctRows(list, seen)
		}
	}
	return n + len(rows)
}

func TestAnAnswerCostsTheSumOfItsLevelsAndNotTheirProduct(t *testing.T) {
	const rows = 100
	b := crowdedBoard(t, rows)
	first, second := b.Answer(b.query, nil), b.Answer(b.query, nil)
	if n := distinctRows(first, map[*Row]bool{}); n != 3*rows ||
		len(first[7].Related("comments")[9].Related("people")) != rows {
		t.Errorf("the answer has %d rows in memory", n)
	}
	if c := new(comparison); !c.equal(first, second) || c.steps > 3*rows {
		t.Errorf("comparing two equal answers took %d steps", c.steps)
	}
	b.write(protocol.Op{Update: "person"}, rows-1, 2, 1)
	if changed := b.Answer(b.query, nil); Equal(first, changed) || len(Stretches(first, changed)) != rows {
		t.Error("a change in a shared list did not change each of its parents")
	}
}

func TestParentsShareAListHoweverTheySpellTheirValue(t *testing.T) {
	const rows = 50
	const columns = `"key": [0], "columns": [{"name": "id", "type": {"kind": "int", "name": "int8"}},
		{"name": "tag", "type": {"kind": "numeric", "name": "numeric"}}]`
	r, err := New(fmt.Appendf(nil, `{"tables": [{"id": 1, "name": "post", %s}, {"id": 2, "name": "comment", %[1]s}]}`, columns))
	for i := 0; i < 2*rows && err == nil; i++ {
		values := Values{"id": fmt.Append(nil, i), "tag": []byte(`"1.0` + strings.Repeat("0", i) + `"`)}
		err = r.Try(nil, func(tx *Tx) error {
			return tx.Apply(protocol.Op{Insert: []string{"post", "comment"}[i%2], Row: values})
		})
	}
	if err != nil {
		t.Fatal(err)
	}
	answer := r.Answer(compileText(t, r, `{"from": "post", "related": {"comments": {"from": "comment", "on": {"tag": "tag"}}}}`), nil)
	if n := distinctRows(answer, map[*Row]bool{}); n != 2*rows {
		t.Errorf("the answer has %d rows in memory", n)
	}
}

func TestParentsThatComeOneByOneDoNotEachKeepACopyOfAList(t *testing.T) {
	const rows, more = 100, 1000
	b := crowdedBoard(t, rows)
	told := 0
	b.Toll = func(_, rows int) { told = rows }
	answer := b.Answer(b.query, nil)
	for i := range more {
		b.Forget()
		b.write(protocol.Op{Insert: "post"}, rows+i, 1, 1)
		answer = b.Answer(b.query, answer)
		if n := distinctRows(answer, map[*Row]bool{}); n > 4*(3*rows+more) || n > told+i+1 {
			t.Fatalf("after %d further posts the answer has %d rows in memory, and the toll was told of %d", i+1, n, told)
		}
	}
}

func TestWhatCannotBeSharedIsPaidForWhileItIsMade(t *testing.T) {
	const rows = 200
	b := crowdedBoard(t, rows)
	for name, text := range map[string]string{
		"junction": `{"from": "post", "related": {"people": {"from": "person", "on": {"by": "by"},
			"via": {"from": "comment", "on": {"id": "id"}}}}}`,
	} {
		var paid, largest, told int
		b.Toll = func(steps, rows int) { paid, largest, told = paid+steps, max(largest, steps), rows }
		answer := b.Answer(compileText(t, b.Replica, text), nil)
		if paid < rows*rows || largest > 2*stepsPerToll || told != distinctRows(answer, map[*Row]bool{}) {
			t.Errorf("%s: %d steps were paid, up to %d at once, and %d rows", name, paid, largest, told)
		}
	}
}

func TestRowsThatAreOrderedByOneLongValueDoNotEachCopyIt(t *testing.T) {
	const jobs, nameBytes = 500, 1 << 20
	r, err := New([]byte(`{"tables": [
		{"id": 1, "name": "job", "key": [0], "columns": [{"name": "id", "type": {"kind": "int", "name": "int8"}},
			{"name": "of", "type": {"kind": "int", "name": "int8"}}]},
		{"id": 2, "name": "customer", "key": [0], "columns": [{"name": "id", "type": {"kind": "int", "name": "int8"}},
			{"name": "name", "type": {"kind": "text", "name": "text"}}]}]}`))
	if err != nil {
		t.Fatal(err)
	}
	insert := func(table string, id int, column string, value any) {
		text, _ := json.Marshal(value)
		op := protocol.Op{Insert: table, Row: Values{"id": fmt.Append(nil, id), column: text}}
		if err := r.Try(nil, func(tx *Tx) error { return tx.Apply(op) }); err != nil {
			t.Fatal(err)
		}
	}
	for id, last := range "baa" {
		insert("customer", id, "name", strings.Repeat("x", nameBytes)+string(last))
	}
	for id := range jobs {
		insert("job", id, "of", id%3)
	}
	r.undo = nil // as if all were confirmed
	q := compileText(t, r, `{"from": "job", "related": {"for": {"from": "customer", "on": {"id": "of"}}},
		"order": [["for.name", "asc"]]}`)
	var answer []Row
	if bytes := allocatedBy(func() { answer = r.Answer(q, nil) }); bytes > 200*nameBytes {
		t.Errorf("the answer took %d MiB", bytes>>20)
	}
	got := fmt.Sprint(answer[0].Get("id"), answer[1].Get("id"), answer[2].Get("id"), answer[jobs-1].Get("id"))
	if got != "1 2 4 498" {
		t.Errorf("the jobs at the start and the end are %s", got)
	}
}
