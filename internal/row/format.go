package row

import (
	"encoding/hex"
	"encoding/json"
	"fmt"
	"math"
	"strconv"
	"strings"
)

// AppendJSON adds the literal that ParseJSON turns into c. Integers and finite floats are numbers, with every digit;
// a numeric is a string.
func (t *Type) AppendJSON(dst []byte, c Cell) []byte {
	switch {
	case c == nil:
		return append(dst, "null"...)
	case t.Kind == Array:
		return t.AppendList(dst, c, t.Elem.AppendJSON)
	}
	s := t.format(c)
	if t.Kind == Bool || t.Kind == Int || t.Kind == JSON || t.Kind == Float && !isNotFinite(s) {
		return append(dst, s...)
	}
	return AppendString(dst, s)
}

// AppendList adds an array as nested JSON lists, with a choice of how to write each element.
func (t *Type) AppendList(dst []byte, c Cell, element func([]byte, Cell) []byte) []byte {
	return t.appendElements(dst, c, '[', ']', element)
}

// AppendString is json.Marshal for a string, and takes a shorter way for one that needs no escape.
func AppendString(dst []byte, s string) []byte {
	for i := range len(s) {
		if b := s[i]; b < ' ' || b > '~' || b == '"' || b == '\\' || b == '<' || b == '>' || b == '&' {
			quoted, _ := json.Marshal(s) // a string always can be
			return append(dst, quoted...)
		}
	}
	return append(append(append(dst, '"'), s...), '"')
}

// Text returns a cell that is not NULL in Postgres's input syntax.
func (t *Type) Text(c Cell) string {
	switch t.Kind {
	case Array:
		var bounds []byte
		dims, _ := c.Array()
		for i, d := range dims {
			bounds = fmt.Appendf(bounds, "[%d:%d]", d.Lower, d.Lower+d.Length-1)
			if i == len(dims)-1 {
				bounds = append(bounds, '=')
			}
		}
		return string(t.appendElements(bounds, c, '{', '}', t.Elem.appendQuoted))
	case Date, Timestamp:
		return withEra(t.format(c))
	}
	return t.format(c)
}

// Decimal returns a float cell as the float64 that its shortest decimal form stands for. The cell of a real holds the
// exact value, as Postgres compares it, and for 0.1 that is 0.10000000149011612.
func (t *Type) Decimal(c Cell) float64 {
	if t.FloatBits() == 64 {
		return c.Float()
	}
	v, _ := strconv.ParseFloat(t.format(c), 64) // it reads all that format prints
	return v
}

var escapeElement = strings.NewReplacer(`\`, `\\`, `"`, `\"`)

func (t *Type) appendQuoted(dst []byte, c Cell) []byte {
	if c == nil {
		return append(dst, "NULL"...)
	}
	return append(append(append(dst, '"'), escapeElement.Replace(t.Text(c))...), '"')
}

func (t *Type) appendElements(dst []byte, c Cell, open, shut byte, element func([]byte, Cell) []byte) []byte {
	dims, elements := c.Array()
	var list func(dims []Dimension)
	list = func(dims []Dimension) {
		dst = append(dst, open)
		for i := 0; len(dims) > 0 && i < dims[0].Length; i++ {
			if i > 0 {
				dst = append(dst, ',')
			}
			if len(dims) > 1 {
				list(dims[1:])
			} else {
				c, elements = elements.Next()
				dst = element(dst, c)
			}
		}
		dst = append(dst, shut)
	}
	list(dims)
	return dst
}

func (t *Type) format(c Cell) string {
	if t.Name == Scalar.Name {
		return string(scalarJSON(c))
	}
	switch t.Kind {
	case Bool:
		return strconv.FormatBool(c[0] != 0)
	case Int:
		return strconv.FormatInt(c.Int(), 10)
	case Float:
		if v := c.Float(); math.IsInf(v, 0) {
			return strings.TrimPrefix(fmt.Sprint(v), "+") + "inity"
		}
		return strconv.FormatFloat(c.Float(), 'g', -1, t.FloatBits())
	case UUID:
		text := make([]byte, 0, 37)
		for _, group := range [...][]byte{c[:4], c[4:6], c[6:8], c[8:10], c[10:]} {
			text = append(hex.AppendEncode(text, group), '-')
		}
		return string(text[:len(text)-1])
	case Date, Time, Timestamp:
		return t.formatTime(c.Int())
	case Bytes:
		return `\x` + hex.EncodeToString(c)
	}
	return string(c)
}
