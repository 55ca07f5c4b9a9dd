package groups

import (
	"testing"
	"time"

	"github.com/levada-sync/levada/internal/row"
)

func TestAFirstSessionRuleTakesAwayTheRowsOfThoseWhoFailIt(t *testing.T) {
	n := newNode(t)
	n.sevens()
	d := n.connect(9)
	d.open(notice, 1)
	n.wait(time.Second)
	n.expect("its rows at first", d.rows(), 1)
	n.migrate(func(s *row.Schema) {
		s.Rules = []byte(`{"notice": {"read": true, "session": {"while": ["id", "=", {"auth": "sub"}]}}}`)
	})
	n.wait(farewell / 2)
	n.expect("its rows under the rule", d.rows(), 0)
}

const noticeSession = `"notice": {"read": true, "room": true, "session": {"while": ["id", "=", {"auth": "sub"}]}}`

func TestAStateInsideATransactionEndsNoSession(t *testing.T) {
	for _, comesBack := range []bool{true, false} {
		n := newNodeOf(t, `{`+noticeSession+`}`, trackerTables(), func(c *Config) { c.Views.Kept.Changes = 4 })
		n.commit(n.op(row.Insert, "notice", 1, 0))
		d := n.connect(1)
		d.open(notice, 1)
		n.wait(time.Second)
		n.advancePartway(n.op(row.Delete, "notice", 1))
		for i := range 10 {
			n.advancePartway(n.op(row.Insert, "task", i, 7, 0))
			n.wait(farewell)
		}
		newcomer := n.connect(1)
		newcomer.open(valued, 0)
		n.wait(time.Second)
		n.expect("its rows meanwhile, and a newcomer's", []int{d.rows(), newcomer.rows()}, []int{1, 1})
		n.commit(n.op(row.Insert, "notice", 2-int(bit(comesBack)), 0))
		n.wait(farewell / 2)
		n.expect("their rows after the commit", []int{d.rows(), newcomer.rows()}, []int64{bit(comesBack), bit(comesBack)})
	}
}
