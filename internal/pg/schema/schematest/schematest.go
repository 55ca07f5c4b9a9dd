// Package schematest has a schema and values for the fuzz tests of whatever decodes Postgres's rows.
package schematest

import (
	"testing"

	"github.com/levada-sync/levada/internal/pg"
	"github.com/levada-sync/levada/internal/pg/cell"
	"github.com/levada-sync/levada/internal/pg/schema"
	"github.com/levada-sync/levada/internal/row"
)

func FuzzSchema() (*row.Schema, *schema.State) {
	base := func(name string) cell.Shape { return cell.Shape{Name: name, Base: true} }
	describe := func(name string, oid uint32, columns []string, types ...cell.Shape) schema.Note {
		shape := schema.TableShape{OID: oid, Kind: "r", Published: 1, Key: columns[:1]}
		shape.Leaves = []schema.LeafShape{{OID: oid, Logged: true, Full: true}}
		for i, t := range types {
			shape.Columns = append(shape.Columns, schema.ColumnShape{Name: columns[i], Number: i + 1, Type: t})
		}
		n := schema.Note{Wanted: &pg.WantedTable{Table: pg.Table{Name: name}}, Shape: shape}
		n.Admitted = map[string]string{}
		for _, c := range n.Shape.Columns {
			n.Admitted[c.Name] = c.Name
		}
		return n
	}
	s := schema.FirstState([]schema.Note{
		describe("levada.ledger", 2, []string{"client", "last", "rejected"}, base("text"), base("int8"), base("jsonb")),
		describe("t", 1, []string{"a", "b", "c", "d", "e"}, base("int2"), base("numeric"), base("float4"), base("jsonb"),
			cell.Shape{Elem: &cell.Shape{Enum: true, Labels: []string{"a"}}}),
	})
	return s.Schema, s
}

// FuzzValues are values of the columns of FuzzSchema, each after its length.
var FuzzValues = []string{
	"\x00\x00\x00\x02\x00\x07",
	"\x00\x00\x00\x0a\x00\x01\x00\x00\x00\x00\x00\x02\x00\x07",
	"\x00\x00\x00\x04\x3f\xc0\x00\x00",
	"\x00\x00\x00\x02\x011",
	"\x00\x00\x00\x19\x00\x00\x00\x01\x00\x00\x00\x00\x00\x00\x00\x00\x00\x00\x00\x01\x00\x00\x00\x01\x00\x00\x00\x01a",
}

func WellFormed(t *testing.T, r row.Row, cells int) {
	if n, ok := r.Count(); r != nil && (!ok || n != cells) {
		t.Fatalf("made the malformed row %q", r)
	}
}
