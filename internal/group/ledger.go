package group

import (
	"slices"

	"github.com/levada-sync/levada/internal/row"
	"github.com/levada-sync/levada/internal/store"
)

// followLedger gives each group its ledger row, if the tick changed it.
func (h *Hub) followLedger(t store.Tick) error {
	for i := range t.Changes {
		// A ledger row is deleted only to collect it, which settles nothing.
		if c := &t.Changes[i]; c.Table.ID == row.LedgerTable && c.New.Row != nil {
			if g := h.groups[string(c.New.Row.Cell(row.LedgerClient))]; g != nil {
				h.touch(g)
				g.latest().ledger = c.New.Row
				h.hurry(g)
				h.wake(g)
			}
		}
	}
	if !slices.ContainsFunc(t.Truncated, func(t *row.Table) bool { return t.ID == row.LedgerTable }) {
		return nil
	}
	// A tick lists no change of a truncated table, not even those that came afterwards.
	for _, g := range h.sortedGroups() {
		if err := h.readLedger(g); err != nil {
			return err
		}
		h.wake(g)
	}
	return nil
}

func (h *Hub) readLedger(g *Group) error {
	ledger, reader := h.config.Epoch.Schema.Tables[row.LedgerTable], h.views.Snapshot().Reader()
	if found, ok := reader.Get(ledger, ledger.AppendKeySortKey(nil, row.Row{}.Append(row.Cell(g.client)))); ok {
		h.touch(g)
		g.latest().ledger = append(row.Row{}, found.Row...)
	}
	return reader.Close()
}
