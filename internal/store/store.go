// Package store is the node's copy: every synced row and its indexes, at one version.
//
// Each table is a few runs, which are mapped files that never change (package run), and the rows of the latest ticks
// (package memtable). A tick marks old rows dead where they lie and adds new ones to the recent. In the background the
// recent rows become runs, runs are merged, and a manifest names those of one whole version; a crash goes back to it.
// After a migration, runs of an older layout are cast as they are read, until they have been rewritten (migrate.go).
// No read gives bytes that fail their checksum.
//
// One goroutine applies transactions. Any number read snapshots, each through a Reader of its own.
package store

import (
	"time"

	"github.com/levada-sync/levada/internal/row"
)

// Stored is a row with the version that last changed it; or, if that came in pieces, a number above the version before
// and not above that one, which orders the same among versions. The zero value is no row.
type Stored struct {
	Row     row.Row
	Version uint64
}

// Snapshot is the copy as it stood after one tick. Taking and holding one is cheap.
type Snapshot interface {
	// Reader returns a reader for one goroutine, to be closed before its holder releases the snapshot.
	Reader() Reader
	// Retain adds a holder. Each holder, the first included, calls Release once.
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
	Search(t *row.Table, column int, fragments [][]byte) (c Cursor, estimate int, ok bool)
	// Close reports the first failed read. A read that fails finds nothing, so no answer counts until Close returns nil.
	Close() error
}

// Cursor is one scan. It is reused once it is closed, so it must be closed only once, and before its reader.
type Cursor interface {
	Next() (Stored, bool)
	Close()
}

// Change is the net effect of a tick on one key. Old and New have the same key cells, and at most one of them is no row.
// They can be equal but for their versions: another node's client may hold what the row was in between.
type Change struct {
	Table    *row.Table
	Old, New Stored
}

// Tick is one step of the copy. Its rows are never changed or reused.
type Tick struct {
	Version uint64    // of its last transaction
	Time    time.Time // when that committed
	Oldest  time.Time // when its first transaction did
	More    bool      // it ends inside that transaction, so nobody may be shown its state

	// Schema is set if this tick is the first under another schema, or with a further index built. The tables
	// that it leaves alone are the very ones of the schema before; for the others, see Former.
	Schema *row.Schema

	Changes   []Change     // at most one for each key; none for a table in Truncated
	Truncated []*row.Table // anything in these may have changed
	Snapshot  Snapshot     // the receiver releases it
}
