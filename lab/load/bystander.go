package load

import (
	"slices"
	"sort"
	"time"

	"github.com/levada-sync/levada/lab/measure"
	"github.com/levada-sync/levada/lab/part"
)

// A client should wait only for work on its own views. To measure that, the timeline takes each large change (a write
// with every_s, a commit of many rows, or a migration) and finds the longest wait that any other commit of that time had
// at a bystander, which is a client that the large change did not touch.
const (
	largeCommitRows = 1000

	// A change of access moves rows that no commit has changed. So does a delete in a list, but only a few: the row
	// that moves up, and its related rows. A patch with this many such rows is taken for a change of access.
	accessChangeRows = 20

	// A large change can hold up the commits from just before it until its last delivery, or at least for a second.
	justBefore  = 50 * time.Millisecond
	leastShadow = time.Second
)

// isBystander says that no large change had a part in a patch. It takes the commits that the patch delivered, and the
// number of its rows that none of them explains.
func (t *timeline) isBystander(d delivery, delivered []int32, unexplained int) bool {
	return !d.reloaded && (len(t.largeIn(d)) == 0 || unexplained < accessChangeRows) &&
		!slices.ContainsFunc(delivered, func(i int32) bool { return t.commits[i].large })
}

// sumUpBystanders gives one sample for each large change of the measured seconds beside which a bystander got a commit.
func (t *timeline) sumUpBystanders(summary *measure.Tally, schedule part.Schedule) {
	for _, index := range t.large {
		change := t.commits[index]
		if second := change.time.Second(); second < schedule.From || second >= schedule.To {
			continue
		}
		from := change.time.Add(-justBefore)
		until := change.time.Add(max(leastShadow, time.Duration(max(change.lastMS, change.doubtedMS))*time.Millisecond))
		first := sort.Search(int(index), func(i int) bool { return t.commits[i].time >= from })
		var longestMS float32
		for i := first; i < len(t.commits) && t.commits[i].time <= until; i++ {
			longestMS = max(longestMS, t.commits[i].bystanderMS)
		}
		if longestMS > 0 {
			summary.Waited(measure.Bystander, change.time, change.time+measure.Time(longestMS*1000))
		}
	}
}
