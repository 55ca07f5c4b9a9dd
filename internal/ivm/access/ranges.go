package access

import (
	"bytes"
	"slices"
	"sync"

	"github.com/levada-sync/levada/internal/query"
	"github.com/levada-sync/levada/internal/row"
	"github.com/levada-sync/levada/internal/store"
)

// keyRange is one range of an index to read. For a unique scan, low is the key.
type keyRange struct {
	scan      *scan
	low, high []byte
	found     store.Cursor // if set, the range is these candidates, which a search has found
}

// rangeBuilder turns scans into ranges of keys, for the values of one lookup. It reads nothing.
type rangeBuilder struct {
	args   *row.Split
	parent row.Row
	after  row.Row // if set, the rows up to this one are cut from the ranges that give the order

	rangeMemory
	room [128]byte // for building a key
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
func (b *rangeBuilder) reset(args *row.Split, parent, after row.Row) {
	b.args, b.parent, b.after = args, parent, after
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

// explodes reports whether a leg has too many ranges to build: one for each row of its driver and each value of its lists.
// Building them cannot pause, and 2,000 values under 10,000 rows would take seconds and gigabytes.
func (l leg) explodes(args *row.Split) bool {
	const mostRanges = 1 << 14
	ranges := len(l.drivers())
	for _, t := range l.scan.prefix {
		if t.From == FromList {
			values, _ := t.Test.Args(args).Count()
			if ranges *= values; values > 1 && ranges > mostRanges {
				return true
			}
		}
	}
	return false
}

// addScan appends the ranges of a scan, each once. A scan of a driven cover has some for each row of its driver.
func (b *rangeBuilder) addScan(s *scan, drivers []store.Stored) {
	start := len(b.ranges)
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
	b.addRanges(along, nil)
	within := b.ranges[end:] // one range, or none
	kept := slices.DeleteFunc(b.ranges[start:end], func(r keyRange) bool {
		return len(within) == 0 || bytes.Compare(r.low, within[0].low) < 0 || bytes.Compare(r.low, within[0].high) >= 0
	})
	if b.ranges = b.ranges[:start+len(kept)]; along.reverse {
		slices.Reverse(kept)
	}
}

// pastAll is greater than the first byte of every value's sort key.
const pastAll = 0xff

// addRanges appends to b.ranges one range for each combination of the prefix's values, for one row of the driver.
func (b *rangeBuilder) addRanges(s *scan, driver row.Row) {
	b.addRangesFrom(s, driver, 0, b.room[:0])
}

func (b *rangeBuilder) addRangesFrom(s *scan, driver row.Row, i int, key []byte) {
	for ; i < len(s.prefix); i++ {
		term, column, other := &s.prefix[i], s.index.Order[i], b.parent
		switch term.From {
		case FromList:
			for list := term.Test.Args(b.args); len(list) > 0; {
				var value row.Cell
				value, list = list.Next()
				b.addRangesFrom(s, driver, i+1, column.AppendKey(key, s.index.Table, value))
			}
			return
		case FromDriver:
			other = driver
		}
		value := term.Value(b.args, other)
		if value == nil && term.From != FromTest {
			return
		}
		key = column.AppendKey(key, s.index.Table, value)
	}
	r := keyRange{scan: s, low: b.keep(key)}
	if !s.unique {
		r.high = b.keep(append(key, pastAll))
		b.narrow(&r, key)
	}
	if s.unique || bytes.Compare(r.low, r.high) < 0 {
		b.ranges = append(b.ranges, r)
	}
}

// narrow applies the scan's bounds, the query's cursor and the row to start after.
func (b *rangeBuilder) narrow(r *keyRange, prefix []byte) {
	s, t := r.scan, r.scan.index.Table
	for _, test := range s.bounds {
		column := s.index.Order[len(s.prefix)]
		if column.Path != "" {
			low, high := row.PartBounds(test.Args(b.args).Cell(0), isUpperBound(test))
			b.cut(r, append(prefix, low...), true, false)
			b.cut(r, append(prefix, high...), false, false)
			continue
		}
		bound := func(value row.Cell) []byte { return column.AppendKey(prefix, t, value) }
		b.cut(r, bound(nil), column.Desc != column.NullsLow, true) // NULL passes none of these tests
		if test.Op != query.NotNull {
			strict := test.Op == query.Less || test.Op == query.Greater
			b.cut(r, bound(test.Args(b.args).Cell(0)), isUpperBound(test) == column.Desc, strict)
		}
	}
	if s.gives == nil {
		return
	}
	if b.after != nil && s.seeksRow {
		key := prefix
		for _, column := range s.index.Order[len(s.prefix):][:len(s.gives)] {
			key = column.AppendKey(key, t, b.after.Cell(column.Column))
		}
		b.cut(r, key, !s.reverse, len(s.gives) == len(s.cover.source.Order)) // no other row has the whole of its order
	}
	if cursor := s.cover.source.cursor(); cursor != nil && s.seeksCursor {
		key, values := prefix, cursor.Args(b.args)
		for _, column := range s.index.Order[len(s.prefix):][:min(len(s.gives), len(cursor.Order))] {
			var value row.Cell
			value, values = values.Next()
			key = column.AppendKey(key, t, value)
		}
		b.cut(r, key, !s.reverse, len(values) == 0 && !cursor.Inclusive)
	}
}

// cut removes from a range the keys below a key, or else those above it. If strict, it also removes those that start
// with that key.
func (b *rangeBuilder) cut(r *keyRange, key []byte, below, strict bool) {
	if below == strict {
		key = append(key, pastAll)
	}
	switch {
	case below && bytes.Compare(key, r.low) > 0:
		r.low = b.keep(key)
	case !below && bytes.Compare(key, r.high) < 0:
		r.high = b.keep(key)
	}
}

// keep copies a key into memory that lasts until the next reset.
func (b *rangeBuilder) keep(key []byte) []byte {
	b.keys = append(b.keys, key...)
	return b.keys[len(b.keys)-len(key) : len(b.keys) : len(b.keys)]
}
