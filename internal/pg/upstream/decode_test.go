package upstream

import (
	"encoding/binary"
	"testing"

	"github.com/levada-sync/levada/internal/row"
)

func fuzzSchema() (*row.Schema, *state) {
	base := func(name string) typeShape { return typeShape{Name: name, Base: true} }
	describe := func(name string, oid uint32, columns []string, types ...typeShape) note {
		shape := tableShape{OID: oid, Kind: "r", Published: 1, Key: columns[:1]}
		shape.Leaves = []leafShape{{OID: oid, Logged: true, Full: true}}
		for i, t := range types {
			shape.Columns = append(shape.Columns, columnShape{Name: columns[i], Number: i + 1, Type: t})
		}
		n := note{Wanted: &wantedTable{Table: Table{Name: name}}, Shape: shape}
		n.inferAdmitted()
		return n
	}
	s := firstState([]note{
		describe("levada.ledger", 2, []string{"client", "last", "rejected"}, base("text"), base("int8"), base("jsonb")),
		describe("t", 1, []string{"a", "b", "c", "d", "e"}, base("int2"), base("numeric"), base("float4"), base("jsonb"),
			typeShape{Elem: &typeShape{Enum: true, Labels: []string{"a"}}}),
	})
	return s.schema, s
}

// fuzzValues are values of the columns of fuzzSchema, each after its length.
var fuzzValues = []string{
	"\x00\x00\x00\x02\x00\x07",
	"\x00\x00\x00\x0a\x00\x01\x00\x00\x00\x00\x00\x02\x00\x07",
	"\x00\x00\x00\x04\x3f\xc0\x00\x00",
	"\x00\x00\x00\x02\x011",
	"\x00\x00\x00\x19\x00\x00\x00\x01\x00\x00\x00\x00\x00\x00\x00\x00\x00\x00\x00\x01\x00\x00\x00\x01\x00\x00\x00\x01a",
}

func wellFormed(t *testing.T, r row.Row, cells int) {
	if n, ok := r.Count(); r != nil && (!ok || n != cells) {
		t.Fatalf("made the malformed row %q", r)
	}
}

func FuzzDecoder(f *testing.F) {
	_, state := fuzzSchema()
	relation, tuple := "R\x00\x00\x00\x01public\x00t\x00d\x00\x05", "\x00\x05"
	printed := tuple
	for i, text := range []string{"7", "7.00", "1.5", "1", "[0:1]={a,NULL}"} {
		value := "t" + string(binary.BigEndian.AppendUint32(nil, uint32(len(text)))) + text
		relation, tuple = relation+"\x01"+string(rune('a'+i))+"\x00\x00\x00\x00\x00\x00\x00\x00\x00", tuple+"b"+fuzzValues[i]
		printed += value
	}
	for _, change := range []string{
		"I\x00\x00\x00\x01N" + printed,
		"I\x00\x00\x00\x01N" + tuple, "U\x00\x00\x00\x01K" + tuple + "N\x00\x05uunnn", "D\x00\x00\x00\x01O" + tuple,
		"T\x00\x00\x00\x01\x00\x00\x00\x00\x01",
	} {
		d := newDecoder("", state, &spool{}, nil)
		for _, message := range []string{relation, change} {
			if _, err := d.decode([]byte(message)); err != nil {
				f.Fatalf("the seed %q is malformed: %v", message, err)
			}
		}
		f.Add([]byte(relation), []byte(change))
	}
	f.Fuzz(func(t *testing.T, first, second []byte) {
		s := &spool{}
		d := newDecoder("", state, s, nil)
		_, _ = d.decode(first)
		_, _ = d.decode(second)
		_ = s.drain(func(ops []row.Op, _ bool) error {
			for _, op := range ops {
				if op.Kind == row.Migrate {
					return nil
				}
				wellFormed(t, op.Row, len(fuzzValues))
				wellFormed(t, op.Key, 1)
			}
			return nil
		})
	})
}

func FuzzRowWriter(f *testing.F) {
	schema, _ := fuzzSchema()
	seed := "PGCOPY\n\xff\r\n\x00" + "\x00\x00\x00\x00" + "\x00\x00\x00\x00" + "\x00\x05"
	for _, value := range fuzzValues {
		seed += value
	}
	f.Add([]byte(seed))
	f.Fuzz(func(t *testing.T, message []byte) {
		w := rowWriter{table: schema.Tables[1], sink: func(_ *row.Table, r row.Row) error {
			wellFormed(t, r, len(fuzzValues))
			return nil
		}}
		if _, err := w.Write(message); err != nil && string(message) == seed {
			t.Fatal(err)
		}
	})
}
