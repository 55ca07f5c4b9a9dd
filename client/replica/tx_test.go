package replica

import (
	"fmt"
	"testing"

	"github.com/levada-sync/levada/protocol"
)

func keyedBy(t *testing.T, keyType string) *Replica {
	r, err := New(fmt.Appendf(nil, `{"tables": [{"id": 1, "name": "t", "key": [0], "columns": [
		{"name": "id", "type": {%s}}]}]}`, keyType))
	if err != nil {
		t.Fatal(err)
	}
	return r
}

func try(r *Replica, op protocol.Op, id string) error {
	op.Row = Values{"id": []byte(id)}
	return r.Try(nil, func(tx *Tx) error { return tx.Apply(op) })
}

func TestAWriteDoesNotIndexItsTableAnew(t *testing.T) {
	for keyType, id := range map[string]string{
		`"kind": "uuid"`:    `"00000000-0000-4000-8000-%012d"`,
		`"kind": "text"`:    `"%d"`,
		`"kind": "numeric"`: `"%d.0"`,
	} {
		r, rows := keyedBy(t, keyType), 0
		insert := func() {
			rows++
			if err := try(r, protocol.Op{Insert: "t"}, fmt.Sprintf(id, rows)); err != nil {
				t.Fatal(err)
			}
		}
		for range 1000 {
			insert()
		}
		if n := testing.AllocsPerRun(100, insert); n > 200 {
			t.Errorf("%s: an insert beside 1,000 rows made %v allocations", keyType, n)
		}
	}
}

func TestAKeyIsFoundInAnySpellingAfterEachChange(t *testing.T) {
	r := keyedBy(t, `"kind": "numeric"`)
	expect := func(op protocol.Op, id string, fails bool, rows int) {
		t.Helper()
		if err := try(r, op, id); (err != nil) != fails || r.Len() != rows {
			t.Fatalf("%+v of %s gave %v, and left %d rows", op, id, err, r.Len())
		}
	}
	insert, remove := protocol.Op{Insert: "t"}, protocol.Op{Delete: "t"}
	expect(insert, `"1.0"`, false, 1)
	expect(insert, `"1.00"`, true, 1)
	expect(remove, `"1"`, false, 0)
	expect(insert, `"1.00"`, false, 1)
	r.Rewind()
	expect(insert, `"1"`, false, 1)

	two := []byte("\x042.0")
	if _, err := r.Apply(&protocol.Patch{Puts: protocol.Items{}.Append(1, two), Digest: protocol.Hash(1, two)}); err != nil {
		t.Fatal(err)
	}
	expect(insert, `"2"`, true, 1)
	expect(remove, `"2.00"`, false, 0)
	r.Rewind()
	expect(insert, `"2"`, true, 1)
}
