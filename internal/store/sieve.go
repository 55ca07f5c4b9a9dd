package store

import (
	"runtime/debug"

	"github.com/levada-sync/levada/internal/row"
	"github.com/levada-sync/levada/internal/store/run"
	"github.com/levada-sync/levada/internal/sys/threshold"
)

// Sieve lets a scan pass over the rows that a search has ruled out, without reading them. The scan gives the order, and the
// search saves most of its cost, as in "the newest rows with this word" when only old rows have the word.
type Sieve struct {
	// Passed counts the entries that scans have passed over. The sieve's user may reset it.
	Passed int

	runs []run.Sieve // the rows of other layers are never passed over
	// A deterministic store has the keys of the candidates too, since it must not matter which layer has a row.
	keys    map[string]bool
	primary *row.Index
}

// mostPassed is how many entries in a row a scan passes over. It then gives a row anyway, so that its caller can pause.
var mostPassed = threshold.New("entries that a sieve passes over", 255, 1, 2)

var siftedRun = threshold.NewPath("rows of a run that a sieve stops")

// NewSieve uses up the unread cursor of a Search or a SearchWords. It returns nil for any other cursor, such as one that
// gives the rows of an old schema.
func NewSieve(found Cursor) (sieve *Sieve) {
	defer found.Close()
	c, ok := found.(*searchCursor)
	if !ok {
		return nil
	}
	defer run.Recover(debug.SetPanicOnFault(true), &c.reader.err)
	c.makeSieves()
	sieve = &Sieve{runs: c.sieves, primary: c.table.Indexes[0]}
	if c.reader.snapshot.engine.deterministic {
		sieve.keys = map[string]bool{}
		for candidate, ok := c.Next(); ok; candidate, ok = c.Next() {
			sieve.keys[string(sieve.primary.AppendSortKey(nil, candidate.Row))] = true
		}
	}
	return sieve
}

// makeSieves must come before the cursor is read.
func (c *searchCursor) makeSieves() {
	for _, l := range c.layers {
		if search, ok := l.search.(*run.Search); ok {
			c.sieves = append(c.sieves, search.Sieve())
		}
	}
}

// Sift applies the sieve to an unread scan of the same table, by the same reader. The scan still gives every candidate in
// its order, and may give other rows, so the caller must test each.
func (s *Sieve) Sift(scan Cursor) {
	if c, ok := scan.(*cursor); ok {
		c.sieve = s
	}
}

// stops reports whether the row that a scan stands on is certainly no candidate.
func (s *Sieve) stops(at layerScan) bool {
	scan, ok := at.(*run.Scan)
	for i := 0; ok && i < len(s.runs); i++ {
		if s.runs[i].Stops(scan) {
			siftedRun.Take()
			return true
		}
	}
	if s.keys != nil {
		cells, _ := at.Row()
		return !s.keys[string(s.primary.AppendSortKey(nil, cells))]
	}
	return false
}

// sift advances past the entries that the cursor's sieve stops, and reports whether there is a row.
func (c *cursor) sift() bool {
	for passed := 0; c.sieve != nil && !mostPassed.ExceededBy(passed+1) && c.sieve.stops(c.sources[0]); passed++ {
		if c.sieve.Passed++; !c.advance() {
			return false
		}
	}
	return true
}
