package row

import (
	"bytes"
	"math"
	"strings"
	"unicode/utf8"

	"github.com/levada-sync/levada/internal/row/decimal"
)

// Fit is what a column does to a value that is written to it, or to each element. The zero Fit does nothing.
type Fit struct {
	Scale  *int `json:"scale,omitempty"`  // Postgres rounds a number, or a time's seconds, to so many decimals
	Length int  `json:"length,omitempty"` // it cuts the blanks off a text that has more characters
}

// Fitted returns what Postgres stores of a value that is written to the column.
func (c *Column) Fitted(value Cell) Cell { return c.apply(&c.Type, value) }

func (f Fit) apply(t *Type, value Cell) Cell {
	switch {
	case value == nil || f == Fit{}:
		return value
	case t.Kind == Array:
		dims, elements := value.Array()
		var fitted Row
		for element := range elements.All() {
			fitted = fitted.Append(f.apply(t.Elem, element))
		}
		return AppendArray(nil, dims, fitted)
	case f.Scale == nil:
		if excess := utf8.RuneCount(value) - f.Length; excess > 0 {
			return bytes.TrimSuffix(value, bytes.Repeat([]byte(" "), excess))
		}
		return value
	case t.Kind == Numeric:
		return roundNumber(decimal.Parse(value), *f.Scale).Append(nil)
	}
	micros, step := value.Int(), int64(math.Pow10(6-*f.Scale))
	if micros == math.MaxInt64 || micros == math.MinInt64 {
		return value
	} else if micros < 0 { // a half goes away from the year 2000
		return AppendInt(nil, (micros-step/2)/step*step)
	}
	return AppendInt(nil, (micros+step/2)/step*step)
}

func roundNumber(n decimal.Number, scale int) decimal.Number {
	if scale >= 0 {
		return n.Round(scale)
	}
	zeros := strings.Repeat("0", -scale-1)
	return n.Mul(decimal.Parse([]byte("0." + zeros + "1"))).Round(0).Mul(decimal.Parse([]byte("10" + zeros)))
}
