package upstream

import (
	"testing"

	"github.com/levada-sync/levada/internal/row"
)

func fuzzSchema() (*row.Schema, shape) {
	table, described := &row.Table{Name: "t", Key: []int{0}}, tableShape{Leaves: []leafShape{{OID: 1}}}
	for i, t := range []row.Type{
		{Kind: row.Int}, {Kind: row.Numeric}, {Kind: row.Float}, {Kind: row.JSON, Name: "jsonb"},
		{Kind: row.Array, Elem: &row.Type{Kind: row.Enum, Labels: []string{"a"}}},
	} {
		name := string(rune('a' + i))
		table.Columns = append(table.Columns, row.Column{Name: name, Type: t})
		described.Columns = append(described.Columns, columnShape{Name: name})
	}
	return row.NewSchema([]*row.Table{row.Ledger(), table}), shape{Tables: []tableShape{{}, described}}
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
	schema, shape := fuzzSchema()
	relation, tuple := "R\x00\x00\x00\x01public\x00t\x00d\x00\x05", "\x00\x05"
	for i, value := range fuzzValues {
		relation, tuple = relation+"\x01"+string(rune('a'+i))+"\x00\x00\x00\x00\x00\x00\x00\x00\x00", tuple+"b"+value
	}
	for _, change := range []string{
		"I\x00\x00\x00\x01N" + tuple, "U\x00\x00\x00\x01K" + tuple + "N\x00\x05uunnn", "D\x00\x00\x00\x01O" + tuple,
		"T\x00\x00\x00\x01\x00\x00\x00\x00\x01",
	} {
		d := newDecoder(schema, shape, &spool{}, func() error { return nil })
		for _, message := range []string{relation, change} {
			if _, err := d.decode([]byte(message)); err != nil {
				f.Fatalf("the seed %q is malformed: %v", message, err)
			}
		}
		f.Add([]byte(relation), []byte(change))
	}
	f.Fuzz(func(t *testing.T, first, second []byte) {
		s := &spool{}
		d := newDecoder(schema, shape, s, func() error { return nil })
		_, _ = d.decode(first)
		_, _ = d.decode(second)
		_ = s.drain(func(ops []row.Op, _ bool) error {
			for _, op := range ops {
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
