package store

import (
	"bytes"
	"slices"

	"github.com/levada-sync/levada/internal/row"
	"github.com/levada-sync/levada/internal/store/filter"
	"github.com/levada-sync/levada/internal/store/memtable"
	"github.com/levada-sync/levada/internal/store/run"
	"github.com/levada-sync/levada/internal/sys/pager"
)

// scanUnindexed scans an index in layers that do not have it, by reading all their rows and sorting those in range.
//
// A plan can outlive a local index that it uses: the node may have stopped wanting the index, or a flush may have found
// no room for a side file. Such a plan becomes slow, but it stays right.
func scanUnindexed(t *pager.Turn, lacking []layer, x *row.Index, low, high []byte, reverse bool, tick uint64) *sortedRows {
	sorted := new(sortedRows)
	var key []byte
	for _, l := range lacking {
		scan, more := scanPrimary(t, l, tick)
		for scan = withCast(scan, castOf(l, x.Table)); more; more = scan.Next() {
			cells, version := scan.Row()
			key = x.AppendEntryKey(key[:0], cells)
			if bytes.Compare(low, key) <= 0 && bytes.Compare(key, high) < 0 && x.Has(cells) {
				sorted.add(bytes.Clone(key), Stored{cells, version})
			}
		}
	}
	sorted.sort(reverse)
	return sorted
}

// scanPrimary starts a scan of all the live rows of a layer, and reports whether there is one.
func scanPrimary(t *pager.Turn, l layer, tick uint64) (layerScan, bool) {
	if r, ok := l.(*run.Run); ok {
		scan := &run.Scan{Turn: t}
		return scan, scan.Start(r.Index(0), nil, pastAll, filter.Any, false, tick)
	}
	scan := new(memtable.Scan)
	return scan, scan.Start(l.(*memtable.Table), 0, nil, pastAll, filter.Any, false, tick)
}

// sortedRows is a layerScan whose rows were collected in advance. Next goes to the first.
type sortedRows struct {
	entries []sortedRow
	next    int
}

type sortedRow struct {
	key []byte
	Stored
}

func (s *sortedRows) add(key []byte, r Stored) { s.entries = append(s.entries, sortedRow{key, r}) }

func (s *sortedRows) sort(reverse bool) {
	slices.SortFunc(s.entries, func(a, b sortedRow) int { return bytes.Compare(a.key, b.key) })
	if reverse {
		slices.Reverse(s.entries)
	}
}

func (s *sortedRows) Next() bool {
	s.next++
	return s.next <= len(s.entries)
}

func (s *sortedRows) Key() []byte { return s.entries[s.next-1].key }

func (s *sortedRows) Row() (row.Row, uint64) {
	entry := &s.entries[s.next-1]
	return entry.Row, entry.Version
}
