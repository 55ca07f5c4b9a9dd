package wal

import (
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"slices"

	pgstream "github.com/levada-sync/levada/internal/pg/stream"
)

// The formats are those of Postgres's xlog_internal.h and xlogrecord.h, on a little-endian machine of 64 bits.
// Another machine's fail the first check of a page or a record.
const (
	pageBytes                  = 8192
	shortHeader, longHeader    = 24, 40 // of a page, and of a segment's first
	recordHeader, checksumAt   = 24, 20
	longestRecord              = 64 << 20
	continuesRecord            = 1 // a flag of a page
	managerXLOG, switchSegment = 0, 0x40
)

// pageMagic changes whenever the WAL's format does. A release that is not listed here is not read.
var pageMagic = map[int]uint16{15: 0xd110, 16: 0xd113, 17: 0xd116, 18: 0xd118}

var (
	errFormat  = errors.New("the WAL is not in a format that Levada knows")
	le         = binary.LittleEndian
	castagnoli = crc32.MakeTable(crc32.Castagnoli)
)

// record is valid until the next one is read.
type record struct {
	xid           uint32
	manager, info byte
	pages         []page // that it changes, in the main files of relations
	main          []byte
}

type page struct{ database, file, number uint32 }

// reader cuts the WAL's bytes into records, and checks each page's header and each record's checksum.
type reader struct {
	from         io.Reader
	at           uint64
	magic        uint16
	segmentBytes uint64

	header [longHeader]byte
	bytes  []byte
	record record
}

func (r *reader) read(into []byte) error {
	r.at += uint64(len(into))
	_, err := io.ReadFull(r.from, into)
	return err
}

func (r *reader) skipTo(position uint64) (err error) {
	for r.at < position && err == nil {
		r.bytes = slices.Grow(r.bytes[:0], pageBytes)
		err = r.read(r.bytes[:min(position-r.at, pageBytes)])
	}
	return err
}

// enterPage reads a page's header, and returns how much is left of the record that it continues.
func (r *reader) enterPage() (continued uint32, _ error) {
	start, header := r.at, r.header[:shortHeader]
	if start%r.segmentBytes == 0 {
		header = r.header[:longHeader]
	}
	if err := r.read(header); err != nil {
		return 0, err
	} else if le.Uint16(header) != r.magic || le.Uint64(header[8:]) != start {
		return 0, fmt.Errorf("%w: the page at %x", errFormat, start)
	} else if le.Uint16(header[2:])&continuesRecord == 0 {
		return 0, nil
	}
	return le.Uint32(header[16:]), nil
}

// next reads the record that starts here, and stops where another may start.
func (r *reader) next() (*record, error) {
	if r.at%pageBytes == 0 {
		if _, err := r.enterPage(); err != nil {
			return nil, err
		}
	}
	start := r.at
	malformed := func() (*record, error) { return nil, fmt.Errorf("%w: the record at %x", errFormat, start) }
	if err := r.read(r.header[:4]); err != nil {
		return nil, err
	}
	size := int(le.Uint32(r.header[:]))
	if size < recordHeader || size > longestRecord {
		return malformed()
	}
	b := append(slices.Grow(r.bytes[:0], size+8), r.header[:4]...)
	for r.bytes = b; len(b) < size; {
		if r.at%pageBytes == 0 {
			if continued, err := r.enterPage(); err != nil {
				return nil, err
			} else if int(continued) != size-len(b) {
				return malformed()
			}
		}
		end := min(align(size, 8), len(b)+int(pageBytes-r.at%pageBytes))
		if err := r.read(b[len(b):end]); err != nil {
			return nil, err
		}
		b = b[:end]
	}
	sum := crc32.Update(crc32.Checksum(b[recordHeader:size], castagnoli), castagnoli, b[:checksumAt])
	if sum != le.Uint32(b[checksumAt:]) || !r.record.parse(b[:size]) {
		return malformed()
	}
	if r.record.manager == managerXLOG && r.record.info == switchSegment {
		return &r.record, r.skipTo(align(r.at, r.segmentBytes))
	}
	return &r.record, nil
}

func align[N int | uint64](n, to N) N { return (n + to - 1) / to * to }

// fields reads little-endian numbers.
type fields struct{ pgstream.Reader }

func (f *fields) uint16() int    { return int(f.Byte()) | int(f.Byte())<<8 }
func (f *fields) uint32() uint32 { return uint32(f.uint16()) | uint32(f.uint16())<<16 }

func (r *record) parse(b []byte) bool {
	const (
		shortMain, longMain, origin, topXID, lastPage = 255, 254, 253, 252, 32 // what a part of the header is
		forkBits, hasImage, sameRelation              = 0x0f, 0x10, 0x80       // flags of a page
		hasHole, compressed                           = 0x01, 0x1c             // and of its image
	)
	r.xid, r.info, r.manager, r.pages = le.Uint32(b[4:]), b[16]&0xf0, b[17], r.pages[:0]
	f := fields{pgstream.Reader{Rest: b[recordHeader:]}}
	var data, main int // the bytes that follow the headers
	var p page
	for main == 0 && len(f.Rest) > data {
		switch part := f.Byte(); {
		case part == shortMain:
			main = int(f.Byte())
		case part == longMain:
			main = int(f.uint32())
		case part == origin:
			f.Take(2)
		case part == topXID:
			f.Take(4)
		case part > lastPage:
			return false
		default:
			flags := f.Byte()
			if data += f.uint16(); flags&hasImage != 0 {
				data += f.uint16()
				f.Take(2)
				if image := f.Byte(); image&hasHole != 0 && image&compressed != 0 {
					f.Take(2)
				}
			}
			if flags&sameRelation == 0 {
				f.Take(4) // the tablespace, which a whole database can leave with no trace in its catalog
				p.database, p.file = f.uint32(), f.uint32()
			}
			if p.number = f.uint32(); flags&forkBits == 0 {
				r.pages = append(r.pages, p)
			}
		}
	}
	f.Take(data)
	r.main = f.Rest
	return !f.Short && len(r.main) == main
}
