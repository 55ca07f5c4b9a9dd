package report

import (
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

// goal is a bound, and the better figure that the project aims for. The zero goal means that a set has no such bound.
type goal struct{ bound, aim float64 }

// goals is one set of bounds. Waits are in milliseconds, and at the 99th percentile unless the field says otherwise.
type goals struct {
	commit, commitWithoutHot, open, settle, firstLoad goal

	commitMedian   goal
	hotRowMax      goal
	bystanderMax   goal
	clientsPerCore goal // a least, not a most
	kbPerClient    goal

	recovery, othersMeanwhile goal // after a fault: seconds until the last client is current, and the others' commits
}

// DefaultBounds names the set that every workload must meet with default settings.
const DefaultBounds = "any-app"

var boundSets = map[string]goals{
	DefaultBounds: {
		commit: goal{250, 100}, open: goal{500, 100}, settle: goal{1000, 250}, firstLoad: goal{1000, 250},
		hotRowMax: goal{1000, 250}, bystanderMax: goal{100, 20},
		clientsPerCore: goal{7000, 15_000}, kbPerClient: goal{100, 50},
		recovery: goal{8, 3}, othersMeanwhile: goal{1000, 250},
	},
	"target": target(),
	"slice":  slice(),
	"crash":  crash(),
}

// target is for Tallyboard at scale 1, on five machines.
func target() goals {
	return goals{
		commit: goal{400, 250}, commitWithoutHot: goal{150, 50}, open: goal{150, 50}, settle: goal{150, 100},
		firstLoad: goal{300, 150},
		hotRowMax: goal{700, 400}, clientsPerCore: goal{18_000, 30_000}, kbPerClient: goal{70, 40},
		recovery: goal{8, 3}, othersMeanwhile: goal{700, 250},
	}
}

// slice is for one node's share of the target, with no network in the way.
func slice() goals {
	g := target()
	g.commitMedian, g.commit, g.open, g.firstLoad = goal{45, 15}, goal{70, 55}, goal{30, 15}, goal{50, 25}
	g.hotRowMax, g.clientsPerCore = goal{150, 70}, goal{20_000, 35_000}
	return g
}

// crash is for a node that is killed beside one that has its share of the target, on one machine.
func crash() goals {
	g := target()
	g.recovery, g.othersMeanwhile = goal{3, 1.5}, goal{250, 100}
	return g
}

// BoundSets lists the names that a run's Shape.Bounds may have.
func BoundSets() []string { return slices.Sorted(maps.Keys(boundSets)) }

func (b *builder) bounds() {
	r, set := b.report, boundSets[b.report.BoundSet]
	atMost := func(name string, value float64, g goal) {
		r.Bounds = append(r.Bounds, Bound{name, value, g.bound, g.aim, value <= g.bound})
	}
	atMost("commit to client, p99 ms", r.CommitMS.P99, set.commit)
	if set.commitMedian != (goal{}) {
		atMost("commit to client, median ms", r.CommitMS.P50, set.commitMedian)
	}
	if set.commitWithoutHot != (goal{}) {
		atMost("commit to client without the hot row, p99 ms", r.CommitWithoutHotMS.P99, set.commitWithoutHot)
	}
	atMost("query opened to complete, p99 ms", r.OpenMS.P99, set.open)
	atMost("write sent to settled, p99 ms", r.SettleMS.P99, set.settle)
	atMost("first load, p99 ms", r.FirstLoadMS.P99, set.firstLoad)
	atMost("hot row to its last client, ms", r.HotRowMS.Max, set.hotRowMax)
	if set.bystanderMax != (goal{}) && r.BystanderMS.Samples > 0 {
		atMost("longest wait of a client that a large change does not touch, ms", r.BystanderMS.Max, set.bystanderMax)
	}
	if r.UpstreamReads != nil {
		atMost("reads of the app's tables", float64(*r.UpstreamReads), goal{})
	}
	if r.Recovery != nil {
		atMost("recovery, s", r.Recovery.Seconds, set.recovery)
		atMost("bytes to resume, as a share of the first load", r.Recovery.ResentShare, b.resentGoal())
		atMost("commit to the other clients meanwhile, p99 ms", r.Failure.OthersCommitMS.P99, set.othersMeanwhile)
	}
	if r.BusyCores > 0 {
		atMost("node memory for each client, KB", round(float64(r.BytesPerClient)/1000), set.kbPerClient)
		least := set.clientsPerCore
		r.Bounds = append(r.Bounds,
			Bound{"clients for each core", r.ClientsPerCore, least.bound, least.aim, r.ClientsPerCore >= least.bound})
	}
}

// resentGoal allows more after a fault that made the nodes copy the database afresh, because versions then say nothing
// of what a client holds.
func (b *builder) resentGoal() goal {
	if slices.ContainsFunc(b.windows, func(w window) bool { return w.CopiesAfresh }) {
		return goal{bound: 0.15}
	}
	return goal{bound: 0.10}
}
