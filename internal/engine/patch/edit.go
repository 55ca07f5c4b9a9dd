package patch

import (
	"github.com/levada-sync/levada/internal/ivm/rows"
	"github.com/levada-sync/levada/internal/row"
	"github.com/levada-sync/levada/internal/sys/threshold"
	"github.com/levada-sync/levada/protocol"
)

var sentEdit = threshold.NewPath("rows sent as edits")

// replace gives a patch the new version of a row that the client has, as an edit if that is shorter.
//
// Old comes from the sets that the client was last sent, so it is the very row that the client has, however many
// versions that has skipped. An edit tells nothing that the two rows do not, and the user may read both.
func (m *Maker) replace(p *protocol.Patch, old, new rows.Row) {
	// An aggregate has no version, by which rows.Splices could know it again.
	if !m.Edits || len(old.Cells()) < protocol.LeastEditedBytes || new.Table() == row.AggregateTable {
		m.put(p, new)
		return
	}
	cells := new.Cells()
	m.edit = protocol.AppendEdit(m.edit[:0], new.KeyCells(), rows.Splices(old, new), cells)
	if len(m.edit) >= len(cells) {
		m.put(p, new)
		return
	}
	m.edits, p.EditCount = m.edits.Append(new.Table(), m.edit), p.EditCount+1
	sentEdit.Take()
	m.Edited += len(cells)
	// Everybody pays a share of the comparison, since a price must not tell whether another user came first.
	const comparedPerCopied = 16
	m.count(0, len(m.edit)+len(cells)/comparedPerCopied)
}
