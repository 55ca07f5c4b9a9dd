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
//	footer     a pointer to the contents (16); the floor, which no row's version is below (8)
//
// Open reads and checks only the contents and the footer. A row, a leaf or a line of a filter is checked each time that it
// is read, since its page may have come from the disk again. A read that meets damage panics, so call reads under Guard
// or Recover. Each read takes the turn in which it waits for pages that are not in memory, which may be nil.
//
// One goroutine at a time may mark the entries of an index dead. Any number may read meanwhile.
package run

import (
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"log/slog"
	"runtime"
	"runtime/debug"
	"sync/atomic"

	"github.com/levada-sync/levada/internal/row"
	"github.com/levada-sync/levada/internal/store/filter"
	"github.com/levada-sync/levada/internal/sys/mapped"
	"github.com/levada-sync/levada/internal/sys/pager"
)

// ErrDamaged means that stored bytes are not what was written.
var ErrDamaged = errors.New("the copy is damaged")

// Damaged returns an ErrDamaged with a reason.
func Damaged(format string, args ...any) error {
	return fmt.Errorf("%w: %s", ErrDamaged, fmt.Sprintf(format, args...))
}

const floorSize, footerSize = 8, pointerSize + 8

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
	Seal   Seal
	Table  *row.Table
	Prunes Prunes
	// DeadCells is about the bytes of the dead rows' cells. Marks do not tell that, so whoever saves those saves this too.
	DeadCells atomic.Int64

	floor     uint64 // no row's version is lower
	indexes   []Index
	memory    []byte // holds the indexes' marks
	deaths    []byte
	rowEnds   func() []Ref // where each primary leaf starts
	rowBytes  int          // of an average row
	rowLines  int          // cache lines that a typical row touches
	wholeKeys bool         // its filters cannot be asked for the start of a key
	dead      int
	dying     *[]dying // see Deaths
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
		// A length is read before its checksum, so damage can look like a bug. Either way the copy cannot be trusted.
		if _, unforeseen := cause.(runtime.Error); unforeseen {
			slog.Error("a read of the copy failed; unless the disk is faulty, report this as a bug", "panic", cause, "stack", string(debug.Stack()))
		}
	}
}

// Open maps a file, which takes no longer for a large one. Without a pager it reads all of the file, which then stays in
// memory as far as the kernel lets it.
func Open(path string, t *row.Table, seal Seal, p *pager.Pager) (*Run, error) {
	r := newRun(t, seal)
	return r.load(path, r.openSaved(path, pagerOf(t, p)))
}

func newRun(t *row.Table, seal Seal) *Run {
	return &Run{Mapping: Mapping{table: t.Name, sum: seal.Sum}, Seal: seal, Table: t}
}

// pagerOf keeps the ledger in memory: it has one small row for each device, and is read under the engine's lock.
func pagerOf(t *row.Table, p *pager.Pager) *pager.Pager {
	if t.ID == row.LedgerTable {
		return nil
	}
	return p
}

// load reads the contents, unless the file could not be opened.
func (r *Run) load(path string, err error) (*Run, error) {
	if err == nil && r.Size() != r.Seal.Size {
		err = fmt.Errorf("%w: the file has %d bytes, not %d", ErrDamaged, r.Size(), r.Seal.Size)
	} else if err == nil {
		err = Guard(func() error {
			contents := r.contents(footerSize)
			r.floor = le.Uint64(r.data[len(r.data)-floorSize:])
			return r.loadContents(contents)
		})
	}
	if err != nil {
		r.Close()
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	return r, nil
}

// Close frees the run's memory. No row that was read from it may be touched afterwards.
func (r *Run) Close() {
	r.File.Close()
	mapped.Free(r.memory)
	mapped.Free(r.deaths)
}

// Rows returns how many rows the file has, dead or not.
func (r *Run) Rows() int { return r.indexes[0].entries }

// Index returns one of the table's indexes, by its number.
func (r *Run) Index(number int) *Index { return &r.indexes[number] }

// Floor returns a version that no row's is below.
func (r *Run) Floor() uint64 { return r.floor }

// Leaves returns how many its indexes have.
func (r *Run) Leaves() (n int) {
	for i := range r.indexes {
		n += r.indexes[i].leaves
	}
	return n
}

// Dead returns how many rows are dead. It must not be called during a MarkDead.
func (r *Run) Dead() int { return r.dead }

// DeadBytes estimates how much of the file the dead rows take, with their entries. It must not be called during a MarkDead.
func (r *Run) DeadBytes() int64 {
	const usualHead = crc32.Size + 3
	besideCells := r.Seal.Size/int64(r.Rows()) - int64(r.rowBytes) + usualHead
	return min(r.DeadCells.Load()+int64(r.dead)*besideCells, r.Seal.Size)
}

// Row returns a row and its version.
func (r *Run) Row(at Ref) (row.Row, uint64) { return r.RowIn(nil, at) }

// RowIn is Row in a turn.
func (r *Run) RowIn(t *pager.Turn, at Ref) (row.Row, uint64) {
	r.Need(t, at, r.rowEnd(at))
	b := r.data[at:]
	length, start := uvarint(b, crc32.Size)
	version, start := uvarint(b, start)
	end := start + int(length)
	r.Need(t, at, at+uint64(end))
	r.check(at, 0, b[:end])
	return b[start:end:end], r.floor + version
}

// rowEnd guesses where a row ends. A few huge rows must not make it read far past every other.
func (r *Run) rowEnd(at Ref) uint64 { return at + uint64(min(r.rowBytes, 8<<10)) }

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
	_, at, ok := r.Locate(nil, key, hash, tick)
	return at, ok
}

// Locate is Find, and also returns the row's position in the primary index.
func (r *Run) Locate(t *pager.Turn, key []byte, hash filter.Hash, tick uint64) (position int, at Ref, ok bool) {
	x := &r.indexes[0]
	if !x.mayHaveKey(t, key, hash) {
		return 0, 0, false
	}
	position, at, ok = x.find(t, x.locate(t, key), key)
	if !ok || x.marks.isDead(position, tick) || r.prunedAt(t, at, tick) {
		return 0, 0, false
	}
	mapped.Prefetch(&r.data[at], r.rowLines)
	return position, at, true
}

// FilterSpan returns where an index's filter knows of a hash.
func (r *Run) FilterSpan(number int, hash filter.Hash) mapped.Span {
	return r.indexes[number].filter.Span(hash)
}
