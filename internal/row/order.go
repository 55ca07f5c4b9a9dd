package row

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"math"
	"slices"

	"github.com/levada-sync/levada/internal/row/collate"
)

// Compare orders two cells of an ordered type as Postgres does, with NULL last.
func (t *Type) Compare(a, b Cell) int {
	switch {
	case a == nil && b == nil:
		return 0
	case a == nil:
		return 1
	case b == nil:
		return -1
	}
	switch t.Kind {
	case Int, Date, Time, Timestamp:
		return cmp.Compare(a.Int(), b.Int())
	case Float: // NaN is last in Postgres, and first for cmp
		return cmp.Compare(-b.Float(), -a.Float())
	case Other:
		if t.Compares != ByOrder {
			break
		}
		fallthrough
	case Numeric, Enum:
		var x, y [32]byte
		return bytes.Compare(t.appendAscending(x[:0], a), t.appendAscending(y[:0], b))
	}
	if t.Collated {
		return collate.Root().Compare(t.Fold.Apply(a), t.Fold.Apply(b))
	} else if t.Fold != "" {
		return t.Fold.compare(a, b)
	}
	return bytes.Compare(a, b)
}

// Equal reports whether two cells are the same value; NULL equals only NULL.
func (t *Type) Equal(a, b Cell) bool {
	if t.Fold != "" && a != nil && b != nil {
		return t.Fold.compare(a, b) == 0
	} else if !t.Canonical() {
		return t.Compare(a, b) == 0
	}
	return a.Same(b)
}

// Same reports whether two cells have the same bytes, and are both NULL or both not.
func (c Cell) Same(other Cell) bool { return bytes.Equal(c, other) && (c == nil) == (other == nil) }

// Compare orders two rows of the table.
func (t *Table) Compare(order []Sort, a, b Row) int {
	for _, s := range order {
		if c := s.Compare(t, t.Cell(a, s.Column), t.Cell(b, s.Column)); c != 0 {
			return c
		}
	}
	return 0
}

// Compare orders two cells of the Sort's column. The Sort must have no Path.
func (s Sort) Compare(t *Table, a, b Cell) int {
	if s.Desc != (s.NullsLow && (a == nil || b == nil)) {
		a, b = b, a
	}
	return t.Type(s.Column).Compare(a, b)
}

// AppendKey adds bytes to dst that sort as Compare does, with all that Type.AppendSortKey promises.
func (s Sort) AppendKey(dst []byte, t *Table, c Cell) []byte {
	switch {
	case s.Path != "":
		return appendPartKey(dst, s.Path.scalarOf(c))
	case c != nil || !s.NullsLow:
		return t.Type(s.Column).AppendSortKey(dst, c, s.Desc)
	case s.Desc:
		return append(dst, ^byte(tagLowNull))
	}
	return append(dst, tagLowNull)
}

// AppendKeyStart adds to dst the first bytes of a row's sort key in an order: all of them, or exactly enough.
func (t *Table) AppendKeyStart(dst []byte, order []Sort, r Row, enough int) []byte {
	end := len(dst) + enough
	for _, s := range order {
		if c, of := t.Cell(r, s.Column), t.Type(s.Column); of.Collated && c != nil {
			start := len(dst)
			if dst = of.appendCollatedKey(dst, c, end-start); s.Desc {
				invert(dst[start:])
			}
		} else {
			dst = s.AppendKey(dst, t, c)
		}
		if len(dst) >= end {
			return dst[:end]
		}
	}
	return dst
}

// appendCollatedKey gets at least enough bytes right.
func (t *Type) appendCollatedKey(dst []byte, c Cell, enough int) []byte {
	return append(collate.Root().AppendKeyStart(append(dst, tagValue), t.Fold.Apply(c), enough), 0)
}

// AppendSortKey adds the place of r in the index to dst.
func (x *Index) AppendSortKey(dst []byte, r Row) []byte {
	for _, s := range x.Order {
		dst = s.AppendKey(dst, x.Table, x.Table.Cell(r, s.Column))
	}
	return dst
}

// AppendKeySortKey adds to dst the place, in the primary index, of the row with these key cells.
func (t *Table) AppendKeySortKey(dst []byte, key Row) []byte {
	for _, column := range t.Key {
		var c Cell
		c, key = key.Next()
		dst = t.Type(column).AppendSortKey(dst, c, false)
	}
	return dst
}

// AppendSortKey adds bytes to dst that sort as the cell does. Equal values give equal bytes, and no value's bytes are
// a prefix of another's. The first byte is never 0xff, so appending 0xff to a prefix gives a bound past all its keys.
func (t *Type) AppendSortKey(dst []byte, c Cell, desc bool) []byte {
	start := len(dst)
	dst = t.appendAscending(dst, c)
	if desc {
		invert(dst[start:])
	}
	return dst
}

// AppendJoinKey adds bytes to dst that are equal for equal values, in any two columns that can be joined. Unlike a sort
// key, they do not depend on which order a text column has.
func (t *Type) AppendJoinKey(dst []byte, c Cell) []byte {
	if t.Collated {
		plain := *t
		plain.Collated = false
		return plain.appendAscending(dst, c)
	}
	return t.appendAscending(dst, c)
}

// First bytes of sort keys. Integers use 0x78 to 0x87, for their sign and length.
const (
	tagLowNull       = 0x08
	tagMinusInfinity = 0x10
	tagNegative      = 0x20
	tagValue         = 0x80
	tagPositive      = 0x90
	tagInfinity      = 0xa0
	tagNaN           = 0xb0
	tagNull          = 0xf0
)

func (t *Type) appendAscending(dst []byte, c Cell) []byte {
	if c == nil {
		return append(dst, tagNull)
	}
	switch t.Kind {
	case Int, Date, Time, Timestamp:
		return appendIntKey(dst, c)
	case Enum:
		return appendSmallKey(dst, slices.IndexFunc(t.Labels, func(label string) bool { return label == string(c) }))
	case Float:
		return appendFloatKey(dst, c.Float())
	case Numeric:
		return appendNumericKey(dst, c)
	case Bool, UUID:
		return append(append(dst, tagValue), c...)
	case Bytes:
		dst = append(dst, tagValue)
		for _, b := range c {
			dst = append(dst, b)
			if b == 0 {
				dst = append(dst, 1)
			}
		}
		return append(dst, 0, 0)
	}
	if t.Compares == ByOrder {
		return appendIntervalKey(dst, c)
	} else if t.Collated {
		return t.appendCollatedKey(dst, c, math.MaxInt)
	}
	return append(append(append(dst, tagValue), t.Fold.Apply(c)...), 0) // Postgres allows no NUL in text
}

func appendIntKey(dst []byte, c Cell) []byte {
	if c[0] >= 0x80 {
		return append(append(dst, tagValue-byte(len(c))), c...)
	}
	return append(append(dst, tagValue-1+byte(len(c))), c...)
}

func appendSmallKey(dst []byte, v int) []byte {
	var cell [8]byte
	return appendIntKey(dst, AppendInt(cell[:0], int64(v)))
}

func appendFloatKey(dst []byte, v float64) []byte {
	switch {
	case math.IsNaN(v):
		return append(dst, tagNaN)
	case v == 0:
		return append(dst, tagValue)
	case v < 0:
		return binary.BigEndian.AppendUint64(append(dst, tagNegative), ^math.Float64bits(v))
	}
	return binary.BigEndian.AppendUint64(append(dst, tagPositive), math.Float64bits(v))
}

// appendNumericKey writes the sign, the decimal exponent and the significant digits.
func appendNumericKey(dst []byte, text []byte) []byte {
	switch string(text) {
	case "NaN":
		return append(dst, tagNaN)
	case "Infinity":
		return append(dst, tagInfinity)
	case "-Infinity":
		return append(dst, tagMinusInfinity)
	}
	text, negative := bytes.CutPrefix(text, []byte("-"))
	whole, fraction, _ := bytes.Cut(text, []byte("."))
	whole, fraction = bytes.TrimLeft(whole, "0"), bytes.TrimRight(fraction, "0")
	exponent := len(whole)
	switch {
	case len(whole) == 0 && len(fraction) == 0:
		return append(dst, tagValue)
	case len(whole) == 0:
		significant := bytes.TrimLeft(fraction, "0")
		exponent, fraction = len(significant)-len(fraction), significant
	case len(fraction) == 0:
		whole = bytes.TrimRight(whole, "0")
	}
	start := len(dst)
	dst = appendSmallKey(append(dst, tagPositive), exponent)
	dst = append(append(append(dst, whole...), fraction...), 0)
	if negative {
		invert(dst[start:])
		dst[start] = tagNegative
	}
	return dst
}

func invert(b []byte) {
	for i := range b {
		b[i] = ^b[i]
	}
}
