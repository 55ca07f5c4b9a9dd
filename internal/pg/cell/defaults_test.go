package cell

import (
	"testing"

	"github.com/levada-sync/levada/internal/row"
)

func TestADefaultThatPostgresConvertsIsNoConstant(t *testing.T) {
	instant := &row.Type{Kind: row.Timestamp, Name: "timestamptz"}
	for sql, want := range map[string]bool{
		`'2099-12-31 00:00:00+00'::timestamp with time zone`:    true,
		`'2099-12-31 00:00:00'::timestamp without time zone`:    false,
		`'2099-12-31 00:00:00'::timestamp(3) without time zone`: false,
		`'2099-12-31'::date`: false,
	} {
		if literal, ok := Constant(instant, sql); ok != want {
			t.Errorf("%s gives %q", sql, literal)
		}
	}
	if literal, ok := Constant(&row.Type{Kind: row.Float, Name: "float8"}, `'1.1'::real`); ok {
		t.Errorf("a real gives the double %s", literal)
	}
}
