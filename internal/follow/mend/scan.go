package mend

import (
	"cmp"
	"context"
	"hash/maphash"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/levada-sync/levada/internal/row"
	"github.com/levada-sync/levada/internal/store"
)

// A visit takes some rows of the worker's table, whose keys' hashes the worker has. Rows from after a fork come apart.
type visit func(w *worker, rows, forked []row.Row) error

// scanCopy visits every row that the copy has in some tables, on all workers.
func (f *finder) scanCopy(ctx context.Context, tables []*table, visit visit) error {
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(f.Workers)
	reader := f.Copy.Reader()
	for _, t := range tables {
		bounds := divide(reader, t.had.Indexes[0], f.rangeKeys)
		for i := range len(bounds) - 1 {
			group.Go(func() error { return (&worker{finder: f, table: t}).scan(ctx, bounds[i], bounds[i+1], visit) })
		}
	}
	return cmp.Or(reader.Close(), group.Wait())
}

// divide returns bounds that cut all of an index into ranges of about so many rows. It halves the keys bit by bit.
func divide(reader store.Reader, x *row.Index, rows int) [][]byte {
	const mostBits = 64 * 8
	pastAll := []byte{0xff}
	bounds, pending := [][]byte{nil}, 0
	var halve func(low, high []byte, bit int)
	halve = func(low, high []byte, bit int) {
		count := reader.Count(x, low, high)
		if count > rows && bit < mostBits {
			middle := append(slices.Clone(low), make([]byte, bit/8+1-len(low))...)
			if middle[bit/8] |= 0x80 >> (bit % 8); middle[0] < pastAll[0] {
				halve(low, middle, bit+1)
				low = middle
			}
			halve(low, high, bit+1)
		} else if pending += count; pending > rows && pending > count {
			bounds, pending = append(bounds, low), count
		}
	}
	halve(nil, pastAll, 0)
	return append(bounds, pastAll)
}

func (w *worker) scan(ctx context.Context, low, high []byte, visit visit) (err error) {
	t, reader := w.table.had, w.Copy.Reader()
	cursor := reader.Scan(t.Indexes[0], low, high, false)
	var rows, forked []row.Row
	for more := true; more && err == nil; err = cmp.Or(visit(w, rows, forked), ctx.Err()) {
		for rows, forked, w.hashes = rows[:0], forked[:0], w.hashes[:0]; more && len(rows)+len(forked) < keysAtOnce; {
			var r store.Stored
			if r, more = cursor.Next(); more && w.isForked(r) {
				forked = append(forked, r.Row)
			} else if more {
				w.key = t.AppendKey(w.key[:0], r.Row)
				rows, w.hashes = append(rows, r.Row), append(w.hashes, maphash.Bytes(w.seed, w.key))
			}
		}
	}
	cursor.Close()
	return cmp.Or(reader.Close(), err, w.flushOps())
}
