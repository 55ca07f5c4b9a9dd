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

	// Of a measure:
	byJoin     tally.ByJoin // one that is AtLeast is not kept current, and has to be read again
	firstJoins int          // how many it had after hydration
	moved      []movedTotal // by this pass
	lost       bool         // this pass has given up all its totals
}

// overgrown reports whether a measure has gained so many totals that most may be of rows that have gone.
func (ts *totals) overgrown(slack int) bool {
	return ts != nil && ts.byJoin.Len() > 2*ts.firstJoins+slack
}

// eachRow visits the rows that the groups show, in any order.
func (ts *totals) eachRow(visit func(*rows.Row)) {
	if ts != nil {
		for _, t := range ts.byWindow {
			t.EachShown(visit)
		}
	}
}
