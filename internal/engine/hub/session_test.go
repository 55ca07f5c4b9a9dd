package hub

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
