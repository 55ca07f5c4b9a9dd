package cell

import (
	"bytes"
	"encoding/hex"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/jackc/pgx/v5"

	"github.com/levada-sync/levada/internal/pg/stream"
	"github.com/levada-sync/levada/internal/row"
)

// Only Postgres can print a value of a type that we do not know, so such a value has to reach us as text. A first copy
// and a backfill ask for the text of just those columns. The replication stream has one form for all columns: it is binary
// (cell.go) unless some synced column needs text. This file reads text as Postgres prints it under pg.SessionSettings.
// Both forms of a value give the same cell, or the same error.

const maxDimensions = 6 // of an array, as in Postgres

// NeedsText reports whether we cannot read the binary form of a type.
func NeedsText(t *row.Type) bool {
	return t.Kind == row.Other || t.Kind == row.Array && t.Elem.Kind == row.Other
}

// SelectList returns SQL for a table's columns, each in the form that AppendValue reads.
func SelectList(t *row.Table) string {
	columns := make([]string, len(t.Columns))
	for i, c := range t.Columns {
		if columns[i] = "t." + (pgx.Identifier{c.Name}).Sanitize(); NeedsText(&c.Type) {
			columns[i] = textSQL(columns[i])
		}
	}
	return strings.Join(columns, ", ")
}

// textSQL prints a column as the stream does. A cast to text would not: it gives an inet its mask, for one. And a
// composite value whose fields are all NULL passes "is null".
func textSQL(column string) string {
	return fmt.Sprintf("case when pg_catalog.num_nulls(%s) operator(pg_catalog.=) 0 then pg_catalog.format('%%s', %[1]s) end", column)
}

// AppendText adds to a row the cell for a value as Postgres prints it, or for nil, which is NULL.
func AppendText(dst row.Row, t *row.Type, text []byte) (_ row.Row, err error) {
	var buffer [16]byte
	cell := row.Cell(text)
	if text == nil {
		return dst.Append(nil), nil
	} else if len(text) > maxTextBytes {
		return dst, ErrTooLarge
	}
	switch t.Kind {
	case row.Bool:
		cell = buffer[:1]
		if string(text) == "t" {
			cell[0] = 1
		}
	case row.Int:
		var v int64
		v, err = strconv.ParseInt(string(text), 10, 64)
		cell = row.AppendInt(buffer[:0], v)
	case row.Float:
		var v float64
		v, err = strconv.ParseFloat(string(text), t.FloatBits())
		cell = row.AppendFloat(buffer[:0], v)
	case row.Date, row.Time, row.Timestamp:
		var v int64
		v, err = parseMoment(t.Kind, text)
		cell = row.AppendInt(buffer[:0], v)
	case row.UUID:
		cell, err = appendUUID(buffer[:0], text)
	case row.Bytes:
		cell, err = hex.AppendDecode(buffer[:0], bytes.TrimPrefix(text, []byte(`\x`)))
	case row.Array:
		return appendArrayText(dst, t.Elem, text)
	case row.Text, row.Enum: // whose binary form is their text
		return AppendValue(dst, t, text)
	}
	if err != nil {
		return dst, ErrMalformed
	} else if len(cell) > MaxValueBytes {
		return dst, ErrTooLarge
	}
	return dst.Append(cell), nil
}

func appendUUID(dst, text []byte) (_ []byte, err error) {
	for group := range bytes.SplitSeq(text, []byte("-")) {
		if dst, err = hex.AppendDecode(dst, group); err != nil {
			return dst, err
		}
	}
	if len(dst) != 16 {
		return dst, ErrMalformed
	}
	return dst, nil
}

// parseMoment reads "2026-01-31", "13:45:00.5" or "2026-01-31 13:45:00.5+00", each perhaps followed by " BC".
func parseMoment(kind row.Kind, text []byte) (int64, error) {
	switch string(text) {
	case "infinity":
		return row.Infinity, nil
	case "-infinity":
		return row.MinusInfinity, nil
	}
	text, beforeChrist := bytes.CutSuffix(text, []byte(" BC"))
	text = bytes.TrimSuffix(text, []byte("+00"))
	var fields [7]int // year, month, day, hour, minute, second, microsecond
	at, scale := 0, 100_000
	if kind == row.Time {
		at = 3
	}
	for _, c := range text {
		switch digit := int(c - '0'); {
		case digit <= 9 && at == 6:
			fields[at], scale = fields[at]+digit*scale, scale/10
		case digit <= 9:
			fields[at] = fields[at]*10 + digit
		case at < 6 && c == "-- ::."[at]:
			at++
		default:
			return 0, ErrMalformed
		}
	}
	micros := int64((fields[3]*60+fields[4])*60+fields[5])*1e6 + int64(fields[6])
	if kind == row.Time {
		return micros, nil
	}
	if beforeChrist {
		fields[0] = 1 - fields[0]
	}
	seconds := time.Date(fields[0], time.Month(fields[1]), fields[2], 0, 0, 0, 0, time.UTC).Unix() - stream.Epoch.Unix()
	if kind == row.Date {
		return seconds / (24 * 60 * 60), nil
	}
	return seconds*1e6 + micros, nil
}

// appendArrayText reads such text as {1,NULL}, {{"a b"},{c}} or [0:1]={5,6}.
func appendArrayText(dst row.Row, elem *row.Type, text []byte) (_ row.Row, err error) {
	var bounds []byte
	if bytes.HasPrefix(text, []byte("[")) {
		bounds, text, _ = bytes.Cut(text, []byte("="))
	}
	rank := len(text) - len(bytes.TrimLeft(text, "{"))
	if string(text) == "{}" {
		return dst.Append(row.AppendArray(nil, nil, nil)), nil
	} else if rank == 0 || rank > maxDimensions {
		return dst, ErrMalformed
	}
	dims, elements := make([]row.Dimension, rank, maxDimensions), make(row.Row, 0, len(text))
	// All the lists at one depth have the same length, so the last of them gives it.
	var size arraySize
	for depth := 0; len(text) > 0 && err == nil; {
		switch c := text[0]; {
		case c == '{' && depth < rank:
			dims[depth] = row.Dimension{Length: 1, Lower: 1}
			depth, text = depth+1, text[1:]
		case depth == 0 || c == '{':
			err = ErrMalformed
		case c == '}':
			depth, text = depth-1, text[1:]
		case c == ',':
			dims[depth-1].Length++
			text = text[1:]
		default:
			var element []byte
			element, text = CutElement(text)
			start := len(elements)
			if elements, err = AppendText(elements, elem, element); err == nil {
				err = size.add(elem, element, elements[start:].Cell(0))
			}
		}
	}
	for i := range dims {
		if len(bounds) > 0 {
			lower, _, _ := bytes.Cut(bounds[1:], []byte(":"))
			dims[i].Lower, _ = strconv.Atoi(string(lower))
			_, bounds, _ = bytes.Cut(bounds, []byte("]"))
		}
	}
	return dst.Append(row.AppendArray(make(row.Cell, 0, 16+len(elements)), dims, elements)), err
}

// CutElement splits off an array's element, without its quotes. It returns nil for NULL.
func CutElement(text []byte) (element, rest []byte) {
	if text[0] != '"' {
		end := slices.IndexFunc(text, func(c byte) bool { return c == ',' || c == '}' })
		if end < 0 {
			end = len(text)
		}
		if string(text[:end]) == "NULL" {
			return nil, text[end:]
		}
		return text[:end], text[end:]
	}
	element = []byte{}
	for i := 1; i < len(text); i++ {
		if text[i] == '"' {
			return element, text[i+1:]
		} else if text[i] == '\\' && i+1 < len(text) {
			i++
		}
		element = append(element, text[i])
	}
	return element, nil
}

// ParseRow makes a row of a table from its values as Postgres prints them.
func ParseRow(dst row.Row, t *row.Table, texts [][]byte) (_ row.Row, err error) {
	for i, text := range texts {
		if dst, err = AppendText(dst, t.Type(i), text); errors.Is(err, ErrTooLarge) {
			return dst, OversizedColumn(t.Columns[i].Name)
		} else if err != nil {
			return dst, err
		}
	}
	return dst, nil
}
