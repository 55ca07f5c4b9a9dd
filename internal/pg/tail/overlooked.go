package tail

import (
	"cmp"
	"maps"
	"slices"

	"github.com/levada-sync/levada/internal/pg/schema"
	"github.com/levada-sync/levada/internal/row"
)

// hideOverlooked hides each table that a command has touched without seeing its note, until the next note, which the
// reconciler then asks for. The trigger compared such a table with an older note or with none, so its silence means nothing.
func (d *decoder) hideOverlooked(c *schema.Command) {
	entries := cmp.Or(d.draft, d.state).Entries
	for _, name := range slices.Sorted(maps.Keys(entries)) {
		n := entries[name].Note
		if !c.Saw(&n, d.xid) && name != row.Ledger().Name && c.Touches(&n.Shape) {
			d.drafted().Doubt(name, n.Shape.Key)
		}
	}
}
