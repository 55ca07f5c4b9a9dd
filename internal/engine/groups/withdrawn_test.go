package groups

import (
	"bytes"
	"testing"
	"time"

	"github.com/levada-sync/levada/internal/row"
)

// A column is taken off the list. A client that is still on the old schema then asks for a row that it has never had.
func TestAColumnThatIsOffTheListNoLongerTravels(t *testing.T) {
	const secret = 0x5ec2e7_5ec2e7
	n := newNode(t)
	n.commit(n.op(row.Insert, "notice", 1, 0), n.op(row.Insert, "notice", 2, secret))
	d := n.connect(1)
	d.open(notice, 1)
	n.wait(time.Second)
	n.migrate(func(s *row.Schema) {
		s.Tables[1].Columns, s.Tables[1].Revision = s.Tables[1].Columns[:1], 1
		s.Tables[1].Lacks = map[string]row.Absence{"value": {Reason: "it is not listed", Withdrawn: true}}
	})
	n.wait(tellWithin)
	d.open(notice, 2)
	n.wait(time.Second)
	n.expect("its rows", d.rows(), 2)
	for _, cells := range d.replica.Confirmed() {
		if bytes.Contains([]byte(cells), row.AppendInt(nil, secret)) {
			t.Error("a value of a column that is no longer listed was sent")
		}
	}
}

// A client that is still on the old schema gains a row, by a commit or by a new query. At no version could it read both.
func TestADroppedColumnsCellsDoNotComeWithRowsThatAreGainedLater(t *testing.T) {
	const secret = 0x5ec2e7_5ec2e7
	for name, gain := range map[string]func(*node, *device){
		"a query":  func(_ *node, d *device) { d.open(notice, 2) },
		"a commit": func(n *node, _ *device) { n.commit(n.op(row.Delete, "notice", 1)) },
	} {
		t.Run(name, func(t *testing.T) {
			n := newNode(t)
			n.commit(n.op(row.Insert, "notice", 1, 0), n.op(row.Insert, "notice", 2, secret))
			d := n.connect(1)
			d.open(`{"from": "notice", "limit": 1}`, 0)
			n.wait(time.Second)
			n.KeepOldSchemas(true)
			n.migrate(func(s *row.Schema) { s.Tables[1].Columns, s.Tables[1].Revision = s.Tables[1].Columns[:1], 1 })
			n.wait(tellWithin)
			gain(n, d)
			n.wait(time.Second)
			n.expect("its version", d.position.Version, n.version)
			gained := false
			for _, cells := range d.replica.Confirmed() {
				gained = gained || row.Row(cells).Cell(0).Int() == 2
				if bytes.Contains([]byte(cells), row.AppendInt(nil, secret)) {
					t.Error("a dropped value was sent")
				}
			}
			n.expect("whether it has the row", gained, true)
		})
	}
}
