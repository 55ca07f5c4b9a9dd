package replica

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"maps"
	"slices"

	"github.com/tidwall/btree"

	"github.com/levada-sync/levada/internal/row"
)

// mostSorted bounds the sorted indexes of a table, each of which takes about 30 bytes a row. The one that was used longest ago goes.
const mostSorted = 32

// sorted has all rows of a table in one order.
type sorted struct {
	table *row.Table
	order []row.Sort // total
	rows  *btree.BTreeG[row.Row]
	// precedes says, during a seek, which rows come before its place. A nil row stands for that place.
	precedes func(row.Row) bool
}

func (x *sorted) less(a, b row.Row) bool {
	switch {
	case a == nil:
		return !x.precedes(b)
	case b == nil:
		return x.precedes(a)
	}
	return cmp.Or(x.table.Compare(x.order, a, b), bytes.Compare(a, b)) < 0 // amid a patch, two spellings of a key may tie
}

// from yields the rows in order, but for those that precede the first. Yield may use the index too.
func (x *sorted) from(precedes func(row.Row) bool, yield func(row.Row) bool) {
	rest := x.rows.Iter()
	defer rest.Release()
	x.precedes = precedes
	for more := rest.Seek(nil); more && yield(rest.Item()); {
		more = rest.Next()
	}
}

// sortedBy returns an index whose order starts with these columns, and makes one if there is none.
func (t *table) sortedBy(of *row.Table, start []row.Sort) *sorted {
	at := slices.IndexFunc(t.sorted, func(x *sorted) bool { return len(x.order) >= len(start) && slices.Equal(x.order[:len(start)], start) })
	if at < 0 {
		t.sorted = append(t.sorted[max(len(t.sorted)+1-mostSorted, 0):], newSorted(of, of.TotalOrder(start), t.visible(of)))
	} else if x := t.sorted[at]; at < len(t.sorted)-1 {
		t.sorted = append(slices.Delete(t.sorted, at, at+1), x)
	}
	return t.sorted[len(t.sorted)-1]
}

// keyed is a row's place in a list, with the start of its sort key as two numbers, which seldom leaves the row to be compared.
type keyed struct {
	high, low uint64
	at        int
}

// newSorted sorts a large table in a few parts side by side, since an app's first rows wait for it.
func newSorted(of *row.Table, order []row.Sort, rows map[string]row.Row) *sorted {
	const rowsPerPart, mostParts = 8192, 4
	x := &sorted{table: of, order: order}
	all := slices.AppendSeq(make([]row.Row, 0, len(rows)), maps.Values(rows))
	compare := func(a, b keyed) int {
		switch {
		case a.high != b.high:
			return cmp.Compare(a.high, b.high)
		case a.low != b.low:
			return cmp.Compare(a.low, b.low)
		case x.less(all[a.at], all[b.at]):
			return -1
		}
		return 1
	}
	parts := make([][]keyed, min(1+len(all)/rowsPerPart, mostParts))
	sideBySide(len(parts), func(part int) {
		first, end, key := len(all)*part/len(parts), len(all)*(part+1)/len(parts), make([]byte, 0, 64)
		sorted := make([]keyed, 0, end-first)
		for at := first; at < end; at++ {
			key = append(of.AppendKeyStart(key[:0], order, all[at], 16), make([]byte, 16)...)
			sorted = append(sorted, keyed{binary.BigEndian.Uint64(key), binary.BigEndian.Uint64(key[8:]), at})
		}
		slices.SortFunc(sorted, compare)
		parts[part] = sorted
	})
	var last row.Row // is known to come after all others, which spares the tree its comparisons
	x.rows = btree.NewBTreeGOptions(func(a, b row.Row) bool {
		if last != nil {
			return &b[0] == &last[0]
		}
		return x.less(a, b)
	}, btree.Options{NoLocks: true})
	for range all {
		least := -1
		for i, part := range parts {
			if len(part) > 0 && (least < 0 || compare(part[0], parts[least][0]) < 0) {
				least = i
			}
		}
		last, parts[least] = all[parts[least][0].at], parts[least][1:]
		x.rows.Load(last)
	}
	last = nil
	return x
}

// sideBySide passes on a panic to its caller, who may recover from it.
func sideBySide(n int, work func(i int)) {
	panics := make(chan any, n)
	for i := 1; i < n; i++ {
		go func() {
			defer func() { panics <- recover() }()
			work(i)
		}()
	}
	work(0)
	for range n - 1 {
		if p := <-panics; p != nil {
			panic(p)
		}
	}
}
