// Package store owns the node's copy: every synced row and its indexes, at one version.
//
// The copy is a log-structured merge tree. Each table has a few layers: a memtable with the rows of the latest ticks
// (package memtable), and some runs, which are sorted, mapped files that never change (package run). A tick, which is
// one call of Apply, inserts its new rows into the memtable. It marks the rows that they replace as dead, in whichever
// layer holds them. So there are no tombstones, a key is alive in at most one layer, and the layers can be read and
// merged in any order. Births and deaths carry the number of their tick, so a snapshot is only a list of layers and a
// tick's number.
//
// Goroutines of the store do the rest in the background:
//
//   - A flush writes the memtables to new runs, and then a manifest that names the runs of one whole version
//     (flush.go).
//   - The compactor merges the runs of a table, and leaves out their dead rows (compactor.go, merge.go). It also rewrites
//     a run with the columns and indexes of a new schema. Until then, its rows are cast as they are read (migrate.go,
//     rewrite.go).
//   - The indexer builds the local indexes that the node wants for its queries (local.go, indexer.go).
//   - Package warm reads the runs into memory, as far as the budget has room. Package pager keeps that budget.
//
// The files belong to package folder. Package load makes a first copy, and package checkpoint moves one between nodes.
//
// The package promises that a snapshot never changes, that no read returns bytes which fail their checksum, and that
// after a crash the copy opens at the version of its last manifest, which is never in the middle of a transaction. It
// has no write-ahead log, since the change log can replay whatever was lost.
//
// One goroutine applies transactions, and shares the work of a large tick among all cores (write.go).
// Any number of goroutines may read snapshots, each through a Reader of its own.
package store

import (
	"time"

	"github.com/levada-sync/levada/internal/row"
)

// Stored is a row with the version that last changed it. The zero value is no row.
//
// A large transaction arrives in pieces, before its version is known. Its rows then get a number that is above the
// previous version and not above their own, and that therefore compares with every real version as their own would.
type Stored struct {
	Row     row.Row
	Version uint64
}

// Snapshot is the copy as it stood after one tick. Taking and retaining one is cheap.
type Snapshot interface {
	// Reader returns a reader for one goroutine, to be closed before its owner releases the snapshot.
	Reader() Reader
	// Retain adds an owner. Each owner, the first included, calls Release once.
	Retain()
	Release()
}

// Reader reads a snapshot. The rows that it returns stay valid, and must not be changed, until it is closed.
// It keeps none of the keys that it is given.
type Reader interface {
	// Get returns the row with this sort key in the table's primary index.
	Get(t *row.Table, sortKey []byte) (Stored, bool)
	// Scan returns the rows whose sort keys in the index are in [low, high). Any number of cursors may be open.
	Scan(index *row.Index, low, high []byte, reverse bool) Cursor
	// Count estimates how many rows Scan would return, in a few microseconds whatever the size of the range. It is
	// nearly always exact up to 30 rows, and mostly within a third of the truth beyond that. The same history of ticks,
	// flushes and merges gives the same estimate.
	Count(index *row.Index, low, high []byte) int
	// Rows estimates how many rows a table has, as Count does.
	Rows(t *row.Table) int
	// Indexes returns the indexes of a table that a plan may use in this snapshot, with the primary index first. An
	// index has the same pointer in every snapshot. The slice must not be changed.
	//
	// After the table's own come the local indexes that are ready (see Store.Want). Those are not in Table.Indexes, and
	// their Number is no place in it. One that has been dropped can still be scanned, but that reads the whole table.
	Indexes(t *row.Table) []*row.Index
	// Search returns candidates for the rows whose text in a column contains all of some fragments, in any case. The
	// fragments are the literal pieces of a like or ilike pattern, without their escapes, for text of any type,
	// citext and char(n) included. The cursor gives every such
	// row once, in no particular order, and may give others, so the caller must test each. The estimate is how many
	// rows it will give; no row is read to find it. There is no cursor, and ok is false, if the column has no trigram
	// index in this snapshot (see Store.Want), or if no fragment has three bytes.
	// For an array or a jsonb column, the fragments are tokens (see row.Type.AppendToken).
	Search(t *row.Table, column int, fragments [][]byte) (c Cursor, estimate int, ok bool)
	// SearchWords is like Search, for the rows whose words in some columns contain all of some words.Needles. It needs an
	// index of the words of just those columns.
	SearchWords(t *row.Table, columns []row.Sort, needles [][]byte) (c Cursor, estimate int, ok bool)
	// Close reports the first failed read. A read that fails finds nothing, so no answer counts until Close returns nil.
	Close() error
}

// Cursor is one scan. It is reused once it is closed, so it must be closed only once, and before its reader.
type Cursor interface {
	Next() (Stored, bool)
	Close()
}

// Change is the net effect of a tick on one key. Old and New have the same key cells, and at most one of them is no
// row.
//
// Old and New may differ only in their versions, if the row changed and changed back within the tick. That is still
// reported, because a client that comes from another node may hold the row as it was in between.
type Change struct {
	Table    *row.Table
	Old, New Stored

	altered  uint64 // what Alters has found, or 0; it is read and written atomically
	detoured uint64 // the bits of columns that count as altered, since they had other cells between Old and New
}

// Tick is one step of the copy. Its rows are never changed or reused.
type Tick struct {
	Version uint64    // of its last transaction
	Time    time.Time // when that committed
	Oldest  time.Time // when its first transaction did
	More    bool      // it ends inside that transaction, so nobody may be shown its state

	Heartbeat time.Time // when its last transaction without ops committed; zero if it has none

	// Schema is set if this tick is the first under another schema, or with a further index built. The tables
	// that it leaves alone are the very ones of the schema before; for the others, see SchemaAdapter.
	Schema *row.Schema

	Changes   []Change     // at most one for each key; none for a table in Truncated
	Truncated []*row.Table // anything in these may have changed
	Snapshot  Snapshot     // the receiver releases it

	// Overgrown has the tables that the copy has given up, because a row would take over row.MaxBytes. Every tick has More until
	// they have left the schema, which the caller must bring about.
	Overgrown []*row.Table

	// Rest is what Apply left for its next call, because the tick had changed as many bytes of rows as one may.
	Rest []row.Transaction
}
