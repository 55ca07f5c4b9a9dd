// Package decimal is the arithmetic of Postgres's type numeric: exact, with the same decimals, the same rounding, and NaN and the
// infinities. It has no limit on digits, so its callers bound the operands. A Number never changes, and any goroutine may use it.
package decimal

import (
	"bytes"
	"math"
	"math/big"
	"strconv"
	"strings"
)

// Number is digits / 10^scale, or else NaN or an infinity.
type Number struct {
	digits *big.Int // nil if it is not finite
	scale  int
	beyond float64 // what it is then
}

// OfInt returns an integer.
func OfInt(n int64) Number { return Number{digits: big.NewInt(n)} }

// Parse reads a number as Postgres prints it.
func Parse(text []byte) Number {
	if text[len(text)-1] > '9' {
		beyond, _ := strconv.ParseFloat(string(text), 64) // it is one of the three
		return Number{beyond: beyond}
	}
	const fitsInt64 = 18
	whole, fraction, _ := bytes.Cut(text, []byte("."))
	if len(text) > fitsInt64 {
		digits, _ := new(big.Int).SetString(string(whole)+string(fraction), 10) // they are digits
		return Number{digits: digits, scale: len(fraction)}
	}
	var n int64
	for _, c := range text {
		if c >= '0' {
			n = 10*n + int64(c-'0')
		}
	}
	if text[0] == '-' {
		n = -n
	}
	return Number{digits: big.NewInt(n), scale: len(fraction)}
}

// Append adds the number as Postgres prints it.
func (n Number) Append(dst []byte) []byte {
	switch {
	case math.IsInf(n.beyond, 1):
		return append(dst, "Infinity"...)
	case math.IsInf(n.beyond, -1):
		return append(dst, "-Infinity"...)
	case n.digits == nil:
		return append(dst, "NaN"...)
	}
	digits := make([]byte, 0, 24)
	if n.digits.IsInt64() { // which is several times as fast
		digits = strconv.AppendInt(digits, n.digits.Int64(), 10)
	} else {
		digits = n.digits.Append(digits, 10)
	}
	if digits[0] == '-' {
		dst, digits = append(dst, '-'), digits[1:]
	}
	if n.scale == 0 {
		return append(dst, digits...)
	} else if point := len(digits) - n.scale; point > 0 {
		return append(append(append(dst, digits[:point]...), '.'), digits[point:]...)
	}
	return append(append(append(dst, "0."...), strings.Repeat("0", n.scale-len(digits))...), digits...)
}

// Trim leaves out the zeros that end a printed number's decimals, as trim_scale does.
func Trim(text []byte) []byte {
	if bytes.IndexByte(text, '.') < 0 {
		return text
	}
	return bytes.TrimSuffix(bytes.TrimRight(text, "0"), []byte("."))
}

// IsZero is false for NaN.
func (n Number) IsZero() bool { return n.digits != nil && n.digits.Sign() == 0 }

// rough is all that matters of a number when it meets one that is not finite. Floats then follow the same rules as numerics.
func (n Number) rough() float64 {
	if n.digits == nil {
		return n.beyond
	}
	return float64(n.digits.Sign())
}

// shifted returns the digits, followed by so many zeros. The result must not be changed.
func (n Number) shifted(zeros int) *big.Int {
	if zeros == 0 {
		return n.digits
	}
	power := big.NewInt(10)
	return power.Mul(n.digits, power.Exp(power, big.NewInt(int64(zeros)), nil))
}

// Add returns n + m.
func (n Number) Add(m Number) Number {
	if n.digits == nil || m.digits == nil {
		return Number{beyond: n.rough() + m.rough()}
	}
	scale := max(n.scale, m.scale)
	return Number{digits: new(big.Int).Add(n.shifted(scale-n.scale), m.shifted(scale-m.scale)), scale: scale}
}

// Sub returns n - m.
func (n Number) Sub(m Number) Number { return n.Add(m.Mul(minusOne)) }

var one, minusOne = OfInt(1), OfInt(-1)

// Mul returns n * m.
func (n Number) Mul(m Number) Number {
	if n.digits == nil || m.digits == nil {
		return Number{beyond: n.rough() * m.rough()}
	}
	return Number{digits: new(big.Int).Mul(n.digits, m.digits), scale: n.scale + m.scale}
}

// Div returns n / m, for an m that is not zero. It has at least 16 significant digits, and no fewer decimals than either has.
func (n Number) Div(m Number) Number {
	if n.digits != nil && math.IsInf(m.beyond, 0) {
		return OfInt(0)
	} else if n.digits == nil || m.digits == nil {
		return Number{beyond: n.rough() / m.rough()}
	}
	weight, first := n.leadingGroup()
	divisorWeight, divisorFirst := m.leadingGroup()
	if weight -= divisorWeight; first <= divisorFirst {
		weight--
	}
	const mostDecimals = 1000
	return n.quotient(m, min(max(16-4*weight, n.scale, m.scale), mostDecimals))
}

// Round returns the nearest number with so many decimals. A half goes away from zero.
func (n Number) Round(decimals int) Number {
	if n.digits == nil {
		return n
	}
	return n.quotient(one, decimals)
}

// quotient rounds n / m to a scale.
func (n Number) quotient(m Number, scale int) Number {
	dividend, divisor := n.shifted(m.scale+scale), m.shifted(n.scale)
	digits, rest := new(big.Int).QuoRem(dividend, divisor, new(big.Int))
	if rest.Lsh(rest, 1).CmpAbs(divisor) >= 0 {
		digits.Add(digits, big.NewInt(int64(dividend.Sign()*divisor.Sign())))
	}
	return Number{digits: digits, scale: scale}
}

// leadingGroup returns the place and the value of the first digit in base 10,000, in which Postgres keeps numerics.
func (n Number) leadingGroup() (weight int, group string) {
	whole, fraction, _ := strings.Cut(strings.TrimPrefix(string(n.Append(nil)), "-"), ".")
	padding := -len(whole) & 3
	digits := "000"[:padding] + whole + fraction + "000"
	for weight = (padding+len(whole))/4 - 1; len(digits) >= 4; weight, digits = weight-1, digits[4:] {
		if digits[:4] != "0000" {
			return weight, digits[:4]
		}
	}
	return 0, "0000"
}

// Scaled returns digits / 10^scale. The digits must not be changed afterwards.
func Scaled(digits *big.Int, scale int) Number { return Number{digits: digits, scale: scale} }
