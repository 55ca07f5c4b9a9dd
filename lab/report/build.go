package report

import (
	"cmp"
	"fmt"
	"math"
	"slices"

	"github.com/levada-sync/levada/lab/load"
	"github.com/levada-sync/levada/lab/measure"
	"github.com/levada-sync/levada/lab/observe"
	"github.com/levada-sync/levada/lab/where"
)

const (
	// A miss is a sample of this length, so it moves the percentiles as a wait without end would.
	missMS = 60_000
	// A generator may fall this far short, beyond four standard deviations of its own random arrivals.
	shortfall    = 0.02
	loadLagMS    = 50 // at p99; more is worth a warning, though it only makes the figures worse
	leastSeconds = 60
	standstillMS = 500
)

// builder is the state of New.
type builder struct {
	*observe.Observation
	report  *Report
	windows []window
}

// New works out the figures. The report has not passed until it is Checked. Samples that are still in doubt count
// in full.
func New(observed *observe.Observation) *Report {
	seen, plan := new(*observed), observed.Plan
	seen.Tally = seen.Tally.Snapshot()
	seen.Tally.Settle(nil)
	r := &Report{
		Missed: []string{}, Problems: []string{}, Warnings: []string{},
		Workload: seen.Name, Scale: plan.Scale, Seed: plan.Seed,
		Nodes: len(plan.Nodes), Seconds: plan.Seconds, WarmupS: plan.WarmupSeconds, Churn: plan.Churn,
		Clients: plan.Clients, FullClients: plan.FullClients, TLS: plan.Authority != nil, LinkPackets: plan.LinkPackets,
		BoundSet: cmp.Or(plan.Bounds, DefaultBounds),
		Events:   seen.Tally.Events, ViolationsInLoad: seen.Tally.Violations,
		ClockErrorMS: round(seen.ClockDoubt.Seconds() * 1000),
	}
	b := &builder{Observation: seen, report: r}
	b.findWindows()
	b.traffic()
	b.waits()
	b.failure()
	b.cost()
	b.counters()
	b.where()
	b.generators()
	b.timeline()
	b.bounds()
	b.missed()
	r.Checked(nil)
	return r
}

func (b *builder) measured(s measure.Second) bool { return s >= b.Schedule.From && s < b.Schedule.To }

func (b *builder) calm(s measure.Second) bool { return b.measured(s) && !b.failing(s) }

// calmOrMigrating also has the failure windows of migrations, which should hold up only the clients that they touch.
func (b *builder) calmOrMigrating(s measure.Second) bool {
	return b.measured(s) && !slices.ContainsFunc(b.windows, func(w window) bool { return w.has(s) && !w.Migration })
}

func always(measure.Second) bool { return true }

func (b *builder) perS(n int64) float64 { return round(float64(n) / float64(b.Plan.Seconds)) }

func (b *builder) problem(format string, args ...any) {
	b.report.Problems = append(b.report.Problems, fmt.Sprintf(format, args...))
}

func (b *builder) warn(format string, args ...any) {
	b.report.Warnings = append(b.report.Warnings, fmt.Sprintf(format, args...))
}

var deliveries = []measure.Wait{measure.Commit, measure.HotCommit, measure.ResumeCommit}

func (b *builder) traffic() {
	r, t := b.report, b.Tally
	r.CommitsPerS = b.perS(t.Total(b.measured, measure.Commits))
	r.DeliveriesPerS = b.perS(int64(t.Sum(b.measured, deliveries...).Count))
	r.PatchesPerS = b.perS(t.Total(b.measured, measure.Patches))
	r.OpensPerS = b.perS(t.Total(b.measured, measure.Opens))
	r.SentBytesPerS = b.perS(t.Total(b.measured, measure.Bytes))
	r.MissesByKind = map[measure.Count]int64{}
	for miss := range measure.Misses {
		if n := t.Total(always, miss); n > 0 {
			r.MissesByKind[miss], r.Misses = n, r.Misses+n
		}
	}
	if b.Reads != nil {
		r.UpstreamReads, r.UpstreamReadsBySQL, r.UpstreamForWrites = new(int64), b.Reads.Others, b.Reads.ForWrites
		for _, n := range b.Reads.Others {
			*r.UpstreamReads += n
		}
	}
}

// calmWaits has the waits of the calm seconds, and every miss outside a failure window, from the first client on.
func (b *builder) calmWaits(waits ...measure.Wait) Waits {
	h := b.Tally.Sum(b.calm, waits...)
	for miss, wait := range measure.Misses {
		if wait == waits[0] {
			h.Add(missMS, uint64(b.Tally.Total(func(s measure.Second) bool { return !b.failing(s) }, miss)))
		}
	}
	return summarize(h)
}

func (b *builder) waits() {
	r := b.report
	r.CommitMS = b.calmWaits(deliveries...)
	r.CommitWithoutHotMS = b.calmWaits(measure.Commit, measure.ResumeCommit)
	r.CommitStrictMS = b.calmWaits(measure.Commit, measure.HotCommit, measure.ResumeCommit, measure.StrictCommit)
	r.SmallestAudiencesMS, r.UnhealthyCommitMS = b.calmWaits(measure.Smallest), b.calmWaits(measure.OddCommit)
	r.OpenMS, r.SettleMS = b.calmWaits(measure.Open), b.calmWaits(measure.Settle)
	r.ActionMS, r.StalledShare = b.calmWaits(measure.Action), b.stalledShare()
	r.FirstLoadMS, r.RampLoadMS = b.calmWaits(measure.FirstLoad), summarize(b.Tally.Sum(always, measure.RampLoad))
	if r.FirstLoadMS.Samples == 0 {
		r.FirstLoadMS = r.RampLoadMS
		b.warn("no client was replaced, so first_load_ms is of those that loaded before the writes began")
	}
	r.HotRowMS, r.HotDeliveryMS = b.hotRow(b.calm), b.calmWaits(measure.HotCommit)
	r.BystanderMS = summarize(b.Tally.Sum(b.calmOrMigrating, measure.Bystander))
	for _, reach := range b.Tally.Hot {
		r.HotRowClients = max(r.HotRowClients, reach.Clients)
	}
	if r.DeliveriesPerS == 0 {
		b.warn("no commit reached a client in the measured seconds")
	}
	if b.Plan.Seconds < leastSeconds {
		b.warn("a run of under %d s is a test, and its figures are no measurement", leastSeconds)
	}
}

// stalledShare takes a last minute that is not whole for a whole one.
func (b *builder) stalledShare() float64 {
	type clientMinute struct{ seat, minute int }
	stalled := map[clientMinute]bool{}
	for stall := range b.Tally.Stalls {
		if b.measured(stall.Second) {
			stalled[clientMinute{int(stall.Seat), int(stall.Second-b.Schedule.From) / 60}] = true
		}
	}
	return float64(len(stalled)) / float64(b.Plan.Clients*((b.Plan.Seconds+59)/60))
}

func (b *builder) hotRow(wanted func(measure.Second) bool) Waits {
	var last measure.Histogram
	for _, reach := range b.Tally.Hot {
		if wanted(reach.Time.Second()) {
			last.Add(reach.LastMS, 1)
		}
	}
	return summarize(&last)
}

func (b *builder) where() {
	var faults []where.Fault
	for _, w := range b.windows {
		faults = append(faults, where.Fault{From: w.From, Outages: w.own})
	}
	b.report.Where = where.Of(b.Observation, b.calm, faults)
}

func (b *builder) generators() {
	g := &b.report.Generators
	g.DirectWrites = b.rate(measure.DirectWrites, b.Plan.DirectPerS())
	g.ClientWrites = b.rate(measure.ClientWrites, b.Plan.ClientPerS())
	g.Arrivals = b.rate(measure.Arrivals, b.Plan.Churn*float64(b.Plan.Clients))
	g.DirectWriteMS, g.LoadLagMS = b.calmWaits(measure.DirectWrite), summarize(b.Tally.Sum(b.measured, measure.LoadLag))
	g.SlotLagMS = b.calmWaits(measure.SlotLag)
	g.DirectWriteMS.Tail, g.SlotLagMS.Tail, g.LoadLagMS.Tail, g.LoadProcesses = nil, nil, nil, b.Loaders
	if g.LoadLagMS.P99 > loadLagMS {
		b.warn("the load processes added %.0f ms to a wait at p99; give them more cores", g.LoadLagMS.P99)
	}
	if g.StoodStillS = b.standstills(); g.StoodStillS > 0 {
		b.warn("Postgres or the lab stood still in %d of the seconds", g.StoodStillS)
	}
	for _, scenario := range b.Plan.Scenarios {
		if b.Tally.Events[load.Proof(scenario)] == 0 {
			b.problem("the scenario %s did not take place: there is no event %q", scenario, load.Proof(scenario))
		}
	}
	for _, events := range load.Drills() {
		proof, excuse := events[0], events[1]
		if b.Plan.Drills && b.Tally.Events[excuse] > 0 {
			b.warn("%s", excuse)
		} else if b.Plan.Drills && b.Tally.Events[proof] == 0 {
			b.problem("a drill did not take place: there is no event %q", proof)
		}
	}
}

// standstills counts the seconds that a long wait of the lab's own slot or probe took up. They excuse nothing.
func (b *builder) standstills() int {
	still := map[measure.Second]bool{}
	for _, lag := range []measure.Wait{measure.SlotLag, measure.LoadLag} {
		for s, waits := range b.Tally.Waits[lag] {
			for later := range measure.Second((waits.Max + standstillMS) / 1000) {
				if b.measured(s + later) {
					still[s+later] = true
				}
			}
		}
	}
	return len(still)
}

// rate leaves out the failure windows, in which Postgres may be down.
func (b *builder) rate(count measure.Count, wantedPerS float64) Rate {
	var seconds float64
	for s := b.Schedule.From; s < b.Schedule.To; s++ {
		if b.calm(s) {
			seconds++
		}
	}
	made, wanted := float64(b.Tally.Total(b.calm, count)), wantedPerS*seconds
	if made < wanted*(1-shortfall)-4*math.Sqrt(wanted) {
		b.problem("the generator fell short: %.1f %s a second instead of %.1f", made/seconds, count, wantedPerS)
	}
	return Rate{WantedPerS: round(wantedPerS), PerS: round(made / max(1, seconds))}
}

func (b *builder) timeline() {
	cores := map[measure.Role]map[measure.Second]float64{measure.Node: {}, measure.Clients: {}}
	for _, usage := range b.Usage {
		if cores[usage.Role] != nil {
			cores[usage.Role][usage.Time.Second()] += usage.CPUSeconds
		}
	}
	for s := b.Schedule.Start; s < b.Schedule.To; s++ {
		now := func(other measure.Second) bool { return other == s }
		p99 := func(wait measure.Wait) float64 { return round(b.Tally.Sum(now, wait).Quantile(0.99)) }
		all := b.Tally.Sum(now, deliveries...)
		m := Moment{
			Second: int64(s - b.Schedule.From), Commits: b.Tally.Total(now, measure.Commits), Deliveries: all.Count,
			CommitP50: round(all.Quantile(0.5)), CommitP99: round(all.Quantile(0.99)), CommitMax: round(all.Max),
			HotMax: b.hotRow(now).Max, OpenP99: p99(measure.Open), SettleP99: p99(measure.Settle),
			LoadP99: p99(measure.FirstLoad), DirectP99: p99(measure.DirectWrite),
			WithoutHotP99: round(b.Tally.Sum(now, measure.Commit, measure.ResumeCommit).Quantile(0.99)),
			BusyCores:     round(cores[measure.Node][s]), LoadCores: round(cores[measure.Clients][s]),
		}
		for miss := range measure.Misses {
			m.Misses += b.Tally.Total(now, miss)
		}
		b.report.Timeline = append(b.report.Timeline, m)
	}
}

// missed excuses, in a failure window, only what a fault is meant to cause. Waits for ever are never excused.
func (b *builder) missed() {
	r, counts := b.report, map[string]int64{}
	for miss := range measure.Misses {
		excusable := miss == measure.Dropped || miss == measure.Resynced || miss == measure.Refused
		if n := b.Tally.Total(func(s measure.Second) bool { return !excusable || !b.failing(s) }, miss); n > 0 {
			counts[string(miss)] = n
		}
	}
	r.Missed = append(r.Missed, counted(counts)...)
	for _, bound := range r.Bounds {
		if !bound.Holds {
			r.Missed = append(r.Missed, fmt.Sprintf("%s: %v against %v", bound.Name, bound.Value, bound.Bound))
		}
	}
}
