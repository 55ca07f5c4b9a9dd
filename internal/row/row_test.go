package row

import (
	"bytes"
	"cmp"
	"strings"
	"testing"
)

var text = Type{Kind: Text, Name: "text"}

// Each list is in ascending order; literals joined by ~ are equal, and the first is how the value is printed.
var ascending = []struct {
	Type
	literals string
}{
	{Type{Kind: Bool, Name: "bool"}, `false true`},
	{Type{Kind: Int, Name: "int8"}, `-9223372036854775808 -129 -128 -1 0~"0"~0.0 127 128 1000~1e3 9007199254740993~"9007199254740993"`},
	{Type{Kind: Float, Name: "float8"}, `"-Infinity" -1.5 -1e-300 0~-0 0.1 1e+300 "Infinity" "NaN"`},
	{Type{Kind: Float, Name: "float4"}, `0.1~0.10000000149011612 0.2`},
	{Type{Kind: Numeric, Name: "numeric"}, `"-Infinity" "-100" "-99.9" "-0.01" "0"~-0.00 "0.001"~1e-3 "0.1" "1"~1.00 "1.05" "10"~1e1 "Infinity" "NaN"`},
	{text, `"" "A" "a" "ab" "é" "～" "😀"`},
	{Type{Kind: UUID, Name: "uuid"}, `"00000000-0000-0000-0000-0000000000ff"~"000000000000000000000000000000FF" "ff000000-0000-0000-0000-000000000000"`},
	{Type{Kind: Enum, Name: "size", Labels: []string{"small", "medium", "large"}}, `"small" "medium" "large"`},
	{Type{Kind: Date, Name: "date"}, `"-infinity" "-000043-03-15" "1999-12-31" "2000-01-01" "+012345-01-01" "infinity"`},
	{Type{Kind: Time, Name: "time"}, `"00:00:00" "13:45:00.5" "24:00:00"`},
	{Type{Kind: Timestamp, Name: "timestamptz"}, `"1969-12-31T23:59:59.999999Z" "2026-01-01T00:00:00Z"~"2025-12-31T20:30:00-03:30" "infinity"`},
	{Type{Kind: Bytes, Name: "bytea"}, `"\\x" "\\x00" "\\x0000" "\\x0001" "\\x01" "\\xff"`},
}

func TestCellsCompareAndSortAsPostgresDoes(t *testing.T) {
	for _, c := range ascending {
		var cells []Cell
		var ranks []int
		for rank, equals := range strings.Fields(c.literals + " null") {
			for i, literal := range strings.Split(equals, "~") {
				cell, err := c.ParseJSON([]byte(literal))
				if printed := c.AppendJSON(nil, cell); err != nil || i == 0 && string(printed) != literal {
					t.Fatalf("%s %s is printed as %s, %v", c.Name, literal, printed, err)
				}
				cells, ranks = append(cells, cell), append(ranks, rank)
			}
		}
		for i, a := range cells {
			for j, b := range cells {
				want := cmp.Compare(ranks[i], ranks[j])
				up := bytes.Compare(c.AppendSortKey(nil, a, false), c.AppendSortKey(nil, b, false))
				down := bytes.Compare(c.AppendSortKey(nil, a, true), c.AppendSortKey(nil, b, true))
				if c.Compare(a, b) != want || up != want || down != -want || c.Equal(a, b) != (want == 0) {
					t.Errorf("%s: %s against %s should be %d", c.Name, c.AppendJSON(nil, a), c.AppendJSON(nil, b), want)
				}
			}
		}
	}
}

func TestALiteralIsExactOrRefused(t *testing.T) {
	for kind, literals := range map[Kind]string{
		Int: `1.5 9223372036854775808 "x" true [1]`, Float: `1e999 "0x10" "inf"`, Numeric: `1e1000 "." ""`,
		Text: `1 "\u0000"`, Date: `"2026-02-30" "2026-01-01T00:00:01Z" "2026-01-01T00:00:00+01:00"`, Timestamp: `"2026-01-01T25:00:00Z" 17`,
		Array: `"a" [["a"],["b","c"]] [1]`,
	} {
		for literal := range strings.FieldsSeq(literals) {
			if c, err := (&Type{Kind: kind, Elem: &text}).ParseJSON([]byte(literal)); err == nil {
				t.Errorf("%s was taken as the %s %q", literal, kind, c)
			}
		}
	}
}

func FuzzLiteral(f *testing.F) {
	types := []Type{{Kind: Array, Elem: &text}}
	f.Add(uint8(0), `[["a",null],["\"","{"]]`)
	for _, c := range ascending {
		f.Add(uint8(len(types)), strings.Fields(c.literals)[1])
		types = append(types, c.Type)
	}
	f.Fuzz(func(t *testing.T, i uint8, literal string) {
		typ := &types[int(i)%len(types)]
		cell, err := typ.ParseJSON([]byte(literal))
		if err != nil || cell == nil {
			return
		}
		printed := typ.AppendJSON(nil, cell)
		if again, err := typ.ParseJSON(printed); err != nil || !bytes.Equal(again, cell) {
			t.Fatalf("%s %s was printed as %s, %v", typ.Name, literal, printed, err)
		}
		if r := (Row{}).Append(nil).Append(cell); !bytes.Equal(r.Cell(1), cell) {
			t.Fatalf("%s does not survive a row", printed)
		}
	})
}
