package row

import (
	"strconv"
	"strings"
)

// Number returns the value that a sequence would have given to a cell. For a text, such as "T-15", that is its last digits.
func (t *Type) Number(c Cell) (_ int64, ok bool) {
	var digits string
	switch {
	case c == nil:
	case t.Kind == Int:
		return c.Int(), true
	case t.Kind == Numeric:
		digits, _, _ = strings.Cut(t.Text(c), ".")
	case t.Kind == Text:
		isOther := func(r rune) bool { return r < '0' || r > '9' }
		digits = strings.TrimRightFunc(t.Text(c), isOther)
		digits = digits[len(strings.TrimRight(digits, "0123456789")):]
	}
	n, err := strconv.ParseInt(digits, 10, 64)
	return n, err == nil
}
