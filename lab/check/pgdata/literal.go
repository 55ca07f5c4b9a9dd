package pgdata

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

// SpelledOneWay says that equal values have equal text, as 1.5 and 1.50 have not.
func (t *Type) SpelledOneWay() bool {
	return slices.Contains([]string{"int", "uuid", "enum", "bool", "date", "time", "timestamp", "bytes"}, t.Kind) ||
		t.Name == "text" || t.Name == "varchar"
}

// SameText allows for the spaces of a json value, which Postgres keeps as whoever sent it spelled them.
func (t *Type) SameText(a, b string) bool {
	return a == b || t.Name == "json" && SameJSON([]byte(a), []byte(b))
}

func IsNull(raw json.RawMessage) bool { return len(raw) == 0 || string(bytes.TrimSpace(raw)) == "null" }

// Literal returns the cell that a JSON literal stands for.
func (t *Type) Literal(raw json.RawMessage) (Cell, error) {
	raw = bytes.TrimSpace(raw)
	switch {
	case IsNull(raw):
		return nil, nil
	case t.Kind == "json":
		return Cell(raw), nil
	case t.Kind == "array":
		return t.arrayLiteral(raw)
	}
	text := string(raw)
	if raw[0] == '"' {
		if err := json.Unmarshal(raw, &text); err != nil {
			return nil, err
		}
	}
	return t.Parse(text)
}

// LiteralText returns a JSON literal as Postgres reads it, or nil for NULL.
func (t *Type) LiteralText(raw json.RawMessage) (*string, error) {
	c, err := t.Literal(raw)
	if c == nil || err != nil {
		return nil, err
	}
	text, err := t.Text(c)
	return &text, err
}

func (t *Type) arrayLiteral(raw json.RawMessage) (Cell, error) {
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
			return Cell{0}, nil
		}
		header = binary.AppendVarint(binary.AppendUvarint(header, uint64(len(inner)/len(elements))), 1)
		elements, dimensions = inner, dimensions+1
	}
	array := append(binary.AppendUvarint(nil, dimensions), header...)
	for _, element := range elements {
		c, err := t.Elem.Literal(element)
		if err != nil {
			return nil, err
		}
		array = AppendCell(array, c)
	}
	return array, nil
}

// parseArray returns the cell for an array as Postgres prints it.
func (t *Type) parseArray(text string) (Cell, error) {
	var parsed pgtype.Array[*string]
	types := typeMaps.Get().(*pgtype.Map)
	defer typeMaps.Put(types)
	if err := types.Scan(pgtype.TextArrayOID, pgtype.TextFormatCode, []byte(text), &parsed); err != nil {
		return nil, err
	}
	array := Cell{byte(len(parsed.Dims))}
	for _, d := range parsed.Dims {
		array = binary.AppendVarint(binary.AppendUvarint(array, uint64(d.Length)), int64(d.LowerBound))
	}
	for _, element := range parsed.Elements {
		var c Cell
		if element != nil {
			var err error
			if c, err = t.Elem.Parse(*element); err != nil {
				return nil, err
			}
		}
		array = AppendCell(array, c)
	}
	return array, nil
}

var typeMaps = sync.Pool{New: func() any { return pgtype.NewMap() }}

// Parse returns the cell for a value as Postgres prints it, or for a scalar as a literal spells it.
func (t *Type) Parse(text string) (Cell, error) {
	switch t.Kind {
	case "bool":
		v, err := strconv.ParseBool(text)
		if v {
			return Cell{1}, err
		}
		return Cell{0}, err
	case "int":
		v, err := strconv.ParseInt(text, 10, 64)
		return IntCell(v), err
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
		return hex.AppendDecode(Cell{}, []byte(strings.ReplaceAll(text, "-", "")))
	case "bytes":
		return hex.AppendDecode(Cell{}, []byte(strings.TrimPrefix(text, `\x`)))
	case "date", "time", "timestamp":
		v, err := t.parseTime(text)
		return IntCell(v), err
	}
	if t.Padded {
		text = strings.TrimRight(text, " ")
	}
	return append(Cell{}, text...), nil
}

var timeSyntax = regexp.MustCompile(
	`^(?:([-+]?\d+)-(\d\d)-(\d\d))?[Tt ]?(?:(\d\d):(\d\d)(?::(\d\d)(\.\d+)?)?)?(?:[Zz]|([-+])(\d\d):?(\d\d)?)?( BC)?$`)

func (t *Type) parseTime(text string) (int64, error) {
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
	seconds := time.Date(year, time.Month(part(2)), part(3), 0, 0, 0, 0, time.UTC).Unix() - SecondsBefore2000
	if t.Kind == "date" {
		return seconds / secondsInDay, nil
	}
	return (seconds-offset)*1e6 + micros, nil
}

// Same says whether two cells hold one value. A client spells what it has written itself before Postgres has.
func (t *Type) Same(a, b Cell) bool {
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
		return SameJSON(a, b)
	case t.Kind == "array":
		_, lengthsA, cellsA, errA := splitArray(a)
		_, lengthsB, cellsB, errB := splitArray(b)
		return errA == nil && errB == nil && slices.Equal(lengthsA, lengthsB) &&
			slices.EqualFunc(cellsA, cellsB, t.Elem.Same)
	}
	return false
}

func SameJSON(a, b []byte) bool {
	var x, y any
	return json.Unmarshal(a, &x) == nil && json.Unmarshal(b, &y) == nil && reflect.DeepEqual(x, y)
}

// plainLiterals has, for each kind, spellings that protocol/README.md certainly allows.
var plainLiterals = map[string]*regexp.Regexp{
	"bool":      regexp.MustCompile(`^(true|false)$`),
	"int":       regexp.MustCompile(`^"?-?\d+"?$`),
	"float":     regexp.MustCompile(`^-?\d+(\.\d+)?$`),
	"numeric":   regexp.MustCompile(`^"?-?\d+(\.\d+)?"?$`),
	"text":      regexp.MustCompile(`^"`),
	"enum":      regexp.MustCompile(`^"`),
	"json":      regexp.MustCompile(``),
	"uuid":      regexp.MustCompile(`^"[0-9a-f]{8}(-[0-9a-f]{4}){3}-[0-9a-f]{12}"$`),
	"bytes":     regexp.MustCompile(`^"\\\\x([0-9a-f]{2})*"$`),
	"date":      regexp.MustCompile(`^"\d{4}-\d\d-\d\d"$`),
	"time":      regexp.MustCompile(`^"\d\d:\d\d:\d\d(\.\d{1,6})?"$`),
	"timestamp": regexp.MustCompile(`^"\d{4}-\d\d-\d\dT\d\d:\d\d:\d\d(\.\d{1,6})?(Z|[-+]\d\d:\d\d)"$`),
}

func (t *Type) IsPlain(literal json.RawMessage) bool {
	return IsNull(literal) || plainLiterals[t.Kind] != nil && plainLiterals[t.Kind].Match(literal)
}

// WithoutJSONNull turns the JSON value null into SQL's NULL, also inside an array. A literal spells both as null.
func (t *Type) WithoutJSONNull(c Cell) Cell {
	if t.Kind == "json" && IsNull([]byte(c)) {
		return nil
	}
	if t.Kind != "array" || t.Elem.Kind != "json" {
		return c
	}
	_, lengths, elements, err := splitArray(c)
	if err != nil {
		return c
	}
	array := Cell{byte(len(lengths))}
	for _, length := range lengths {
		array = binary.AppendVarint(binary.AppendUvarint(array, uint64(length)), 1)
	}
	for _, element := range elements {
		array = AppendCell(array, t.Elem.WithoutJSONNull(element))
	}
	return array
}
