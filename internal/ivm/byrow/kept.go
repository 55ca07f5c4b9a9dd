package byrow

import (
	"github.com/levada-sync/levada/internal/ivm/rows"
	"github.com/levada-sync/levada/internal/store"
	"github.com/levada-sync/levada/internal/sys/threshold"
)

// Kept is the rows that a view keeps between two passes. The zero Kept is that of a view which has given up.
//
// An update that moves no row concerns only the views that keep it. Such a view may be at any earlier tick, if its next repair has
// all its other changes: it then gets the latest version of each row that it gains.
type Kept struct {
	Table  *rows.Table
	Sent   rows.Set
	Unsent []rows.Row
}

// HasOutdated reports whether an update alters a piece that the view has. It goes by the key, and so reads little of a wide row.
func (k *Kept) HasOutdated(piece *Piece, c *store.Change) bool {
	if !piece.isAlteredBy(c) {
		return false
	}
	var room [64]byte
	key := piece.appendKey(room[:0], c.New.Row)
	return !k.Sent.Find(c.Table.ID, key).IsZero() || k.Table.IsAmong(k.Unsent, c.Table.ID, key)
}

// mostUnsent bounds the rows that MayHave passes over, which takes about as long as testing a row.
var mostUnsent = threshold.New("rows that a view keeps unsent", 512, 2)

// MayHave is HasOutdated for any of some pieces. It errs towards yes.
func (k *Kept) MayHave(pieces []Piece, c *store.Change) bool {
	for i := range pieces {
		if pieces[i].Table == c.Table && (k.Table == nil || mostUnsent.ExceededBy(len(k.Unsent)) || k.HasOutdated(&pieces[i], c)) {
			return true
		}
	}
	return false
}

// AppendUpdated is MayHave the other way round. It adds the places of a tick's updates of the view's rows, and rarely of others.
// It also returns how many rows it has looked for.
func (k *Kept) AppendUpdated(changes []int32, pieces []Piece, tick *Index) (_ []int32, sought int) {
	for i := range pieces {
		updates := tick.updatesOf(&pieces[i])
		if updates == nil {
			continue
		}
		find := func(some []rows.Row) {
			for _, r := range some {
				changes = updates.find(changes, uint32(tick.rows.ClassOf(r)))
			}
			sought += len(some)
		}
		for page := range k.Sent.Pages() {
			find(page)
		}
		find(k.Unsent)
	}
	return changes, sought
}
