package measure

import (
	"cmp"
	"encoding/json"
	"slices"

	"github.com/levada-sync/levada/protocol"
)

// maxDoubts is how many of the longest are kept for the checker. The rest count in full.
const maxDoubts = 200

// Doubt is a sample of Commit that may be too long: the commit changed only rows that were new to the client, and a
// later one may have let them in.
type Doubt struct {
	Commit, Patch uint64 // their versions
	From, Until   Time
	Claims        json.RawMessage
	Queries       []protocol.Query
}

// Doubt holds a sample back until Settle.
func (t *Tally) Doubt(d Doubt) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.doubt(d)
}

func (t *Tally) doubt(d Doubt) {
	longer := func(a, b Doubt) int { return cmp.Compare(b.Until-b.From, a.Until-a.From) }
	i, _ := slices.BinarySearchFunc(t.Doubts, d, longer)
	if t.Doubts = slices.Insert(t.Doubts, i, d); len(t.Doubts) > maxDoubts {
		t.count(t.Doubts[maxDoubts], 0)
		t.Doubts = t.Doubts[:maxDoubts]
	}
}

// Settle counts each of Doubts from the time at which its rows were let in, or in full if that is 0 or not given.
func (t *Tally) Settle(letIn []int64) {
	t.mu.Lock()
	defer t.mu.Unlock()
	letIn = slices.Concat(letIn, make([]int64, len(t.Doubts)))
	for i, d := range t.Doubts {
		t.count(d, Time(letIn[i]))
	}
	t.Doubts = nil
}

func (t *Tally) count(d Doubt, letIn Time) {
	if letIn > d.From {
		t.histogram(StrictCommit, d.From.Second()).Add(d.Until.MS(d.From), 1)
		t.Events["a row that entered was out of sight when it last changed, by SQL"]++
		d.From = letIn
	}
	t.histogram(Commit, d.From.Second()).Add(d.Until.MS(d.From), 1)
}
