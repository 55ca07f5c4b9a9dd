package groups

import (
	"time"

	"github.com/cespare/xxhash/v2"

	"github.com/levada-sync/levada/internal/engine/patch"
	"github.com/levada-sync/levada/internal/engine/sched"
	"github.com/levada-sync/levada/internal/engine/views"
	"github.com/levada-sync/levada/internal/ivm/rows"
)

const (
	// A record is written once half of a replica's keys have changed, and at least recordChurn. It is written only after
	// recordDelay and up to as long again, which spreads out the records of clients that arrive together. Until then the
	// client keeps track of the difference.
	recordDelay = 5 * time.Second
	recordChurn = 32
	// A group earns a record this often, and can save up two. One that is out of date sooner is not worth its cost, since
	// all that it spares a resuming client is the sending of some keys.
	recordEvery = time.Minute
)

// recorder decides when a group's record is written.
type recorder struct {
	store func(*patch.Record)
	due   time.Duration // 0 if none is needed
	paid  time.Duration // when the group will have earned all the records that it has had
	late  bool          // the one that is due has given way to a crowd, which each does only once
}

// plan follows each patch.
func (r *recorder) plan(g *Group) {
	now := g.hub.now()
	churn, from, delay := max(recordChurn, g.patcher.replica.rows/2), max(now, r.paid-recordEvery), recordDelay
	if soon := g.hub.config.RecordSoon; soon > 0 {
		churn, from, delay = 1, now, soon
	}
	if r.due == 0 && g.patcher.replica.churn >= churn {
		r.planAfter(g, from, delay)
	}
}

func (r *recorder) planAfter(g *Group, from, delay time.Duration) {
	r.due = from + delay + time.Duration(xxhash.Sum64String(g.client)%uint64(delay))
	g.planChores(r.due)
}

// recordStep hands over the account of what the client has been sent.
type recordStep struct {
	group  *Group
	record patch.Record
	sets   []rows.Set
	views  []*views.View // one for each of the record's queries, or nil
}

// isDue reports whether a record is to be written now.
func (r *recorder) isDue(now time.Duration) bool { return r.due != 0 && r.due <= now }

// start returns the step that writes the record, if one is due.
func (r *recorder) start(g *Group) sched.Step {
	now := g.hub.now()
	if g.state != live || !r.isDue(now) {
		return nil
	}
	if g.hub.Pacer.SparesForCrowd() && !r.late {
		r.late = true
		r.planAfter(g, now, 2*recordDelay)
		return nil
	}
	r.due, r.paid, r.late = 0, max(r.paid, now)+recordEvery, false
	step := &recordStep{group: g, record: patch.Record{Client: g.client, Position: g.patcher.replica.position}}
	step.sets = g.patcher.slots.sent
	for _, s := range g.queries.all {
		if s.complete {
			step.record.Queries, step.views = append(step.record.Queries, patch.RecordedQuery{ID: s.id}), append(step.views, s.parts[0].View)
		}
	}
	g.patcher.replica.churn = 0
	g.hub.Stats.Records++
	return step
}

// Run implements sched.Step.
func (step *recordStep) Run(fiber *sched.Fiber) {
	for i, v := range step.views {
		if v != nil {
			step.record.Queries[i].Hash = xxhash.Sum64String(v.Key().Shape.Value()) ^ xxhash.Sum64String(v.Key().Args)
		}
	}
	defer endIfAbandoned()
	b := takeBuffers(fiber)
	defer b.release()
	b.maker.Keys(&step.record, step.sets)
	record := step.record // a copy, since the store of records must not keep the sets alive
	step.group.recorder.store(&record)
}

// Finish implements sched.Step. A record that fails only makes a later resume larger.
func (step *recordStep) Finish(error) {}
