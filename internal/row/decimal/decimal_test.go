package decimal

import (
	"math"
	"testing"
)

// lab/oracle compares the arithmetic with Postgres's. This has the edges at which small digits must give way to large ones.
func TestSmallDigitsGiveWhatLargeOnesDo(t *testing.T) {
	var numbers []Number
	for _, scale := range []int{0, 1, 15, 16} {
		numbers = append(numbers, Number{small: math.MinInt64, scale: scale}, Number{small: math.MaxInt64, scale: scale})
		for width := range 63 {
			numbers = append(numbers, Number{small: 1<<width - 1, scale: scale}, Number{small: -1 << width, scale: scale})
		}
	}
	for _, n := range numbers {
		for _, m := range numbers {
			for i, f := range []func(Number, Number) Number{Number.Add, Number.Sub, Number.Mul} {
				if got, want := f(n, m).Append(nil), f(Scaled(n.Digits()), Scaled(m.Digits())).Append(nil); string(got) != string(want) {
					t.Fatalf("function %d of %s and %s gives %s, want %s", i, n.Append(nil), m.Append(nil), got, want)
				}
			}
		}
	}
}
