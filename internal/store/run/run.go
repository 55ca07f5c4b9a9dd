// Package run keeps some rows of one table, with all the table's indexes, in a sorted file that never changes.
//
// The file is mapped, and rows are read in place. Every entry of every index points straight at its row. A row that is
// replaced or deleted is marked dead, in memory, from a tick onwards (marks.go). So there are no tombstones, and the
// runs of a table can be read and merged in any order. An index that the node adds later is a side file beside the run
// (side.go).
//
//	file       the primary index's leaves, each after its rows, and its directory; the other indexes likewise;
//	           the contents; the footer
//	row        checksum (4), length and version less the floor (varints), cells
//	footer     the floor, which no row's version is below (8); where the contents start (8)
//
// Open checks the whole file. A row or a leaf is checked again each time that it is read, since its page may have come
// from the disk again. A read that meets damage panics, so call reads under Guard or Recover.
//
// One goroutine at a time may mark rows dead. Any number may read meanwhile.
package run

import (
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"os"
	"runtime/debug"
	"sync/atomic"

	"github.com/levada-sync/levada/internal/row"
	"github.com/levada-sync/levada/internal/store/filter"
	"github.com/levada-sync/levada/internal/sys/mapped"
)

// ErrDamaged means that stored bytes are not what was written.
var ErrDamaged = errors.New("the copy is damaged")

const footerSize = 16

var (
	le         = binary.LittleEndian
	castagnoli = crc32.MakeTable(crc32.Castagnoli)
)

// Checksum continues a checksum, which starts at 0.
func Checksum(sum uint32, b []byte) uint32 { return crc32.Update(sum, castagnoli, b) }

// Seal is the size and the checksum that a file must have to be trusted.
type Seal struct {
	Size int64
	Sum  uint32
}

// Ref is where a row starts in its file.
type Ref = uint64

// Run is an open file.
type Run struct {
	Mapping
	Seal  Seal
	Table *row.Table

	floor     uint64 // no row's version is lower
	indexes   []Index
	memory    []byte // holds the indexes' levels and marks
	deaths    []byte
	rowEnds   []Ref // where each primary leaf starts; in memory, since no leaf confirms what a Sieve concludes from it
	rowBytes  int   // of an average row
	rowLines  int   // cache lines that a typical row touches
	wholeKeys bool  // its filters cannot be asked for the start of a key
	dead      int
	doomed    atomic.Int32 // how many sets of its rows are open
	pruning   atomic.Pointer[[]prune]
}

// Guard runs f, and returns as an error any damage that it meets, a fault in a mapped file included.
func Guard(f func() error) (err error) {
	defer Recover(debug.SetPanicOnFault(true), &err)
	return f()
}

// Recover is Guard without a closure: defer Recover(debug.SetPanicOnFault(true), &err). It keeps an earlier error.
func Recover(panicOnFault bool, err *error) {
	debug.SetPanicOnFault(panicOnFault)
	if cause := recover(); cause != nil && *err == nil {
		*err = fmt.Errorf("%w: %v", ErrDamaged, cause)
	}
}

// Open maps a file and checks all of it, which also brings it into memory.
func Open(path string, t *row.Table, seal Seal) (*Run, error) {
	r := &Run{Mapping: Mapping{table: t.Name}, Seal: seal, Table: t}
	sum, err := r.open(path)
	switch {
	case err != nil:
	case r.Size() != seal.Size:
		err = fmt.Errorf("%w: the file has %d bytes, not %d", ErrDamaged, r.Size(), seal.Size)
	case sum != seal.Sum:
		err = fmt.Errorf("%w: the file fails its checksum", ErrDamaged)
	default:
		err = Guard(r.load)
	}
	if err != nil {
		r.Close()
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	return r, nil
}

func (r *Run) load() error {
	end := len(r.data) - footerSize
	r.floor = le.Uint64(r.data[end:])
	return r.loadContents(r.data[le.Uint64(r.data[end+8:]):end:end])
}

// Close frees the run's memory. No row that was read from it may be touched afterwards.
func (r *Run) Close() {
	mapped.Free(r.data)
	mapped.Free(r.memory)
	mapped.Free(r.deaths)
}

// Rows returns how many rows the file has, dead or not.
func (r *Run) Rows() int { return r.indexes[0].entries }

// Index returns one of the table's indexes, by its number.
func (r *Run) Index(number int) *Index { return &r.indexes[number] }

// Floor returns a version that no row's is below.
func (r *Run) Floor() uint64 { return r.floor }

// SetFloor moves every row's version with the floor, in the run's file too, which it does not sync. It changes the Seal.
// Nobody may be reading the run.
func (r *Run) SetFloor(path string, floor uint64) error {
	file, err := os.OpenFile(path, os.O_WRONLY, 0)
	if err != nil {
		return err
	}
	var was, now [footerSize]byte
	le.PutUint64(was[:], r.floor)
	le.PutUint64(now[:], floor)
	_, err = file.WriteAt(now[:8], r.Seal.Size-footerSize)
	// A CRC is linear, so the change in the file's follows from the change in its last bytes alone.
	r.floor, r.Seal.Sum = floor, r.Seal.Sum^Checksum(0, was[:])^Checksum(0, now[:])
	return errors.Join(err, file.Close())
}

// Leaves returns how many its indexes have.
func (r *Run) Leaves() (n int) {
	for i := range r.indexes {
		n += r.indexes[i].leaves
	}
	return n
}

// Dead returns how many rows are dead. It must not be called during a MarkDead.
func (r *Run) Dead() int { return r.dead }

// Row returns a row and its version.
func (r *Run) Row(at Ref) (row.Row, uint64) {
	b := r.data[at:]
	length, start := uvarint(b, crc32.Size)
	version, start := uvarint(b, start)
	end := start + int(length)
	r.check(at, 0, b[:end])
	return b[start:end:end], r.floor + version
}

func uvarint(b []byte, at int) (v uint64, next int) {
	for shift := 0; ; shift += 7 {
		c := b[at]
		v, at = v|uint64(c&0x7f)<<shift, at+1
		if c < 0x80 {
			return v, at
		}
	}
}

// Find returns the row with a primary sort key, if it is alive at a tick.
func (r *Run) Find(key []byte, hash filter.Hash, tick uint64) (Ref, bool) {
	_, at, ok := r.Locate(key, hash, tick)
	return at, ok
}

// Locate is Find, and also returns the row's position in the primary index.
func (r *Run) Locate(key []byte, hash filter.Hash, tick uint64) (position int, at Ref, ok bool) {
	x := &r.indexes[0]
	if !x.filter.MayHave(hash) {
		return 0, 0, false
	}
	position, at, ok = x.find(x.locate(key), key)
	if !ok || x.marks.deadAt(position/leafEntries, tick)>>(position%leafEntries)&1 != 0 || r.prunedAt(at, tick) {
		return 0, 0, false
	}
	mapped.Prefetch(&r.data[at], r.rowLines)
	return position, at, true
}

// FilterSpan returns where an index's filter knows of a hash.
func (r *Run) FilterSpan(number int, hash filter.Hash) mapped.Span {
	return r.indexes[number].filter.Span(hash)
}
