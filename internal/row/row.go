// Package row owns values, rows, their order and the schema that types them.
//
// A row has one encoding, from the log through the copy to the socket (protocol/README.md), so a node never encodes a
// row for a client. Rows and schemas are never changed once made, and any goroutine may read them.
package row

import (
	"bytes"
	"encoding/binary"
	"iter"
	"math"
	"math/bits"
)

// Row is a run of cells: a whole row, or the cells of its key.
type Row []byte

// Cell is one value, without its length. Nil is NULL; an empty text is empty but not nil.
type Cell []byte

// Append adds a cell.
func (r Row) Append(c Cell) Row {
	if c == nil {
		return append(r, 0)
	}
	return append(binary.AppendUvarint(r, uint64(len(c))+1), c...)
}

// Next splits off the first cell of a well-formed row.
func (r Row) Next() (Cell, Row) {
	size, start := uint64(r[0]), 1
	if size >= 0x80 {
		size, start = binary.Uvarint(r)
	}
	if size == 0 {
		return nil, r[1:]
	}
	end := start + int(size) - 1
	return Cell(r[start:end:end]), r[end:]
}

// Cell returns the cell in a column of a well-formed row.
func (r Row) Cell(column int) Cell {
	for ; column > 0; column-- {
		if size := r[0]; size < 0x80 {
			r = r[max(size, 1):]
		} else {
			_, r = r.Next()
		}
	}
	c, _ := r.Next()
	return c
}

// All yields the cells in order.
func (r Row) All() iter.Seq[Cell] {
	return func(yield func(Cell) bool) {
		for rest := r; len(rest) > 0; {
			var c Cell
			if c, rest = rest.Next(); !yield(c) {
				return
			}
		}
	}
}

// Has reports whether one of the cells has these bytes.
func (r Row) Has(cell []byte) bool {
	for other := range r.All() {
		if bytes.Equal(other, cell) {
			return true
		}
	}
	return false
}

// Count returns the number of cells in untrusted bytes, and whether they are well formed.
func (r Row) Count() (n int, ok bool) {
	for ; len(r) > 0; n++ {
		size, start := binary.Uvarint(r)
		if start <= 0 || size == 0 && start > 1 || size > uint64(len(r)-start)+1 {
			return n, false
		}
		r = r[start+int(max(size, 1))-1:]
	}
	return n, true
}

// The infinities of dates and timestamps.
const (
	Infinity      = math.MaxInt64
	MinusInfinity = math.MinInt64
)

// AppendInt adds the bytes of an integer, date, time or timestamp to dst.
func AppendInt(dst Cell, v int64) Cell {
	for shift := bits.Len64(uint64(v^v>>63)) / 8 * 8; shift >= 0; shift -= 8 {
		dst = append(dst, byte(v>>shift))
	}
	return dst
}

// AppendFloat adds the bytes of a float to dst. Arithmetic makes NaNs with other bits, which Postgres takes for one value.
func AppendFloat(dst Cell, v float64) Cell {
	if math.IsNaN(v) {
		return binary.BigEndian.AppendUint64(dst, 0x7ff8<<48)
	}
	return binary.BigEndian.AppendUint64(dst, math.Float64bits(v))
}

// Int reads an integer, date, time or timestamp that is not NULL.
func (c Cell) Int() int64 {
	v := int64(int8(c[0]))
	for _, b := range c[1:] {
		v = v<<8 | int64(b)
	}
	return v
}

// Float reads a float that is not NULL.
func (c Cell) Float() float64 { return math.Float64frombits(binary.BigEndian.Uint64(c)) }

// Dimension is one axis of an array.
type Dimension struct{ Length, Lower int }

// AppendArray adds the bytes of an array to dst. The elements are in row-major order.
func AppendArray(dst Cell, dims []Dimension, elements Row) Cell {
	dst = binary.AppendUvarint(dst, uint64(len(dims)))
	for _, d := range dims {
		dst = binary.AppendVarint(binary.AppendUvarint(dst, uint64(d.Length)), int64(d.Lower))
	}
	return append(dst, elements...)
}

// Array reads an array that is not NULL.
func (c Cell) Array() (dims []Dimension, elements Row) {
	dims, c = make([]Dimension, c[0]), c[1:]
	for i := range dims {
		length, n := binary.Uvarint(c)
		lower, m := binary.Varint(c[n:])
		dims[i], c = Dimension{int(length), int(lower)}, c[n+m:]
	}
	return dims, Row(c)
}

// Split finds the cells of a row that is read many times, walking over each only once.
type Split struct {
	Row    Row
	starts []uint32
}

// Reset makes it the split of another row.
func (s *Split) Reset(r Row) { s.Row, s.starts = r, append(s.starts[:0], 0) }

// Cell is Row.Cell.
func (s *Split) Cell(column int) Cell {
	for at := s.starts[len(s.starts)-1]; len(s.starts) <= column; s.starts = append(s.starts, at) {
		if size := s.Row[at]; size < 0x80 {
			at += uint32(max(size, 1))
		} else {
			_, rest := s.Row[at:].Next()
			at = uint32(len(s.Row) - len(rest))
		}
	}
	c, _ := s.Row[s.starts[column]:].Next()
	return c
}
