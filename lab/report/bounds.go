package report

import (
	"cmp"
	"maps"
	"slices"
)

// Bound compares a figure with the most that it may be, or the least. A run that misses one has still passed, since it
// may be measuring just that. The flag --strict turns a miss into a failing exit code.
type Bound struct {
	Name  string  `json:"name"`
	Value float64 `json:"value"`
	Bound float64 `json:"bound"`
	Aim   float64 `json:"aim"`
	Holds bool    `json:"holds"`
}

// figure is something that a set may bound. Its value is not known if the run has no such figure.
type figure struct {
	name  string
	value func(*Report) (value float64, known bool)
}

func steadyFigure(name string, value func(*Report) float64) figure {
	return figure{name, func(r *Report) (float64, bool) { return value(r), true }}
}

func faultFigure(name string, value func(*Report) float64) figure {
	return figure{name, func(r *Report) (float64, bool) {
		if r.Recovery == nil {
			return 0, false
		}
		return value(r), true
	}}
}

var (
	commitP99    = steadyFigure("commit to client, p99 ms", func(r *Report) float64 { return r.CommitMS.P99 })
	commitMedian = steadyFigure("commit to client, median ms", func(r *Report) float64 { return r.CommitMS.P50 })
	openP99      = steadyFigure("query opened to complete, p99 ms", func(r *Report) float64 { return r.OpenMS.P99 })
	settleP99    = steadyFigure("write sent to settled, p99 ms", func(r *Report) float64 { return r.SettleMS.P99 })
	firstLoadP99 = steadyFigure("first load, p99 ms", func(r *Report) float64 { return r.FirstLoadMS.P99 })
	hotRowWorst  = steadyFigure("hot row to its last client, ms", func(r *Report) float64 { return r.HotRowMS.Max })
	hotRowMedian = steadyFigure("hot row to its last client, median ms", func(r *Report) float64 { return r.HotRowMS.P50 })

	bystanderWorst = figure{"longest wait of a client that a large change does not touch, ms",
		func(r *Report) (float64, bool) { return r.BystanderMS.Max, r.BystanderMS.Samples > 0 }}
	kbPerClient = figure{"node memory for each client, KB",
		func(r *Report) (float64, bool) { return round(float64(r.BytesPerClient) / 1000), r.BusyCores > 0 }}

	recoveryOfAll = faultFigure("recovery, s", func(r *Report) float64 { return r.Failure.longestRecovery() })
	dropped       = faultFigure("clients that lost their node", func(r *Report) float64 { return r.Failure.dropped() })
	othersP99     = faultFigure("commit to the other clients meanwhile, p99 ms",
		func(r *Report) float64 { return r.Failure.OthersCommitMS.P99 })
	longestMeanwhile = faultFigure("longest wait meanwhile, ms", func(r *Report) float64 {
		return max(r.Failure.CommitMS.Max, r.Failure.OpenMS.Max, r.Failure.SettleMS.Max, r.Failure.FirstLoadMS.Max)
	})
)

// longestRecovery and dropped count the clients of every node, since a fault may cost those of a healthy one their
// sockets too.
func (f *Failure) longestRecovery() (seconds float64) {
	for _, w := range f.Windows {
		seconds = max(seconds, round(w.RecoveredS-w.FromS))
	}
	return seconds
}

func (f *Failure) dropped() (clients float64) {
	for _, w := range f.Windows {
		clients += float64(w.Clients)
	}
	return clients
}

// ceiling is the most that a figure may be, and the better figure that the project aims for.
type ceiling struct {
	figure
	bound, aim float64
}

// boundSet has the clients for each core apart, since those are a least. Machines differ in speed by half, so sets
// give them as a multiple of an earlier build's on the same machine.
type boundSet struct {
	ceilings          []ceiling
	perCoreByBaseline float64
	perCoreAim        float64 // if zero, twice the baseline's
}

// DefaultBounds names the set that every workload must meet with default settings.
const DefaultBounds = "any-app"

var boundSets = map[string]boundSet{
	DefaultBounds: {perCoreByBaseline: 1, ceilings: []ceiling{
		{commitP99, 1000, 250}, {openP99, 500, 100}, {firstLoadP99, 1000, 250},
		{hotRowWorst, 1000, 250}, {bystanderWorst, 250, 50}, {kbPerClient, 200, 100},
	}},
	"eight-machines": {ceilings: []ceiling{
		{commitMedian, 110, 50}, {commitP99, 350, 100}, {openP99, 150, 150}, {settleP99, 400, 400}, {firstLoadP99, 400, 400},
		{hotRowMedian, 450, 450}, {hotRowWorst, 1000, 1000}, {kbPerClient, 200, 100},
		{recoveryOfAll, 5, 5}, {othersP99, 1000, 500},
	}},
	"target": {perCoreByBaseline: 1.2, perCoreAim: 15_000, ceilings: []ceiling{
		{commitP99, 600, 400}, {openP99, 500, 150}, {settleP99, 700, 400}, {firstLoadP99, 1000, 400},
		{hotRowMedian, 700, 550}, {hotRowWorst, 1500, 1000}, {kbPerClient, 200, 100},
		{recoveryOfAll, 13, 10}, {othersP99, 1000, 500},
	}},
	"failover": {ceilings: []ceiling{{recoveryOfAll, 30, 10}, {dropped, 0, 0}}},
	"restart":  {ceilings: []ceiling{{dropped, 0, 0}, {longestMeanwhile, 1000, 1000}}},
	"slice": {perCoreByBaseline: 1.2, perCoreAim: 24_000, ceilings: []ceiling{
		{commitMedian, 100, 100}, {commitP99, 200, 200}, {openP99, 50, 15}, {firstLoadP99, 100, 25},
		{hotRowWorst, 250, 100}, {kbPerClient, 200, 100},
	}},
	"crash":       {ceilings: []ceiling{{recoveryOfAll, 4.6, 3}, {othersP99, 700, 250}}},
	"tight-crash": {ceilings: []ceiling{{recoveryOfAll, 12, 7}}},
	"unloaded":    {ceilings: []ceiling{{commitMedian, 3, 3}, {commitP99, 8, 8}}},
}

// BoundSets lists the names that a run's Shape.Bounds may have.
func BoundSets() []string { return slices.Sorted(maps.Keys(boundSets)) }

func (b *builder) bounds() {
	r, set := b.report, boundSets[b.report.BoundSet]
	atMost := func(name string, value, bound, aim float64) {
		r.Bounds = append(r.Bounds, Bound{name, value, bound, aim, value <= bound})
	}
	for _, c := range set.ceilings {
		if value, known := c.value(r); known {
			atMost(c.name, value, c.bound, c.aim)
		}
	}
	if r.UpstreamReads != nil {
		atMost("reads of the app's tables", float64(*r.UpstreamReads), 0, 0)
	}
	if r.Recovery != nil {
		atMost("bytes to resume, as a share of the first load", r.Recovery.ResentRowsShare, b.mostResent(), 0)
	}
	baseline := b.Plan.BaselinePerCore
	if least := round(set.perCoreByBaseline * baseline); least > 0 && r.BusyCores > 0 {
		r.Bounds = append(r.Bounds, Bound{"clients for each core", r.ClientsPerCore, least,
			cmp.Or(set.perCoreAim, 2*baseline), r.ClientsPerCore >= least})
	}
}

// mostResent allows more after a fault that made the nodes copy the database afresh, because versions then say nothing
// of what a client holds.
func (b *builder) mostResent() float64 {
	if slices.ContainsFunc(b.windows, func(w window) bool { return w.CopiesAfresh }) {
		return 0.15
	}
	return 0.10
}
