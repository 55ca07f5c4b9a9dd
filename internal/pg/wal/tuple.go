package wal

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
	"unicode/utf8"

	pgstream "github.com/levada-sync/levada/internal/pg/stream"
)

// Column says how a column is stored. ColumnsSQL gives these.
type Column struct {
	Length, Align int // the length is -1 if each value has its own

	// Only the columns of the key have these. The type is a domain's base type.
	Place    int               // in the key, from 1
	Type     uint32            // its OID
	TypeName string            // as SQL
	Schema   string            // of the type, and so of its operators; as SQL
	Send     string            // its function for the binary format; empty if this role may not name the type
	Labels   map[uint32]string // of an enum
	UTF8     bool              // the database's encoding is that
}

// ColumnsSQL returns an expression for the Columns of a relation, given one for its OID and one for the names of its key's columns.
func ColumnsSQL(relation, key string) string {
	return `(select jsonb_agg(jsonb_build_object('length', attlen, 'align', 1 << position(attalign::text in 'csid') - 1)
			|| coalesce(keyed, '{}') order by attnum)
		from pg_attribute, array_position(` + key + `, attname::text) place left join lateral (
			with recursive base(id) as (select atttypid union select typbasetype from base join pg_type on oid = id)
			select jsonb_build_object('place', place, 'type', t.oid::int8, 'typeName', format('%s.%I', typnamespace::regnamespace, typname),
				'schema', pronamespace::regnamespace::text, 'utf8', utf8,
				'send', case when has_schema_privilege(typnamespace, 'usage') and has_schema_privilege(pronamespace, 'usage') then proname end,
				'labels', case when utf8 then (select jsonb_object_agg(oid, enumlabel) from pg_enum where enumtypid = t.oid) end)
			from base join pg_type t on t.oid = id and typtype <> 'd' join pg_proc p on p.oid = typsend,
				(select getdatabaseencoding() = 'UTF8') encoding(utf8)
			where place is not null
		) k(keyed) on true
		where attrelid = ` + relation + ` and attnum > 0)`
}

// Key has the values of a row's key, in Postgres's binary format.
type Key [][]byte

var errIllegibleKey = errors.New("a key in the WAL is compressed, or is not of a common type")

// keyOf reads a row as it is stored: see Postgres's htup_details.h. The WAL leaves out the start of its header.
func keyOf(columns []Column, tuple []byte) (key Key, _ error) {
	const fullHeader, countBits, hasNulls = 23, 0x7ff, 1
	f := fields{pgstream.Reader{Rest: tuple}}
	count, flags, start := f.uint16()&countBits, f.uint16(), int(f.Byte())
	present, bitmapBytes := f.Take(start-fullHeader), (count+7)/8*(flags&hasNulls)
	if f.Short || count > len(columns) || start != align(fullHeader+bitmapBytes, 8) {
		return nil, errFormat
	}
	size := len(f.Rest)
	for i, c := range columns {
		var stored []byte // nil for NULL, and for a value that is not plain
		if i < count && (bitmapBytes == 0 || present[i/8]>>(i%8)&1 != 0) {
			stored = c.take(&f, size-len(f.Rest))
		}
		if c.Place > 0 {
			key = append(key, make(Key, max(0, c.Place-len(key)))...)
			key[c.Place-1] = c.sent(stored)
		}
	}
	if f.Short || len(f.Rest) > 0 {
		return nil, errFormat
	} else if slices.ContainsFunc(key, func(value []byte) bool { return value == nil }) {
		return nil, fmt.Errorf("%w, or is missing", errIllegibleKey)
	}
	return key, nil
}

// take reads the value that follows an offset. It returns nil for one that is compressed.
func (c *Column) take(f *fields, offset int) []byte {
	if c.Length == -1 && len(f.Rest) > 0 && f.Rest[0]&1 != 0 { // a header of one byte, which is not aligned as padding is zero
		return f.Take(int(f.Byte()>>1) - 1)
	}
	if f.Take(align(offset, c.Align) - offset); c.Length != -1 {
		return f.Take(c.Length)
	}
	header := f.uint32()
	if value := f.Take(int(header>>2) - 4); header&3 == 0 {
		return value
	}
	return nil
}

// sent does what the type's function for the binary format would, or returns nil.
func (c *Column) sent(stored []byte) []byte {
	if stored == nil {
		return nil
	}
	value := bytes.Clone(stored)
	switch c.Send {
	case "boolsend", "int2send", "int4send", "int8send", "date_send", "time_send", "timestamp_send", "timestamptz_send":
		slices.Reverse(value)
		return value
	case "uuid_send", "byteasend":
		return value
	case "textsend", "varcharsend", "bpcharsend", "citextsend":
		if c.UTF8 && utf8.Valid(value) || !slices.ContainsFunc(value, func(b byte) bool { return b >= utf8.RuneSelf }) {
			return value
		}
	case "enum_send":
		if label, known := c.Labels[le.Uint32(value)]; known {
			return append([]byte{}, label...)
		}
	case "numeric_send":
		return sentNumeric(stored)
	}
	return nil
}

// sentNumeric follows Postgres's numeric.c. A short header has the sign, the scale and the weight in 1, 6 and 7 bits.
func sentNumeric(stored []byte) []byte {
	const kindBits, short, special, negative = 0xc000, 0x8000, 0xc000, 0x4000
	f := fields{pgstream.Reader{Rest: stored}}
	var weight, sign, scale int
	switch header := f.uint16(); header & kindBits {
	case special:
		sign = header
	case short:
		sign, scale, weight = header<<1&negative, header>>7&0x3f, header&0x3f-header&0x40
	default:
		sign, scale, weight = header&negative, header&^kindBits, f.uint16()
	}
	var value []byte
	for _, n := range []int{len(f.Rest) / 2, weight, sign, scale} {
		value = binary.BigEndian.AppendUint16(value, uint16(n))
	}
	for len(f.Rest) > 0 {
		value = binary.BigEndian.AppendUint16(value, uint16(f.uint16()))
	}
	if f.Short {
		return nil
	}
	return value
}
