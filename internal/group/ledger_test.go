package group

import (
	"testing"
	"time"

	"github.com/levada-sync/levada/internal/row"
)

func TestAWriteIsSettledWithItsEffectsInTheTickOfALedgersTruncation(t *testing.T) {
	n := newNode(t)
	d := n.connect(1)
	d.open(notice, 1)
	n.wait(time.Second)
	claim := row.Row{}.Append(row.Cell("1")).Append(row.AppendInt(nil, 1)).Append(row.Cell("[]"))
	n.commit(row.Op{Kind: row.Truncate, Table: row.LedgerTable},
		row.Op{Kind: row.Insert, Table: row.LedgerTable, Row: claim}, n.op(row.Insert, "notice", 1, 7))
	if d.last.PutCount != 1 || d.last.Ledger == nil || d.last.Ledger.Last != 1 {
		t.Errorf("the patch has %d rows, and the ledger %+v", d.last.PutCount, d.last.Ledger)
	}
}
