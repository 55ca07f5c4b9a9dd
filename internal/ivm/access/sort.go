package access

import (
	"bytes"
	"slices"

	"github.com/levada-sync/levada/internal/row"
)

// Sort puts items in the order of their rows, and may pause meanwhile. A computed cell can cost far more than a
// comparison, so each row's is computed once, unless the starts of two rows' sort keys tie.
func Sort[T any](r *Reader, t *row.Table, order []row.Sort, items []T, cells func(T) row.Row) {
	steps := r.Steps()
	if !slices.ContainsFunc(order, func(by row.Sort) bool { return row.IsComputed(by.Column) }) {
		slices.SortFunc(items, func(a, b T) int { return steps.Compare(t, order, cells(a), cells(b)) })
		return
	}
	type keyed struct {
		start [40]byte
		item  T
	}
	all := make([]keyed, len(items))
	for i, item := range items {
		for _, by := range order {
			if row.IsComputed(by.Column) {
				steps.PayFor(t, cells(item), by.Column)
			}
		}
		k := &all[i]
		k.item = item
		copy(k.start[:], t.AppendKeyStart(nil, order, cells(item), len(k.start)))
	}
	slices.SortFunc(all, func(a, b keyed) int {
		if first := bytes.Compare(a.start[:], b.start[:]); first != 0 {
			return first
		}
		return steps.Compare(t, order, cells(a.item), cells(b.item))
	})
	for i := range all {
		items[i] = all[i].item
	}
}
