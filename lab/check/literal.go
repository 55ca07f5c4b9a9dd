package check

import (
	"bytes"
	"encoding/binary"
	"encoding/hex"
	"encoding/json"
	"fmt"
	"math"
	"math/big"
	"reflect"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"

	"github.com/jackc/pgx/v5/pgtype"
)

func isNull(raw json.RawMessage) bool { return len(raw) == 0 || string(bytes.TrimSpace(raw)) == "null" }

// literal returns the cell that a JSON literal stands for.
func (t *valueType) literal(raw json.RawMessage) (cell, error) {
	raw = bytes.TrimSpace(raw)
	switch {
	case isNull(raw):
		return nil, nil
	case t.Kind == "json":
		return cell(raw), nil
	case t.Kind == "array":
		return t.arrayLiteral(raw)
	}
	text := string(raw)
	if raw[0] == '"' {
		if err := json.Unmarshal(raw, &text); err != nil {
			return nil, err
		}
	}
	return t.parse(text)
}

// literalText returns a JSON literal as Postgres reads it, or nil for NULL.
func (t *valueType) literalText(raw json.RawMessage) (*string, error) {
	c, err := t.literal(raw)
	if c == nil || err != nil {
		return nil, err
	}
	text, err := t.text(c)
	return &text, err
}

func (t *valueType) arrayLiteral(raw json.RawMessage) (cell, error) {
	var header []byte
	var dimensions uint64
	elements := []json.RawMessage{raw}
	for dimensions == 0 || t.Elem.Kind != "json" && elements[0][0] == '[' {
		var inner []json.RawMessage
		for _, element := range elements {
			var list []json.RawMessage
			if err := json.Unmarshal(element, &list); err != nil {
				return nil, err
			}
			inner = append(inner, list...)
		}
		if len(inner) == 0 {
			return cell{0}, nil
		}
		header = binary.AppendVarint(binary.AppendUvarint(header, uint64(len(inner)/len(elements))), 1)
		elements, dimensions = inner, dimensions+1
	}
	array := append(binary.AppendUvarint(nil, dimensions), header...)
	for _, element := range elements {
		c, err := t.Elem.literal(element)
		if err != nil {
			return nil, err
		}
		array = appendCell(array, c)
	}
	return array, nil
}

// parseArray returns the cell for an array as Postgres prints it.
func (t *valueType) parseArray(text string) (cell, error) {
	var parsed pgtype.Array[*string]
	types := typeMaps.Get().(*pgtype.Map)
	defer typeMaps.Put(types)
	if err := types.Scan(pgtype.TextArrayOID, pgtype.TextFormatCode, []byte(text), &parsed); err != nil {
		return nil, err
	}
	array := cell{byte(len(parsed.Dims))}
	for _, d := range parsed.Dims {
		array = binary.AppendVarint(binary.AppendUvarint(array, uint64(d.Length)), int64(d.LowerBound))
	}
	for _, element := range parsed.Elements {
		var c cell
		if element != nil {
			var err error
			if c, err = t.Elem.parse(*element); err != nil {
				return nil, err
			}
		}
		array = appendCell(array, c)
	}
	return array, nil
}

var typeMaps = sync.Pool{New: func() any { return pgtype.NewMap() }}

// parse returns the cell for a value as Postgres prints it, or for a scalar as a literal spells it.
func (t *valueType) parse(text string) (cell, error) {
	switch t.Kind {
	case "bool":
		v, err := strconv.ParseBool(text)
		if v {
			return cell{1}, err
		}
		return cell{0}, err
	case "int":
		v, err := strconv.ParseInt(text, 10, 64)
		return intCell(v), err
	case "float":
		v, err := strconv.ParseFloat(text, 64)
		if t.Name == "float4" {
			v, err = strconv.ParseFloat(text, 32)
		}
		if math.IsNaN(v) {
			v = math.Float64frombits(0x7ff8 << 48) // the one in protocol/README.md
		}
		return binary.BigEndian.AppendUint64(nil, math.Float64bits(v)), err
	case "array":
		return t.parseArray(text)
	case "uuid":
		return hex.AppendDecode(cell{}, []byte(strings.ReplaceAll(text, "-", "")))
	case "bytes":
		return hex.AppendDecode(cell{}, []byte(strings.TrimPrefix(text, `\x`)))
	case "date", "time", "timestamp":
		v, err := t.parseTime(text)
		return intCell(v), err
	}
	if t.Padded {
		text = strings.TrimRight(text, " ")
	}
	return append(cell{}, text...), nil
}

var timeSyntax = regexp.MustCompile(
	`^(?:([-+]?\d+)-(\d\d)-(\d\d))?[Tt ]?(?:(\d\d):(\d\d)(?::(\d\d)(\.\d+)?)?)?(?:[Zz]|([-+])(\d\d):?(\d\d)?)?( BC)?$`)

func (t *valueType) parseTime(text string) (int64, error) {
	switch text {
	case "infinity":
		return math.MaxInt64, nil
	case "-infinity":
		return math.MinInt64, nil
	}
	parts := timeSyntax.FindStringSubmatch(text)
	if parts == nil || text == "" {
		return 0, fmt.Errorf("%q is not a %s", text, t.Kind)
	}
	part := func(i int) int {
		v, _ := strconv.Atoi(parts[i])
		return v
	}
	fraction, _ := strconv.ParseFloat(parts[7], 64)
	micros := int64(part(4)*3600+part(5)*60+part(6))*1e6 + int64(math.RoundToEven(fraction*1e6))
	if t.Kind == "time" {
		return micros, nil
	}
	year, offset := part(1), int64(part(9)*3600+part(10)*60)
	if parts[11] != "" {
		year = 1 - year
	}
	if parts[8] == "-" {
		offset = -offset
	}
	seconds := time.Date(year, time.Month(part(2)), part(3), 0, 0, 0, 0, time.UTC).Unix() - secondsBefore2000
	if t.Kind == "date" {
		return seconds / secondsInDay, nil
	}
	return (seconds-offset)*1e6 + micros, nil
}

// same says whether two cells hold one value. A client spells what it has written itself before Postgres has.
func (t *valueType) same(a, b cell) bool {
	if a == nil || b == nil || bytes.Equal(a, b) {
		return (a == nil) == (b == nil)
	}
	switch {
	case t.Kind == "numeric":
		x, okA := new(big.Rat).SetString(string(a))
		y, okB := new(big.Rat).SetString(string(b))
		return okA && okB && x.Cmp(y) == 0
	case t.Kind == "float" && len(a) == 8 && len(b) == 8:
		x, y := math.Float64frombits(binary.BigEndian.Uint64(a)), math.Float64frombits(binary.BigEndian.Uint64(b))
		return math.IsNaN(x) && math.IsNaN(y) || t.Name == "float4" && float32(x) == float32(y)
	case t.Kind == "json":
		return sameJSON(a, b)
	case t.Kind == "array":
		_, lengthsA, cellsA, errA := splitArray(a)
		_, lengthsB, cellsB, errB := splitArray(b)
		return errA == nil && errB == nil && slices.Equal(lengthsA, lengthsB) &&
			slices.EqualFunc(cellsA, cellsB, t.Elem.same)
	}
	return false
}

func sameJSON(a, b []byte) bool {
	var x, y any
	return json.Unmarshal(a, &x) == nil && json.Unmarshal(b, &y) == nil && reflect.DeepEqual(x, y)
}
