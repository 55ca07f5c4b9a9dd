package cell

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"math"
	"slices"

	"github.com/levada-sync/levada/internal/pg/stream"
	"github.com/levada-sync/levada/internal/row"
)

var (
	ErrMalformed = stream.ErrMalformed
	ErrNewLabel  = errors.New("an enum has a new label")
)

// AppendValue adds to a row the cell for a value in Postgres's binary format, or for nil, which is NULL. If its type
// NeedsText, the value must be text all the same.
func AppendValue(dst row.Row, t *row.Type, value []byte) (row.Row, error) {
	if value == nil {
		return dst.Append(nil), nil
	} else if NeedsText(t) {
		return AppendText(dst, t, value)
	}
	if t.Name == "jsonb" {
		const formatVersion = 1
		if len(value) <= MaxValueBytes && !bytes.HasPrefix(value, []byte{formatVersion}) {
			return dst, ErrMalformed
		}
		value = value[1:]
	}
	if len(value) > MaxValueBytes {
		return dst, ErrTooLarge
	}
	switch t.Kind {
	case row.Int, row.Date, row.Time, row.Timestamp:
		return appendInteger(dst, t.Kind, value)
	case row.Float:
		return appendFloat(dst, value)
	case row.Numeric:
		var buffer [64]byte
		text, err := appendNumeric(buffer[:0], value)
		return dst.Append(text), err
	case row.Array:
		return appendArray(dst, t.Elem, value)
	case row.Enum:
		if !slices.ContainsFunc(t.Labels, func(label string) bool { return label == string(value) }) {
			return dst, fmt.Errorf("%w: %q of %s", ErrNewLabel, value, t.Name)
		}
	case row.Text:
		if t.Padded() {
			value = value[:len(bytes.TrimRight(value, " "))]
		}
	}
	return dst.Append(value), nil
}

func appendInteger(dst row.Row, kind row.Kind, value []byte) (row.Row, error) {
	var v int64
	switch len(value) {
	case 2:
		v = int64(int16(binary.BigEndian.Uint16(value)))
	case 4:
		v = int64(int32(binary.BigEndian.Uint32(value)))
	case 8:
		v = int64(binary.BigEndian.Uint64(value))
	default:
		return dst, ErrMalformed
	}
	if kind == row.Date && v == math.MaxInt32 {
		v = row.Infinity
	} else if kind == row.Date && v == math.MinInt32 {
		v = row.MinusInfinity
	}
	var cell [8]byte
	return dst.Append(row.AppendInt(cell[:0], v)), nil
}

func appendFloat(dst row.Row, value []byte) (row.Row, error) {
	var cell [8]byte
	switch len(value) {
	case 4:
		return dst.Append(row.AppendFloat(cell[:0], float64(math.Float32frombits(binary.BigEndian.Uint32(value))))), nil
	case 8:
		return dst.Append(row.AppendFloat(cell[:0], row.Cell(value).Float())), nil
	}
	return dst, ErrMalformed
}

// appendNumeric prints a numeric as Postgres does. It comes as groups of four decimal digits, the first of which
// counts 10000 to the power of weight, and is shown with scale digits after the point.
func appendNumeric(dst, value []byte) ([]byte, error) {
	w := stream.Reader{Rest: value}
	count, weight, sign, scale := int(uint16(w.Int16())), w.Int16(), uint16(w.Int16()), w.Int16()
	if w.Short || len(w.Rest) != 2*count || scale < 0 {
		return dst, ErrMalformed
	}
	switch sign {
	case 0xc000:
		return append(dst, "NaN"...), nil
	case 0xd000:
		return append(dst, "Infinity"...), nil
	case 0xf000:
		return append(dst, "-Infinity"...), nil
	case 0x4000:
		dst = append(dst, '-')
	}
	appendGroup := func(dst []byte, i int) []byte {
		var g uint16
		if 0 <= i && i < count {
			g = binary.BigEndian.Uint16(w.Rest[2*i:])
		}
		return append(dst, byte('0'+g/1000%10), byte('0'+g/100%10), byte('0'+g/10%10), byte('0'+g%10))
	}
	start := len(dst)
	for i := 0; i <= weight; i++ {
		dst = appendGroup(dst, i)
	}
	if dst = append(dst[:start], bytes.TrimLeft(dst[start:], "0")...); len(dst) == start {
		dst = append(dst, '0')
	}
	if scale == 0 {
		return dst, nil
	}
	dst = append(dst, '.')
	end := len(dst) + scale
	for i := weight + 1; len(dst) < end; i++ {
		dst = appendGroup(dst, i)
	}
	return dst[:end], nil
}

func appendArray(dst row.Row, elem *row.Type, value []byte) (_ row.Row, err error) {
	const maxDimensions = 6
	w := stream.Reader{Rest: value}
	n := w.Int32()
	w.Take(8) // whether it has NULLs, and the elements' type
	if n < 0 || n > maxDimensions {
		return dst, ErrMalformed
	}
	dims := make([]row.Dimension, n, maxDimensions)
	for i := range dims {
		dims[i] = row.Dimension{Length: w.Int32(), Lower: w.Int32()}
	}
	cell := row.Row(row.AppendArray(make([]byte, 0, len(value)), dims, nil))
	for size := arraySize(0); len(w.Rest) > 0 && err == nil; {
		start, sent := len(cell), w.Value()
		if cell, err = AppendValue(cell, elem, sent); err == nil {
			err = size.add(elem, sent, cell[start:].Cell(0))
		}
	}
	if w.Short {
		return dst, ErrMalformed
	}
	return dst.Append(row.Cell(cell)), err
}
