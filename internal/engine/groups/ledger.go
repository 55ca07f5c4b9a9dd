package groups

import (
	"bytes"
	"cmp"
	"slices"

	"github.com/levada-sync/levada/internal/row"
	"github.com/levada-sync/levada/internal/store"
	"github.com/levada-sync/levada/protocol"
)

// ledgerEntry is a client's row of the ledger, which says which of its writes are settled, as of some tick.
type ledgerEntry struct {
	tick int64
	row  row.Row // nil if it has been deleted
}

// errLedgerGone leaves it to the next hello to ask Postgres what has become of the client's id. The row's last change
// may have been lost with it, so a client that stayed could wait for ever.
var errLedgerGone = protocol.Errorf(protocol.Unavailable, "this client's row has left the ledger")

// isLedgerGone reports whether the client has been sent all that its row had before it was deleted.
func (n *news) isLedgerGone() bool { return len(n.ledger) > 0 && n.ledger[0].row == nil }

// followLedger gives each group its ledger row, if the tick changed it.
func (h *Hub) followLedger(t store.Tick, number int64) {
	for i := range t.Changes {
		// A row that is made only to retire an id settles nothing.
		c := &t.Changes[i]
		if c.Table.ID != row.LedgerTable || c.New.Row != nil && c.New.Row.Cell(row.LedgerLast).Int() == 0 {
			continue
		}
		named := c.New.Row
		if named == nil {
			named = c.Old.Row
		}
		if g := h.groups[string(named.Cell(row.LedgerClient))]; g != nil {
			g.patcher.addLedger(ledgerEntry{number, c.New.Row})
		}
	}
	// A tick lists no change of a truncated table, not even those that came afterwards.
	if slices.ContainsFunc(t.Truncated, func(t *row.Table) bool { return t.ID == row.LedgerTable }) {
		for _, g := range h.all {
			if entry, ok := h.ledgerOf(g.client); ok {
				g.patcher.addLedger(entry)
			}
		}
	}
}

// startLedger has a new group start from the latest commit. It also gives it what the ticks since then have done to its ledger row.
func (h *Hub) startLedger(g *Group) {
	tick, snapshot := h.registry.LatestCommit()
	first, ok := h.ledgerAt(tick, snapshot, g.client)
	if g.patcher.since = tick; ok {
		g.patcher.addLedger(first)
	}
	if latest, _ := h.registry.Latest(); latest != tick {
		if entry, ok := h.ledgerOf(g.client); ok && !bytes.Equal(entry.row, first.row) {
			g.patcher.addLedger(entry)
		}
	}
}

// LastWrites returns the id of the last write of each client that has a row in the ledger, or nil if the copy is damaged.
func (h *Hub) LastWrites(clients []string) map[string]uint64 {
	last := map[string]uint64{}
	for _, client := range clients {
		if entry, ok := h.ledgerOf(client); ok {
			last[client] = uint64(entry.row.Cell(row.LedgerLast).Int())
		}
	}
	if h.damage != nil {
		return nil
	}
	return last
}

func (h *Hub) ledgerOf(client string) (ledgerEntry, bool) {
	tick, snapshot := h.registry.Latest()
	return h.ledgerAt(tick, snapshot, client)
}

func (h *Hub) ledgerAt(tick int64, snapshot store.Snapshot, client string) (ledgerEntry, bool) {
	ledger, reader := h.config.Epoch.Schema.Tables[row.LedgerTable], snapshot.Reader()
	defer func() { h.damage = cmp.Or(h.damage, reader.Close()) }()
	found, ok := reader.Get(ledger, ledger.AppendKeySortKey(nil, row.Row{}.Append(row.Cell(client))))
	if !ok { // the row may then lie in a file that was cut short
		return ledgerEntry{}, false
	}
	return ledgerEntry{tick, slices.Clone(found.Row)}, true
}
