package rows

import "cmp"

// Overlap counts the rows that two changing sets have in common. The zero Overlap is that of two empty sets.
type Overlap struct {
	Len   int
	Bytes int // of the second set's versions of those rows

	first, second Set
}

// Update moves to later versions of the two sets. It looks only at the rows that differ, and returns how many those are.
func (o *Overlap) Update(first, second Set) (looked int) {
	count := func(r Row, n int) {
		if !r.IsZero() {
			o.Len, o.Bytes = o.Len+n, o.Bytes+n*len(r.Cells())
		}
	}
	if o.second != (Set{}) {
		Diff(o.first, first, func(old, new Row) {
			if looked++; old.IsZero() {
				count(o.second.Version(new), 1)
			} else if new.IsZero() {
				count(o.second.Version(old), -1)
			}
		})
	}
	Diff(o.second, second, func(old, new Row) {
		looked++
		if !first.Version(cmp.Or(old, new)).IsZero() {
			count(old, -1)
			count(new, 1)
		}
	})
	first, second = first.Retain(), second.Retain()
	o.Release()
	o.first, o.second = first, second
	return looked
}

// Release lets go of the sets that the overlap was last given, and does nothing if it is nil.
func (o *Overlap) Release() {
	if o != nil {
		o.first.Release()
		o.second.Release()
	}
}
