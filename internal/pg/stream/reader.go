// Package stream owns the connection to a replication slot, and the framing of what pgoutput sends on it. It knows
// nothing of schemas: the messages' meaning is package tail's business.
//
// It promises that no message in memory is much longer than MaxRowBytes, whatever Postgres sends.
//
// One goroutine reads a Conn, while another sends its status.
package stream

import (
	"bytes"
	"encoding/binary"
	"errors"
	"time"
)

// ErrMalformed means that a message is not as Postgres's protocol has it.
var ErrMalformed = errors.New("malformed message from Postgres")

// Epoch is the time from which Postgres counts.
var Epoch = time.Date(2000, 1, 1, 0, 0, 0, 0, time.UTC)

// Reader reads Postgres's binary formats. Reading past the end gives zeros and sets Short.
type Reader struct {
	Rest  []byte
	Short bool
}

// Take reads n bytes.
func (w *Reader) Take(n int) []byte {
	if uint(n) > uint(len(w.Rest)) {
		w.Rest, w.Short = nil, true
		return nil
	}
	taken := w.Rest[:n]
	w.Rest = w.Rest[n:]
	return taken
}

func (w *Reader) fixed(n int) []byte {
	if b := w.Take(n); b != nil {
		return b
	}
	return zeros[:n]
}

var zeros [8]byte

func (w *Reader) Byte() byte     { return w.fixed(1)[0] }
func (w *Reader) Int16() int     { return int(int16(binary.BigEndian.Uint16(w.fixed(2)))) }
func (w *Reader) Int32() int     { return int(int32(w.Uint32())) }
func (w *Reader) Uint32() uint32 { return binary.BigEndian.Uint32(w.fixed(4)) }
func (w *Reader) Uint64() uint64 { return binary.BigEndian.Uint64(w.fixed(8)) }

// Time reads a timestamp.
func (w *Reader) Time() time.Time { return Epoch.Add(time.Duration(w.Uint64()) * time.Microsecond) }

// Text reads a string that ends with a zero byte.
func (w *Reader) Text() []byte {
	text := w.Take(bytes.IndexByte(w.Rest, 0))
	w.Take(1)
	return text
}

// Value reads a length and that many bytes. It returns nil for NULL.
func (w *Reader) Value() []byte {
	switch size := w.Int32(); size {
	case -1:
		return nil
	case omittedLength:
		return omitted[:]
	default:
		return w.Take(size)
	}
}

// ReadBegin returns the transaction that a message begins, if it does, and where its commit record starts.
func ReadBegin(message []byte) (xid uint32, position uint64, ok bool) {
	w := Reader{Rest: message}
	if w.Byte() != 'B' {
		return 0, 0, false
	}
	position = w.Uint64()
	w.Take(8) // its time
	xid = w.Uint32()
	return xid, position, !w.Short
}

// Relation is a table as the stream describes it.
type Relation struct {
	Own     string // its name, if it is one of Levada's own tables that clients do not see
	Columns []Column
}

// Column is one of a Relation.
type Column struct {
	Name       string
	OID        uint32 // of its type
	InIdentity bool
}

// ReadRelation reads what follows the OID in a message that describes a table.
func ReadRelation(w *Reader) *Relation {
	namespace, name, identity := string(w.Text()), string(w.Text()), w.Byte()
	r := &Relation{}
	if namespace == "levada" && name != "ledger" {
		r.Own = name
	}
	for width := w.Int16(); len(r.Columns) < width && !w.Short; w.Take(4) { // the type's modifier
		inIdentity := w.Byte() == 1 || identity == 'f'
		r.Columns = append(r.Columns, Column{string(w.Text()), w.Uint32(), inIdentity})
	}
	return r
}
