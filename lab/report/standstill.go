package report

import "github.com/levada-sync/levada/lab/measure"

const standstillMS = 500

// standstills finds the seconds in which Postgres or the lab itself kept everything waiting, which no node can help.
func (b *builder) standstills() {
	g := &b.report.Generators
	b.still = b.heldUp(measure.SlotLag, measure.LoadLag)
	for s := range b.still {
		if b.measured(s) {
			g.StoodStillS++
		}
	}
	g.SteadyCommitMS = b.waitsIn(func(s measure.Second) bool { return b.calm(s) && !b.still[s] }, deliveries...)
	g.SteadyCommitMS.Tail = nil
	deaf := b.heldUp(measure.LoadLag)
	g.DroppedWhileDeaf = b.Tally.Total(func(s measure.Second) bool { return (deaf[s] || deaf[s-1]) && !b.failing(s) },
		measure.Dropped)
	if g.StoodStillS > 0 {
		b.warn("Postgres or the lab stood still in %d of the seconds; in the others, commits took %.0f ms at p99",
			g.StoodStillS, g.SteadyCommitMS.P99)
	}
}

// heldUp returns the seconds that long waits of these kinds took up.
func (b *builder) heldUp(lags ...measure.Wait) map[measure.Second]bool {
	held := map[measure.Second]bool{}
	for _, lag := range lags {
		for s, waits := range b.Tally.Waits[lag] {
			for later := range measure.Second((waits.Max + standstillMS) / 1000) {
				held[s+later] = true
			}
		}
	}
	return held
}

// MostlyStoodStill says that too little of the run is left to go by, without its standstills.
func (r *Report) MostlyStoodStill() bool { return 2*r.Generators.StoodStillS > r.Seconds }
