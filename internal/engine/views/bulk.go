package views

import (
	"cmp"
	"slices"
	"time"

	"github.com/levada-sync/levada/internal/engine/sched"
	"github.com/levada-sync/levada/internal/store"
	"github.com/levada-sync/levada/internal/sys/threshold"
)

// A commit that reaches very many views or clients is bulk work: a grant to everybody, an update of 5,000 rows, or one row
// that everybody has. All the repairs and patches that it causes wait behind those of ordinary commits, even of commits
// that come later or in the same tick. So it does not delay the clients whose views it misses. Each tick's bulk work has
// a backlog of its own, so a commit that reaches 1,000 clients does not wait for the end of one that is a second's work.
//
// An ordinary commit can still get stuck behind a bulk repair: of the same view, or of another view of the same client. That
// repair is then taken out of the backlog, as in priority inheritance. Often it changes nothing, and its client was a bystander.

var (
	// bulkReach is the number of repairs and patches from which a commit is bulk work. They take about 10 ms.
	bulkReach = threshold.New("views that a change reaches", 512, 2, 6)
	// bulkHits is how many changes of one tick make the repair of a single view bulk work.
	bulkHits = threshold.New("hits of a view in a tick", 32, 2, 4)
	// fewSubscribers is how many a view may have, and still wait its turn in a backlog.
	fewSubscribers = threshold.New("subscribers of a view in a backlog", 32, 1)
	// bulkRebindings is how many clients one tick may give other views, before that is bulk work for the rest.
	bulkRebindings = threshold.New("clients that a tick rebinds", 32, 0, 1)
)

// reach has, for each change of a tick, the number of repairs and patches that it may cause.
type reach []int

func (r *reach) reset(changes int) {
	*r = slices.Grow((*r)[:0], changes)[:changes]
	clear(*r)
}

// bulkChanges reports for each change whether its commit is bulk work, or returns nil if none is.
func (r reach) bulkChanges(changes []store.Change) (bulk []bool) {
	for from, to := 0, 0; from < len(changes); from = to {
		sum := 0
		for ; to < len(changes) && sameCause(&changes[from], &changes[to]); to++ {
			sum += r[to]
		}
		if bulkReach.ExceededBy(sum+1) && bulk == nil {
			bulk = make([]bool, len(changes))
		}
		for i := from; i < to && bulkReach.ExceededBy(sum+1); i++ {
			bulk[i] = true
		}
	}
	return bulk
}

// findOrdinary tells a large tick's ordinary commits from its large ones, by their rows alone. It may have hundreds of the first
// kind, which have waited beside one of the second, or only those.
func (t *tick) findOrdinary() {
	if t.ordinary != nil {
		return
	}
	t.ordinary = make([]bool, len(t.Changes))
	deletes, ordinary := 0, 0
	for from, to := 0, 0; from < len(t.Changes); from = to {
		version, rows := uint64(0), 0
		for ; to < len(t.Changes); to++ {
			if c := &t.Changes[to].New; c.Row == nil {
				deletes++
			} else if version = cmp.Or(version, c.Version); c.Version == version {
				rows++
			} else {
				break
			}
		}
		for i := from; i < to && !bulkHits.ExceededBy(rows+1); i++ {
			t.ordinary[i] = true
		}
	}
	for i := range t.Changes {
		if t.Changes[i].New.Row == nil { // a delete has no version, so all count as one commit
			t.ordinary[i] = !bulkHits.ExceededBy(deletes + 1)
		}
		ordinary += int(bit(t.ordinary[i]))
	}
	t.isBacklog = t.isWhole() && 2*ordinary > len(t.Changes)
}

// sameCause reports whether two changes, with no others between them, are of one commit and one table. Judging each table
// apart spares the clients of a commit's small side effects. A delete has no version, so all deletes count as one commit.
func sameCause(a, b *store.Change) bool { return a.Table == b.Table && a.New.Version == b.New.Version }

// isBulk reports whether the change of a hit is bulk work.
func (h hit) isBulk() bool {
	return h.tick.bulk != nil && h.tick.bulk[h.change]
}

// areBulkWork reports whether the first commit among some of a view's hits is bulk work: the view has many hits in it, or only
// those of bulk commits.
func areBulkWork(hits []hit, w way) bool {
	ordinary := false
	for i, h := range hits {
		switch {
		case h.tick.end != hits[0].tick.end:
			return !ordinary
		case h.tick.isBacklog:
		case bulkHits.ExceededBy(i + 2), h.change == allChanges && w != polled, h.feeds != nil && h.feeds.change.IsLarge(),
			h.change == listedChanges && (!h.ordinary || h.seeks || bulkHits.ExceededBy(len(*h.list)+1)):
			return true
		}
		ordinary = ordinary || h.change < 0 || !h.isBulk()
	}
	return !ordinary
}

// haveOrdinaryWork reports whether some hits that begin with bulk work also have a commit that is none.
func haveOrdinaryWork(hits []hit, w way) bool {
	for i, h := range hits {
		if h.ordinary || i > 0 && h.tick.end != hits[i-1].tick.end && !areBulkWork(hits[i:], w) {
			return true
		}
	}
	return false
}

// sizeOfRepair goes by the changes among the view's first few hits, for each client that they serve.
func (v *View) sizeOfRepair() sched.Size {
	const medium, large = 8, 64
	changes := len(v.hits)
	for _, h := range v.hits[:min(len(v.hits), medium)] {
		if h.change == listedChanges {
			changes += len(*h.list) + fewStill.Value()*int(bit(h.seeks))
		} else if h.change == allChanges {
			changes += v.mostChanges() / 2
		} else if h.feeds != nil && h.feeds.change.IsLarge() {
			changes += large
		}
	}
	changes /= len(v.subscribers())
	return sched.Size(bit(changes > medium) + bit(changes > large))
}

// queueRepair gives the view's next repair its place, in some class unless it is bulk work.
func (v *View) queueRepair(class sched.Class) {
	const worthOfClient = 4 * sched.FramePrice // about what its patch takes, with the turns and the write
	q, since := v.plan.registry.queue, v.pinned.end.arrived
	if areBulkWork(v.hits, v.way) {
		class = sched.Bulk
	}
	v.task.Size, v.task.Worth = v.sizeOfRepair(), 0
	switch {
	case class == sched.Upkeep:
	case v.task.Size == sched.Small && fewSubscribers.ExceededBy(len(v.subscribers())):
		// It costs less than the patches that wait for it, and none of those could leave before it.
		class, v.task.Worth = sched.Upkeep, time.Duration(len(v.subscribers()))*worthOfClient
	case class != sched.Bulk:
	case haveOrdinaryWork(v.hits, v.way): // which came while it was parked, or waited for its base
		class = sched.Awaited
	case v.hits[0].change == listedChanges: // or it would pass the awaited repairs that are put off
		since += sched.EarlyBulk
	}
	q.Add(&v.task, v.account(class, q.Now), class, since)
}

// newsOfRebinding returns what it means for some clients that a step of some class may have changed which views they need. A
// grant to one user is as urgent as any ordinary commit. Without news, that work joins the backlog.
func (t *tick) newsOfRebinding(class sched.Class, clients int) News {
	if t.rebound += clients; class == sched.Bulk || bulkRebindings.ExceededBy(t.rebound) {
		return NoNews
	}
	return ViewNews
}

// Hurry says that news which is due waits for the view's next repair, or for its first hydration.
func (v *View) Hurry() {
	if base := v.base; base != nil && (base.through <= v.through || v.state == empty) {
		base.Hurry()
	}
	if v.state == empty && v.class == sched.Bulk {
		if v.class = sched.Awaited; v.waitsInBulk() {
			v.schedule()
		}
	}
	v.goOn()
}

// goOn takes the view's next repair out of the backlog. That also follows each step, so a view that is several ticks behind
// catches up while it is in the processor's cache, and its clients get one patch for all those ticks.
func (v *View) goOn() {
	if v.state == behind && v.waitsInBulk() {
		q := v.plan.registry.queue
		q.Add(&v.task, v.account(sched.Upkeep, q.Now), sched.Awaited, q.Now)
	}
}
