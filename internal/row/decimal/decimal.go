// Package decimal is the arithmetic of Postgres's type numeric: exact, with the same decimals, the same rounding, and NaN and the
// infinities. It has no limit on digits, so its callers bound the operands. A Number never changes, and any goroutine may use it.
package decimal

import (
	"bytes"
	"math"
	"math/big"
	"math/bits"
	"strconv"
	"strings"
)

// Number is digits / 10^scale, or else NaN or an infinity.
type Number struct {
	small  int64 // the digits, unless large has them: this needs no allocation
	large  *big.Int
	scale  int
	beyond float64 // 0 if it is finite
}

// Digits returns the digits of a finite number, which must not be changed, and how many of them are decimals.
func (n Number) Digits() (digits *big.Int, scale int) { return n.digits(), n.scale }

func (n Number) digits() *big.Int {
	if n.large != nil {
		return n.large
	}
	return big.NewInt(n.small)
}

// width is at least the bits that the digits need once so many zeros follow them, or else 64.
func (n Number) width(zeros int) int {
	if n.large != nil {
		return 64
	}
	return bits.Len64(uint64(max(n.small, -n.small))) + 4*zeros
}

// OfInt returns an integer.
func OfInt(n int64) Number { return Number{small: n} }

// Parse reads a number as Postgres prints it.
func Parse(text []byte) Number {
	if len(text) == 0 {
		return Number{}
	} else if text[len(text)-1] > '9' {
		beyond, _ := strconv.ParseFloat(string(text), 64) // it is one of the three
		return Number{beyond: beyond}
	}
	const fitsInt64 = 18
	whole, fraction, _ := bytes.Cut(text, []byte("."))
	if len(text) > fitsInt64 {
		digits, _ := new(big.Int).SetString(string(whole)+string(fraction), 10) // they are digits
		return Number{large: digits, scale: len(fraction)}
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
	return Number{small: n, scale: len(fraction)}
}

// Append adds the number as Postgres prints it.
func (n Number) Append(dst []byte) []byte {
	switch {
	case math.IsInf(n.beyond, 1):
		return append(dst, "Infinity"...)
	case math.IsInf(n.beyond, -1):
		return append(dst, "-Infinity"...)
	case n.beyond != 0:
		return append(dst, "NaN"...)
	}
	digits := make([]byte, 0, 24)
	if n.large == nil {
		digits = strconv.AppendInt(digits, n.small, 10)
	} else {
		digits = append(digits, n.large.String()...)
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
func (n Number) IsZero() bool { return n.rough() == 0 }

// rough is all that matters of a number when it meets one that is not finite. Floats then follow the same rules as numerics.
func (n Number) rough() float64 {
	if n.beyond != 0 {
		return n.beyond
	}
	return float64(n.digits().Sign())
}

// shifted returns the digits, followed by so many zeros. The result must not be changed.
func (n Number) shifted(zeros int) *big.Int {
	if zeros == 0 {
		return n.digits()
	}
	power := big.NewInt(10)
	return power.Mul(n.digits(), power.Exp(power, big.NewInt(int64(zeros)), nil))
}

// Add returns n + m.
func (n Number) Add(m Number) Number {
	if n.beyond != 0 || m.beyond != 0 {
		return Number{beyond: n.rough() + m.rough()}
	}
	scale := max(n.scale, m.scale)
	if n.width(scale-n.scale) < 63 && m.width(scale-m.scale) < 63 {
		return Number{small: n.small*int64(math.Pow10(scale-n.scale)) + m.small*int64(math.Pow10(scale-m.scale)), scale: scale}
	}
	return Number{large: new(big.Int).Add(n.shifted(scale-n.scale), m.shifted(scale-m.scale)), scale: scale}
}

// Sub returns n - m.
func (n Number) Sub(m Number) Number { return n.Add(m.Mul(minusOne)) }

var one, minusOne = OfInt(1), OfInt(-1)

// Mul returns n * m.
func (n Number) Mul(m Number) Number {
	if n.beyond != 0 || m.beyond != 0 {
		return Number{beyond: n.rough() * m.rough()}
	}
	if n.width(0)+m.width(0) < 64 {
		return Number{small: n.small * m.small, scale: n.scale + m.scale}
	}
	return Number{large: new(big.Int).Mul(n.digits(), m.digits()), scale: n.scale + m.scale}
}

// Div returns n / m, for an m that is not zero. It has at least 16 significant digits, and no fewer decimals than either has.
func (n Number) Div(m Number) Number {
	if n.beyond == 0 && math.IsInf(m.beyond, 0) {
		return OfInt(0)
	} else if n.beyond != 0 || m.beyond != 0 {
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
	if n.beyond != 0 {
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
	return Number{large: digits, scale: scale}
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
func Scaled(digits *big.Int, scale int) Number { return Number{large: digits, scale: scale} }
