package rows

import (
	"github.com/levada-sync/levada/protocol"
)

// Delta is the difference between two sets, ready to be copied into the patches of many clients. It is a buffer that its
// owner reuses, and its rows are valid for as long as both sets are held. The zero Delta is ready for use.
type Delta struct {
	// Each list is in the order of keys. A new version with the same cells is in none: sending it would tell of a change
	// in a hidden column.
	Changed, Entered, Left []Term
	// ChangedPuts has the items of Changed, and ChangedSum is what they add to a replica's digest.
	ChangedPuts protocol.Items
	ChangedSum  uint32

	items protocol.Items // of Entered and Left
}

// Term is one row of a Delta. Old is zero for a row that entered, and New for one that left.
type Term struct {
	Key            Key
	Old, New       Row
	OldSum, NewSum uint32
	// Item is the put of New, or else the delete of Old.
	Item protocol.Items
}

// Between makes the delta from one set to another. It gives up, and reports false, at over so many terms or bytes of cells.
// It costs the pages that the sets do not share, however many versions lie between them.
func (d *Delta) Between(from, to Set, mostTerms, mostBytes int) bool {
	*d = Delta{Changed: d.Changed[:0], Entered: d.Entered[:0], Left: d.Left[:0], ChangedPuts: d.ChangedPuts[:0], items: d.items[:0]}
	return differences(from, to, func(old, new Row) bool {
		mostTerms, mostBytes = mostTerms-1, mostBytes-max(len(old.Cells()), len(new.Cells()))
		if mostTerms < 0 || mostBytes < 0 {
			return false
		}
		// An item keeps its bytes if the buffer grows later, since append leaves the earlier array as it is.
		switch start := len(d.items); {
		case old.IsZero():
			d.items = new.AppendPut(d.items)
			d.Entered = append(d.Entered, Term{Key: new.Key, New: new, NewSum: new.Sum(), Item: d.items[start:]})
		case new.IsZero():
			d.items = old.AppendDelete(d.items)
			d.Left = append(d.Left, Term{Key: old.Key, Old: old, OldSum: old.Sum(), Item: d.items[start:]})
		case !old.SameCells(new):
			start, d.ChangedPuts = len(d.ChangedPuts), new.AppendPut(d.ChangedPuts)
			t := Term{new.Key, old, new, old.Sum(), new.Sum(), d.ChangedPuts[start:]}
			d.Changed, d.ChangedSum = append(d.Changed, t), d.ChangedSum+t.NewSum-t.OldSum
		}
		return true
	})
}
