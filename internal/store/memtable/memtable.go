// Package memtable holds the rows of the latest ticks, until a flush writes them to runs.
//
// Each ordered index of a table is a skip list, and each trigram index a chain of signature blocks. They all lie in one
// arena outside Go's heap, so the garbage collector never scans them. A row carries the ticks of its birth and of its
// death, and a read names the tick at which it wants the table. A reader of an earlier tick therefore needs no copy and
// no lock.
//
// One goroutine at a time may change an arena, though it may share out the Jobs. Any number may read it meanwhile.
package memtable

import (
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"unsafe"

	"github.com/levada-sync/levada/internal/row"
	"github.com/levada-sync/levada/internal/store/filter"
	"github.com/levada-sync/levada/internal/store/run"
	"github.com/levada-sync/levada/internal/sys/mapped"
)

const filterBytes = 512 << 10

// place counts 4-byte words from the start of the arena. Nothing is at 0.
type place = uint32

// record is followed by the row's node in each index, or 0 where it is left out, and then by its cells.
type record struct {
	born, died uint64
	version    uint64
	written    uint64 // the row's ref in the run that is being made of it
	length     uint64
}

const recordWords = place(unsafe.Sizeof(record{}) / 4)

// Arena is the memory that the memtables of all tables share. It only grows, and is freed as a whole after a flush.
type Arena struct {
	bytes  []byte
	words  []uint32
	filter filter.Filter

	_        [mapped.CacheLine]byte // keeps the writer off the readers' cache line
	used     atomic.Int64
	random   rand.PCG  // always starts alike, so that the same history gives the same lists, and so the same counts
	deadRows []deadRow // dead rows that are still in their lists, oldest first
	touched  []*Table  // that have rows to link or to unlink
	jobs     []Job
	// reserved is room for one more block of each trigram index. Need counts only a row's share of a block.
	reserved int
}

type deadRow struct {
	table *Table
	at    place
}

// NewArena reserves room. Only what gets used takes memory.
func NewArena(room int) (*Arena, error) {
	if room += filterBytes; room/4 > math.MaxUint32 {
		return nil, fmt.Errorf("a tick of %d bytes is too large to apply", room)
	}
	b, err := mapped.Zeroes(room)
	if err != nil {
		return nil, err
	}
	mapped.AdviseHuge(b[min(len(b), mapped.HugePage):], true) // so that a quiet arena stays small
	shared := mapped.As[uint64](b[:filterBytes])
	a := &Arena{bytes: b, words: mapped.As[uint32](b), filter: shared}
	a.used.Store(filterBytes)
	return a, nil
}

// Close frees the arena. No row that was read from it may be touched afterwards.
func (a *Arena) Close() { mapped.Free(a.bytes) }

// Used returns the bytes that tables have taken.
func (a *Arena) Used() int { return int(a.used.Load()) - filterBytes }

// Room returns the bytes that are left.
func (a *Arena) Room() int { return len(a.bytes) - int(a.used.Load()) - a.reserved }

// Need returns the most room that Insert can take for a row; or NewTable, given no row.
func Need(t *row.Table, locals []run.Local, cells row.Row) int {
	need := 4*int(recordWords) + len(cells) + 16
	for _, x := range t.Indexes {
		need += nodeNeed(x, cells)
	}
	for _, local := range locals {
		switch {
		case !local.Trigram:
			need += nodeNeed(local.Index, cells)
		case cells == nil:
			need += blockBytes
		default:
			need += blockBytes/blockRows + 1
		}
	}
	return need
}

// Need is the function Need for this memtable's indexes.
func (t *Table) Need(cells row.Row) int { return Need(t.table, t.locals, cells) }

func nodeNeed(x *row.Index, cells row.Row) int {
	const small, forEachColumn, forEachNode = 1 << 10, 16, 4*levels + 32
	need := forEachNode + forEachColumn*len(x.Order)
	short := len(cells) <= small
	if short {
		need += 2 * len(cells) // enough for all its columns, unless they are in human order
	}
	for _, s := range x.Order {
		if t := x.Table.Type(s.Column); !short && hasShortKeys(t) { // to find the cell would take a walk through the row
			need += longestShortKey
		} else if !short || (t.Collated || row.IsComputed(s.Column)) && cells != nil {
			need += t.MaxSortKeyLen(x.Table.Cell(cells, s.Column))
		}
	}
	if x.Number != 0 && need >= row.CutKeyLen {
		return forEachNode + row.LongestCutKey
	}
	return need
}

const longestShortKey = 24

func hasShortKeys(t *row.Type) bool {
	switch t.Kind {
	case row.Bool, row.Int, row.Float, row.UUID, row.Enum, row.Date, row.Time, row.Timestamp:
		return true
	}
	return false
}

// take returns zeroed bytes that start at a multiple of 8.
func (a *Arena) take(size int) place {
	size = (size + 7) &^ 7
	used := int(a.used.Add(int64(size)))
	if used > len(a.bytes) {
		panic(fmt.Sprintf("memtable: %d bytes were taken of an arena of %d, so Need was too low", used, len(a.bytes)))
	}
	return place((used - size) / 4)
}

func (a *Arena) from(at place) []byte { return a.bytes[4*int(at):] }

func (a *Arena) record(at place) *record { return (*record)(unsafe.Pointer(&a.words[at])) }

func (a *Arena) aliveAt(at place, tick uint64) bool {
	r := a.record(at)
	return r.born <= tick && tick < atomic.LoadUint64(&r.died)
}

// UnlinkDead has the next jobs take the rows that died at or before a tick out of their skip lists, and returns how many those
// are. Otherwise a row that changes in every tick would leave thousands of dead entries for scans to pass. No snapshot of an
// earlier tick may still be read.
func (a *Arena) UnlinkDead(tick uint64) (rows int) {
	for ; rows < len(a.deadRows) && a.record(a.deadRows[rows].at).died <= tick; rows++ {
		dead := a.deadRows[rows]
		dead.table.touch()
		dead.table.stale = append(dead.table.stale, dead.at)
	}
	a.deadRows = a.deadRows[rows:]
	return rows
}

// Table is the memtable of one table.
type Table struct {
	arena *Arena
	table *row.Table
	rows  atomic.Int64 // ever inserted

	orders   []*row.Index // the table's own indexes, and then the ordered local ones
	lists    []list       // one for each of those
	locals   []run.Local
	localIDs []uint64 // of the ordered local ones
	texts    []*textIndex

	fresh, stale []place // the records that the next jobs link, and unlink
}

// NewTable returns an empty memtable in the arena, which keeps the table's own indexes and some local ones.
func (a *Arena) NewTable(table *row.Table, locals []run.Local) *Table {
	t := &Table{arena: a, table: table, locals: locals, orders: slices.Clip(table.Indexes)}
	for _, local := range locals {
		if local.Trigram {
			t.texts = append(t.texts, &textIndex{Local: local})
			a.reserved += blockBytes
		} else {
			t.orders, t.localIDs = append(t.orders, local.Index), append(t.localIDs, local.ID)
		}
	}
	t.lists = make([]list, len(t.orders))
	for i := range t.lists {
		t.lists[i] = list{arena: a, head: a.take(4 * levels), salt: filter.Hash(a.random.Uint64() >> 1)}
	}
	return t
}

// Local returns the number by which a local index is scanned or searched, or -1 if the memtable does not keep it.
func (t *Table) Local(id uint64) int {
	if i := slices.Index(t.localIDs, id); i >= 0 {
		return len(t.table.Indexes) + i
	}
	return slices.IndexFunc(t.texts, func(x *textIndex) bool { return x.ID == id })
}

// Table returns the table whose cells and indexes its rows have.
func (t *Table) Table() *row.Table { return t.table }

// Rows returns how many rows were ever inserted.
func (t *Table) Rows() int { return int(t.rows.Load()) }

// Insert adds a copy of a row, born at a tick. The arena must have room, and no live row may have the same key.
// The row can be found after the next jobs.
func (t *Table) Insert(cells row.Row, version, tick uint64) {
	a, indexes := t.arena, place(len(t.lists))
	at := a.take(4*int(recordWords+indexes) + len(cells))
	*a.record(at) = record{born: tick, died: math.MaxUint64, version: version, length: uint64(len(cells))}
	copy(a.from(at+recordWords+indexes), cells)
	t.touch()
	t.fresh = append(t.fresh, at)
}

func (t *Table) touch() {
	if len(t.fresh)+len(t.stale) == 0 {
		t.arena.touched = append(t.arena.touched, t)
	}
}

// Row returns a row and its version.
func (t *Table) Row(at uint64) (row.Row, uint64) {
	r := t.arena.record(place(at))
	return t.arena.from(place(at) + recordWords + place(len(t.lists)))[:r.length:r.length], r.version
}

// Find returns the row with a primary sort key, if it is alive at a tick.
func (t *Table) Find(key []byte, hash filter.Hash, tick uint64) (uint64, bool) {
	if !t.lists[0].mayHave(hash) {
		return 0, false
	}
	node := t.lists[0].find(key, tick)
	if node == 0 {
		return 0, false
	}
	return uint64(t.arena.recordOf(node)), true
}

// FilterSpan returns where the filter knows of a hash in an index.
func (t *Table) FilterSpan(number int, hash filter.Hash) mapped.Span {
	if t.Rows() == 0 || hash == filter.Any {
		return 0
	}
	return t.arena.filter.Span(hash ^ t.lists[number].salt)
}

// MarkDead marks a live row, as Find returned it, dead from a tick onwards.
func (t *Table) MarkDead(at, tick uint64) {
	atomic.StoreUint64(&t.arena.record(place(at)).died, tick)
	t.arena.deadRows = append(t.arena.deadRows, deadRow{t, place(at)})
}
