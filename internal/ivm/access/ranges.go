package access

import (
	"bytes"
	"slices"
	"sync"

	"github.com/levada-sync/levada/internal/row"
	"github.com/levada-sync/levada/internal/store"
	"github.com/levada-sync/levada/internal/sys/threshold"
)

// keyRange is one range of an index to read. For a unique scan, low is the key.
type keyRange struct {
	scan      *scan
	low, high []byte
	found     store.Cursor // if set, the range is these candidates, which a search has found
	expected  bool         // the copy has been told that it is about to be read
}

// rangeBuilder turns scans into ranges of keys, for the values of one lookup. It reads nothing.
type rangeBuilder struct {
	reader *Reader
	parent row.Row
	after  row.Row // if set, the rows up to this one are cut from the ranges, as far as their order allows

	rangeMemory
	tails []span    // of the keys after the prefix, for the scan whose ranges are being added
	room  [128]byte // for building a key
}

type rangeMemory struct {
	ranges []keyRange
	keys   []byte // the memory of their bounds
}

// A builder keeps the memory of up to manyRanges. It borrows any more from largeMemory, since a node has hundreds of builders
// and few need that at once.
const manyRanges = 256

var largeMemory = sync.Pool{New: func() any { return new(rangeMemory) }}

// reset forgets all ranges.
func (b *rangeBuilder) reset(r *Reader, parent, after row.Row) {
	b.reader, b.parent, b.after = r, parent, after
	b.forget()
}

func (b *rangeBuilder) forget() {
	const mostRanges, keyBytes = 1 << 16, 64
	if cap(b.ranges) <= manyRanges && cap(b.keys) <= keyBytes*manyRanges {
		b.keys, b.ranges = b.keys[:0], b.ranges[:0]
		return
	}
	if clear(b.ranges); cap(b.ranges) <= mostRanges && cap(b.keys) <= keyBytes*mostRanges {
		largeMemory.Put(&rangeMemory{b.ranges[:0], b.keys[:0]})
	}
	b.rangeMemory = rangeMemory{}
}

// makeRoom prepares for so many more ranges.
func (b *rangeBuilder) makeRoom(more int) {
	if more > manyRanges && cap(b.ranges) <= manyRanges {
		large := largeMemory.Get().(*rangeMemory)
		b.ranges, b.keys = append(large.ranges, b.ranges...), large.keys
	}
	b.ranges = slices.Grow(b.ranges, more)
}

var mostBuilt = threshold.New("ranges under a driver", 1<<14, 1, 3)

// explodes reports whether a leg has too many ranges to build: one for each row of its driver and each value of its lists.
// Building them cannot pause, and 2,000 values under 10,000 rows would take seconds and gigabytes.
func (l leg) explodes(args *row.Split) bool {
	ranges := len(l.drivers())
	for _, t := range l.scan.prefix {
		if t.From == FromList {
			values, _ := t.Test.Args(args).Count()
			if ranges *= values; values > 1 && mostBuilt.ExceededBy(ranges) {
				return true
			}
		}
	}
	return false
}

// addScan appends the ranges of a scan, each once. A scan of a driven cover has some for each row of its driver.
func (b *rangeBuilder) addScan(s *scan, drivers []store.Stored) {
	start := len(b.ranges)
	b.prepare(s)
	if s.cover.Driver == nil {
		if b.addRanges(s, nil); s.along == nil {
			return
		}
	}
	b.makeRoom(len(drivers))
	for _, driver := range drivers {
		b.addRanges(s, driver.Row)
	}
	added := b.ranges[start:]
	slices.SortFunc(added, func(a, b keyRange) int { return bytes.Compare(a.low, b.low) })
	added = slices.CompactFunc(added, func(a, b keyRange) bool { return bytes.Equal(a.low, b.low) })
	if b.ranges = b.ranges[:start+len(added)]; s.along != nil {
		b.putAlong(s.along, start)
	}
}

// putAlong leaves those of the keys from start on that another scan would come to, in the order in which it would.
func (b *rangeBuilder) putAlong(along *scan, start int) {
	end := len(b.ranges)
	b.prepare(along)
	b.addRanges(along, nil)
	within := b.ranges[end:] // one range, or none
	kept := slices.DeleteFunc(b.ranges[start:end], func(r keyRange) bool {
		return len(within) == 0 || bytes.Compare(r.low, within[0].low) < 0 || bytes.Compare(r.low, within[0].high) >= 0
	})
	if b.ranges = b.ranges[:start+len(kept)]; along.reverse {
		slices.Reverse(kept)
	}
}

// prepare finds the tails of a scan's ranges, or leaves them nil if they vary with the prefix.
func (b *rangeBuilder) prepare(s *scan) {
	seeksRow := b.after != nil && s.ordering() > 0
	if b.tails = allKeys; s.narrowing == nil && !seeksRow {
		return
	}
	a := &b.reader.analysis
	if a.begin(s.cover, s.narrowing, b.reader.Args, b.parent); seeksRow {
		a.startAfter(s.cover.source.Order, b.after)
	}
	if b.tails = nil; !s.varies {
		b.tails = b.analyse(s)
	}
}

// analyse never returns nil.
func (b *rangeBuilder) analyse(s *scan) []span {
	const mostSpans, stepsPerWork = 8, 8
	a := &b.reader.analysis
	a.steps = 0
	tails := a.spans(s.index.Order[len(s.prefix):], max(mostSpans*count(s.splits), 1))
	if b.reader.Spend(a.steps / stepsPerWork); tails == nil {
		return allKeys[:0]
	}
	return tails
}

// addRanges appends to b.ranges one range for each combination of the prefix's values, for one row of the driver.
func (b *rangeBuilder) addRanges(s *scan, driver row.Row) {
	b.addRangesFrom(s, driver, 0, b.room[:0])
}

func (b *rangeBuilder) addRangesFrom(s *scan, driver row.Row, i int, key []byte) {
	for ; i < len(s.prefix); i++ {
		term, other := &s.prefix[i], b.parent
		switch term.From {
		case FromList:
			for list := term.Test.Args(b.reader.Args); len(list) > 0; {
				var value row.Cell
				value, list = list.Next()
				b.addRangesFrom(s, driver, i+1, b.extend(key, s, i, value))
			}
			return
		case FromDriver:
			other = driver
		}
		value := term.Value(b.reader.Args, other)
		if value == nil && term.From != FromTest {
			return
		}
		key = b.extend(key, s, i, value)
	}
	if s.unique {
		b.ranges = append(b.ranges, keyRange{scan: s, low: b.keep(key, nil)})
		return
	}
	tails := b.tails
	if tails == nil {
		tails = b.analyse(s)
	}
	for _, tail := range tails {
		b.ranges = append(b.ranges, keyRange{scan: s, low: b.keep(key, tail.low), high: b.keep(key, tail.high)})
	}
}

// extend adds the value of one column of the prefix to a key.
func (b *rangeBuilder) extend(key []byte, s *scan, i int, value row.Cell) []byte {
	by := s.index.Order[i]
	if b.tails == nil {
		b.reader.analysis.assume(by.Column, value)
	}
	return by.AppendKey(key, s.index.Table, value)
}

// keep copies a key into memory that lasts until the next reset.
func (b *rangeBuilder) keep(prefix, tail []byte) []byte {
	start := len(b.keys)
	b.keys = append(append(b.keys, prefix...), tail...)
	return slices.Clip(b.keys[start:])
}
