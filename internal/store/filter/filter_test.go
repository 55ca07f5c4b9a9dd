package filter

import (
	"strconv"
	"testing"

	"github.com/levada-sync/levada/internal/row"
)

func TestAShrunkFilterKeepsAllAndRefusesMost(t *testing.T) {
	const added = 10_000
	hash := func(i int) Hash { return Of([]byte(strconv.Itoa(i))) }
	f := New(100 * added)
	for i := range added {
		f.Add(hash(i))
	}
	f = f.Shrink()
	wrong := 0
	for i := range added {
		if !f.MayHave(hash(i)) {
			t.Fatalf("%d was lost", i)
		}
		if f.MayHave(hash(added + i)) {
			wrong++
		}
	}
	if wrong > added/50 || len(f) > added/3 {
		t.Fatalf("%d words let %d of %d through", len(f), wrong, added)
	}
}

func TestARangeIsKnownByTheWholeColumnsThatItsBoundsShare(t *testing.T) {
	text := row.Column{Type: row.Type{Kind: row.Text}}
	x := row.NewSchema([]*row.Table{{Key: []int{0, 1}, Columns: []row.Column{text, text}}}).Tables[0].Indexes[0]
	const a, b = "\x80a\x00", "\x80b\x00"
	for _, c := range []struct {
		low, high string
		want      Hash
	}{
		{a, a + "\xff", Of([]byte(a))},
		{a + a, a + b, Of([]byte(a))},
		{a + b, a + b + "\xff", Of([]byte(a + b))},
		{a, b, Any},
		{"\x80a", "\x80a\xff", Any},
	} {
		if got := OfRange(x, []byte(c.low), []byte(c.high)); got != c.want {
			t.Errorf("[%q, %q): got %x, want %x", c.low, c.high, got, c.want)
		}
	}
}
