package pgdata

import (
	"encoding/binary"
	"encoding/hex"
	"errors"
	"fmt"
	"math"
	"strconv"
	"strings"
	"time"
	"unicode/utf8"
)

// Cell is one value as protocol/README.md encodes it. NULL is nil, and an empty value is not.
type Cell []byte

const (
	SecondsBefore2000 = 946_684_800
	secondsInDay      = 86_400
	maxDimensions     = 6
)

var errBadCell = errors.New("malformed cell")

func AppendCell(dst []byte, c Cell) []byte {
	if c == nil {
		return append(dst, 0)
	}
	return append(binary.AppendUvarint(dst, uint64(len(c))+1), c...)
}

func SplitCells(data []byte) ([]Cell, error) {
	var cells []Cell
	for len(data) > 0 {
		size, n := binary.Uvarint(data)
		if n <= 0 || size > uint64(len(data)-n)+1 {
			return nil, errBadCell
		}
		data = data[n:]
		if size == 0 {
			cells = append(cells, nil)
		} else {
			cells, data = append(cells, data[:size-1]), data[size-1:]
		}
	}
	return cells, nil
}

func IntCell(v int64) Cell {
	c := binary.BigEndian.AppendUint64(nil, uint64(v))
	for len(c) > 1 && (c[0] == 0 && c[1] < 0x80 || c[0] == 0xff && c[1] >= 0x80) {
		c = c[1:]
	}
	return c
}

func (c Cell) Int() (int64, error) {
	if len(c) == 0 || len(c) > 8 {
		return 0, errBadCell
	}
	v := int64(int8(c[0]))
	for _, b := range c[1:] {
		v = v<<8 | int64(b)
	}
	if len(IntCell(v)) != len(c) {
		return 0, errors.New("an integer is not in its shortest form")
	}
	return v, nil
}

// Text returns a cell that is not NULL as Postgres reads it.
func (t *Type) Text(c Cell) (string, error) {
	switch t.Kind {
	case "bool":
		if len(c) != 1 || c[0] > 1 {
			return "", errBadCell
		}
		return strconv.FormatBool(c[0] == 1), nil
	case "int", "date", "time", "timestamp":
		v, err := c.Int()
		return t.intText(v), err
	case "float":
		if len(c) != 8 {
			return "", errBadCell
		}
		return strconv.FormatFloat(math.Float64frombits(binary.BigEndian.Uint64(c)), 'g', -1, 64), nil
	case "uuid":
		if len(c) != 16 {
			return "", errBadCell
		}
		b := []byte(c)
		return fmt.Sprintf("%x-%x-%x-%x-%x", b[:4], b[4:6], b[6:8], b[8:10], b[10:]), nil
	case "bytes":
		return `\x` + hex.EncodeToString(c), nil
	case "array":
		return t.arrayText(c)
	}
	if !utf8.Valid(c) || t.Padded && strings.HasSuffix(string(c), " ") {
		return "", errors.New("a text is not UTF-8, or has its padding")
	}
	return string(c), nil
}

func (t *Type) intText(v int64) string {
	switch {
	case t.Kind == "int":
		return strconv.FormatInt(v, 10)
	case v == math.MaxInt64:
		return "infinity"
	case v == math.MinInt64:
		return "-infinity"
	case t.Kind == "time":
		return fmt.Sprintf("%02d:%02d:%02d.%06d", v/3600e6, v/60e6%60, v/1e6%60, v%1e6)
	}
	at, layout := time.Unix(SecondsBefore2000+v/1e6, v%1e6*1e3).UTC(), "-01-02 15:04:05.999999+00"
	if t.Kind == "date" {
		at, layout = time.Unix(SecondsBefore2000+v*secondsInDay, 0).UTC(), "-01-02"
	}
	if at.Year() < 1 {
		return fmt.Sprintf("%04d%s BC", 1-at.Year(), at.Format(layout))
	}
	return fmt.Sprintf("%04d%s", at.Year(), at.Format(layout))
}

var elementEscapes = strings.NewReplacer(`\`, `\\`, `"`, `\"`)

func QuoteElement(text string) string { return `"` + elementEscapes.Replace(text) + `"` }

func (t *Type) arrayText(c Cell) (string, error) {
	bounds, lengths, cells, err := splitArray(c)
	if err != nil || len(cells) == 0 {
		return "{}", err
	}
	parts := make([]string, len(cells))
	for i, element := range cells {
		parts[i] = "NULL"
		if element != nil {
			text, err := t.Elem.Text(element)
			if err != nil {
				return "", err
			}
			parts[i] = QuoteElement(text)
		}
	}
	for d := len(lengths) - 1; d >= 0; d-- {
		var outer []string
		for ; len(parts) > 0; parts = parts[lengths[d]:] {
			outer = append(outer, "{"+strings.Join(parts[:lengths[d]], ",")+"}")
		}
		parts = outer
	}
	return bounds + "=" + parts[0], nil
}

func splitArray(c Cell) (bounds string, lengths []int, cells []Cell, err error) {
	dimensions, n := binary.Uvarint(c)
	if n <= 0 || dimensions > maxDimensions {
		return "", nil, nil, errBadCell
	}
	c = c[n:]
	count := min(dimensions, 1)
	for range dimensions {
		length, n := binary.Uvarint(c)
		if n <= 0 || length > uint64(len(c)) {
			return "", nil, nil, errBadCell
		}
		lower, m := binary.Varint(c[n:])
		if count *= length; m <= 0 || count > uint64(len(c)) {
			return "", nil, nil, errBadCell
		}
		bounds += fmt.Sprintf("[%d:%d]", lower, lower+int64(length)-1)
		lengths, c = append(lengths, int(length)), c[n+m:]
	}
	if cells, err = SplitCells(c); err != nil || uint64(len(cells)) != count {
		return "", nil, nil, errBadCell
	}
	return bounds, lengths, cells, nil
}
