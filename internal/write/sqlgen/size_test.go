package sqlgen

import (
	"testing"

	"github.com/levada-sync/levada/internal/row"
)

func TestEveryWayToSpellAnExponentIsCounted(t *testing.T) {
	for text, want := range map[string]int{
		`[1e9000,2E+9000)`:     18000,
		`(1.e-9000,.5e9000)`:   18000,
		`("{1\e9000,1e""90}")`: 9090,
		`[1_0e9_000,)`:         9000,
		"[1e 9000,1e\v+9000]":  18000,
		`$[1e9000+1e9000-1]`:   18000,

		`(550e8400-1e99-41d4-a716-44665e440000,12e45678ab,true)`: 0,
	} {
		if got := growthInText([]byte(text)); got != want {
			t.Errorf("%q grows by %d digits, want %d", text, got, want)
		}
	}
}

func TestThePaddingOfAnArrayIsCountedBeforePostgresMakesIt(t *testing.T) {
	wide := &row.Type{Kind: row.Array, Elem: &row.Type{Kind: row.Text, Name: "bpchar"}, ElemWidth: 10_000_000}
	for sent, fits := range map[string]bool{`["a\"\"", null, null]`: true, `["", ""]`: false, `[[""], [""]]`: false} {
		var size expansion
		if size.add(wide, []byte(sent), nil); (size.check(0) == nil) != fits {
			t.Errorf("%s: got %v", sent, size.check(0))
		}
	}
}
