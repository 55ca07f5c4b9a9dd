package row

import (
	"bytes"
	"encoding/hex"
	"encoding/json"
	"errors"
	"fmt"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"unicode/utf8"
)

var errLiteral = errors.New("not a literal of the type")

// maxNameBytes is where Postgres silently cuts a literal of the type name.
const maxNameBytes = 63

// ParseJSON turns a JSON literal into a cell of the type, exactly or not at all. JSON's null is NULL.
func (t *Type) ParseJSON(raw []byte) (Cell, error) {
	raw = bytes.TrimSpace(raw)
	if string(raw) == "null" {
		return nil, nil
	}
	c, err := t.parseJSON(raw)
	if errors.Is(err, ErrNoOffset) {
		return nil, fmt.Errorf("%.60s is not a valid %s: %w", raw, t.Name, ErrNoOffset)
	} else if err != nil {
		return nil, fmt.Errorf("%.60s is not a valid %s", raw, t.Name)
	}
	return c, nil
}

func (t *Type) parseJSON(raw []byte) (Cell, error) {
	switch {
	case len(raw) == 0 || !utf8.Valid(raw):
		return nil, errLiteral
	case t.Name == Scalar.Name:
		return parseScalar(raw)
	case t.Kind == JSON && json.Valid(raw):
		if text, ok := SpelledJSON(raw); ok {
			if raw = text; !json.Valid(raw) {
				return nil, errLiteral
			}
		}
		return bytes.Clone(raw), nil
	case t.Kind == Array:
		return t.parseArray(raw)
	case t.Kind == Bool && string(raw) == "true":
		return Cell{1}, nil
	case t.Kind == Bool && string(raw) == "false":
		return Cell{0}, nil
	case isPlainString(raw):
		return t.parseString(string(raw[1 : len(raw)-1]))
	case raw[0] == '"':
		var s string
		if err := json.Unmarshal(raw, &s); err != nil {
			return nil, err
		}
		return t.parseString(s)
	case t.Kind == Int || t.Kind == Float || t.Kind == Numeric:
		return t.parseString(string(raw))
	}
	return nil, errLiteral
}

func isPlainString(raw []byte) bool {
	return len(raw) >= 2 && raw[0] == '"' && raw[len(raw)-1] == '"' &&
		!slices.ContainsFunc(raw[1:len(raw)-1], func(b byte) bool { return b < ' ' || b == '"' || b == '\\' })
}

func (t *Type) parseString(s string) (Cell, error) {
	switch t.Kind {
	case Int:
		return parseInt(s)
	case Float:
		return parseFloat(s, t.FloatBits())
	case Numeric:
		s, err := plainDecimal(s)
		return Cell(s), err
	case Date, Time, Timestamp:
		v, err := t.parseTime(s)
		return AppendInt(nil, v), err
	case Text, Other:
		if t.Padded() {
			s = strings.TrimRight(s, " ")
		}
		if !strings.Contains(s, "\x00") && (t.Name != "name" || len(s) <= maxNameBytes) {
			return append(Cell{}, s...), nil
		}
	case Enum:
		if slices.Contains(t.Labels, s) {
			return append(Cell{}, s...), nil
		}
	case UUID:
		if digits := strings.ReplaceAll(s, "-", ""); len(digits) == 32 {
			return hex.DecodeString(digits)
		}
	case Bytes:
		if digits, ok := strings.CutPrefix(s, `\x`); ok {
			return hex.AppendDecode(Cell{}, []byte(digits))
		}
	}
	return nil, errLiteral
}

// FloatBits returns the precision of a float: 32 or 64.
func (t *Type) FloatBits() int {
	if t.Name == "float4" {
		return 32
	}
	return 64
}

func parseInt(s string) (Cell, error) {
	v, err := strconv.ParseInt(s, 10, 64)
	if err != nil { // 1e3 and 1.0 are integers too
		if s, err = plainDecimal(s); err != nil {
			return nil, err
		}
		whole, fraction, _ := strings.Cut(s, ".")
		if v, err = strconv.ParseInt(whole, 10, 64); err != nil || strings.Trim(fraction, "0") != "" {
			return nil, errLiteral
		}
	}
	return AppendInt(nil, v), nil
}

func isNotFinite(s string) bool { return s == "NaN" || s == "Infinity" || s == "-Infinity" }

func parseFloat(s string, bits int) (Cell, error) {
	if !isNotFinite(s) && !decimalText.MatchString(s) {
		return nil, errLiteral
	}
	v, err := strconv.ParseFloat(s, bits)
	return AppendFloat(nil, v), err
}

// The exponent has at most three digits, so that a short literal cannot make a huge cell.
var decimalText = regexp.MustCompile(`^([+-]?)(?:(\d+)\.?(\d*)|\.(\d+))(?:[eE]([+-]?\d{1,3}))?$`)

// plainDecimal rewrites a number as Postgres would print it.
func plainDecimal(s string) (string, error) {
	if isNotFinite(s) {
		return s, nil
	}
	m := decimalText.FindStringSubmatch(s)
	if m == nil {
		return "", errLiteral
	}
	exponent, _ := strconv.Atoi(m[5]) // 0 if there is none
	digits, point := m[2]+m[3]+m[4], len(m[2])+exponent
	digits = strings.Repeat("0", max(-point, 0)) + digits + strings.Repeat("0", max(point-len(digits), 0))
	point = max(point, 0)
	plain := strings.TrimLeft(digits[:point], "0")
	if plain == "" {
		plain = "0"
	}
	if point < len(digits) {
		plain += "." + digits[point:]
	}
	if m[1] == "-" && strings.Trim(digits, "0") != "" {
		plain = "-" + plain
	}
	return plain, nil
}

const (
	maxDimensions = 6 // as in Postgres

	// An array's cell may be only so much longer than its JSON, which numerics such as 1e999 would far exceed.
	maxArrayGrowth  = 8
	spareArrayBytes = 4 << 10
)

func (t *Type) parseArray(raw []byte) (Cell, error) {
	var dims []Dimension
	list, lower, spelled := SpelledArray(raw)
	if !spelled {
		list = raw
	}
	most := maxDimensions
	if t.Elem.Kind == JSON { // whose further lists are elements
		most = min(len(lower), maxDimensions)
	}
	level := []json.RawMessage{list}
	for len(dims) == 0 || len(level) > 0 && level[0][0] == '[' && len(dims) < most {
		var next []json.RawMessage
		length := -1
		for _, text := range level {
			var list []json.RawMessage
			if text[0] != '[' || json.Unmarshal(text, &list) != nil || length >= 0 && len(list) != length {
				return nil, errLiteral
			}
			next, length = append(next, list...), len(list)
		}
		for i := range next {
			if spelled && t.Elem.Kind != JSON {
				next[i] = bytes.TrimSpace(t.Elem.Written(next[i]))
			}
		}
		level, dims = next, append(dims, Dimension{Length: length, Lower: 1})
	}
	if len(level) == 0 {
		dims = nil
	}
	for i := range min(len(dims), len(lower)) {
		dims[i].Lower = int(lower[i])
	}
	var elements Row
	for _, text := range level {
		c, err := t.Elem.ParseJSON(text)
		if err != nil {
			return nil, err
		}
		if elements = elements.Append(c); len(elements) > maxArrayGrowth*len(raw)+spareArrayBytes {
			return nil, errLiteral
		}
	}
	return AppendArray(nil, dims, elements), nil
}
