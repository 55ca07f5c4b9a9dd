package ivm

import (
	"github.com/levada-sync/levada/internal/ivm/rows"
	"github.com/levada-sync/levada/internal/ivm/tally"
)

// totals is the state of one aggregate operator in one view.
type totals struct {
	tally.Sizes
	byWindow map[uint32]*tally.Total // by window.id; none between passes if the node rests
	mentions map[string]bool         // in a common view: the tokens that the aggregate has noted
	admitted admitted                // of sums
}

// eachRow visits the rows that the groups show, in any order.
func (ts *totals) eachRow(visit func(*rows.Row)) {
	if ts != nil {
		for _, t := range ts.byWindow {
			t.EachShown(visit)
		}
	}
}
