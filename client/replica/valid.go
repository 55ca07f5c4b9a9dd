package replica

import (
	"encoding/binary"

	"github.com/levada-sync/levada/internal/row"
)

// Package row trusts its bytes. These checks stand between it and what comes from a socket or a disk.

const maxDimensions = 6 // as in Postgres

func validType(t *row.Type) bool {
	return t.Kind != row.Array || t.Elem != nil && validType(t.Elem)
}

func validRow(t *row.Table, r row.Row) bool {
	if n, ok := r.Count(); !ok || n != len(t.Columns) || t.Families() != 0 && len(r.Cell(n-1)) != 1 {
		return false
	}
	for column := range t.Columns {
		var c row.Cell
		if c, r = r.Next(); !validCell(t.Type(column), c) {
			return false
		}
	}
	return true
}

func validCell(t *row.Type, c row.Cell) bool {
	if c == nil {
		return true
	}
	switch t.Kind {
	case row.Bool:
		return len(c) == 1
	case row.Int, row.Date, row.Time, row.Timestamp:
		return len(c) >= 1 && len(c) <= 8
	case row.Float:
		return len(c) == 8
	case row.Numeric:
		return len(c) > 0
	case row.UUID:
		return len(c) == 16
	case row.JSON:
		return len(c) > 0
	case row.Array:
		return validArray(t.Elem, c)
	}
	return true
}

func validArray(elem *row.Type, c row.Cell) bool {
	if len(c) == 0 || c[0] > maxDimensions {
		return false
	}
	dims, rest := int(c[0]), c[1:]
	want := uint64(min(dims, 1))
	for range dims {
		length, n := binary.Uvarint(rest)
		if n <= 0 || length == 0 || length > uint64(len(c)) {
			return false
		}
		_, m := binary.Varint(rest[n:])
		if want *= length; m <= 0 || want > uint64(len(c)) {
			return false
		}
		rest = rest[n+m:]
	}
	elements := row.Row(rest)
	if n, ok := elements.Count(); !ok || uint64(n) != want {
		return false
	}
	for len(elements) > 0 {
		if c, elements = elements.Next(); !validCell(elem, c) {
			return false
		}
	}
	return true
}
