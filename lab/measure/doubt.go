package measure

import (
	"cmp"
	"encoding/json"
	"slices"

	"github.com/levada-sync/levada/protocol"
)

const (
	// maxDoubts is how many of the longest are kept for the checker, and as many again of those that are Hot, and of those about
	// Access. The rest count as if the checker had not answered.
	maxDoubts = 200
	// maxRuleDoubts is how many more are kept as RuleOnly, of those that are Hot, and of the others that would be a Stall. One
	// grant lets in the rows of many commits, and the longest of those waits is a figure.
	maxRuleDoubts = 5000
)

// Doubt is a sample of Commit or HotCommit that may be too long: the commit changed only rows that were new to the client, and a
// later one may have let them in.
type Doubt struct {
	Commit, Patch uint64 // their versions
	From, Until   Time
	Seat          int32 // of the client
	Hot           bool  // the commit was made by a script with every_s
	Claims        json.RawMessage
	Queries       []protocol.Query
	Rows          []uint64 // the part.RowID of each row of the commit that the patch brought
	RuleOnly      bool     // the checker is to ask only when the user could first read one, which is quick

	// Access says that the doubt is the other way round: the patch moved many rows that no commit had changed, and this
	// hot commit, of which it had no row, may have granted or revoked them. It is a sample only if the checker says so.
	Access bool

	Smallest bool // it is also a sample of that wait,
	Others   Time // which is no shorter than the commit's other deliveries, up to this time
}

// Doubt holds a sample back until Settle. To make room, it may count one in full or make it RuleOnly, and returns that.
func (t *Tally) Doubt(d Doubt) (counted Doubt, ok bool) {
	t.mu.Lock()
	defer t.mu.Unlock()
	return t.doubt(d)
}

// DoubtSmallest takes a commit with one of the smallest audiences, and its last delivery that is not in doubt. It
// reports whether others are, which then stand for the commit.
func (t *Tally) DoubtSmallest(commit uint64, others Time) (doubted bool) {
	t.mu.Lock()
	defer t.mu.Unlock()
	for i := range t.Doubts {
		if d := &t.Doubts[i]; d.Commit == commit && !d.Access {
			d.Smallest, d.Others, doubted = true, others, true
		}
	}
	return doubted
}

func (t *Tally) doubt(d Doubt) (counted Doubt, ok bool) {
	longer := func(a, b Doubt) int { return cmp.Compare(b.Until-b.From, a.Until-a.From) }
	i, _ := slices.BinarySearchFunc(t.Doubts, d, longer)
	t.Doubts = slices.Insert(t.Doubts, i, d)
	alike, shortest := 0, 0
	for i := range t.Doubts {
		if other := &t.Doubts[i]; other.Hot == d.Hot && other.Access == d.Access && other.RuleOnly == d.RuleOnly {
			alike, shortest = alike+1, i
		}
	}
	if alike <= maxDoubts || d.RuleOnly && alike <= maxRuleDoubts {
		return Doubt{}, false
	}
	counted = t.Doubts[shortest]
	t.Doubts = slices.Delete(t.Doubts, shortest, shortest+1)
	if !d.Access && !d.RuleOnly && (d.Hot || counted.Until > counted.From.Add(StallLength)) {
		counted.RuleOnly, counted.Queries = true, nil
		t.doubt(counted)
	} else {
		t.count(counted, 0)
	}
	return counted, true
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
	if d.Access && letIn == 0 {
		return
	}
	if d.Smallest {
		t.histogram(Smallest, d.From.Second()).Add(max(d.Until.MS(max(d.From, letIn)), d.Others.MS(d.From)), 1)
	}
	from, wait := max(d.From, letIn), Commit
	if from > d.From {
		t.histogram(StrictCommit, d.From.Second()).Add(d.Until.MS(d.From), 1)
		t.Events["a row that entered was out of sight when it last changed, by SQL"]++
	}
	if d.Hot {
		reach := t.Hot[d.Commit]
		if d.Access {
			reach.Clients++
		}
		wait, t.Hot[d.Commit] = HotCommit, Reach{d.From, reach.Clients, max(reach.LastMS, d.Until.MS(from))}
	}
	t.histogram(wait, from.Second()).Add(d.Until.MS(from), 1)
	t.noteStall(d.Seat, from, d.Until)
}
