package sched

import "time"

// Meter corrects the prices of one kind of work, such as the repairs of one plan, by the time that its slices take. A price cannot
// know how wide an app's rows are, or what its tests cost. The zero Meter corrects nothing, and nor does one on a Queue without a Clock.
type Meter struct {
	priced, took time.Duration // running sums of recent slices
}

const (
	// Caches, the collector and other threads make the same work take up to tolerance times as long. Only what is beyond that is
	// corrected, so ordinary work costs what it does in a simulation.
	tolerance = 2
	// A slice counts as having taken at most mostSurprise times what was expected, so no user pays for a pause of the process.
	mostSurprise = 4
	// The sums are of about so many slices.
	meterMemory = 16

	// All users of a plan share its meter, so mostRate bounds what one user's slow values can add to the others' prices.
	atPar, mostRate rate = 16, 8 * 16
)

// rate is what prices are multiplied by, in sixteenths.
type rate int64

func (r rate) of(price time.Duration) time.Duration {
	return price * time.Duration(r) / time.Duration(atPar)
}

func (m *Meter) rate() rate {
	if m == nil || m.priced == 0 {
		return atPar
	}
	return min(max(atPar*rate(m.took)/rate(m.priced*tolerance), atPar), mostRate)
}

// Correct returns what work of some price is likely to be charged.
func (m *Meter) Correct(price time.Duration) time.Duration { return m.rate().of(price) }

func (m *Meter) note(priced, took time.Duration) {
	if m.priced == 0 {
		m.priced, m.took = SliceTime/4, SliceTime/4 // so that the first small slice, on cold caches, decides nothing
	}
	took = min(took, mostSurprise*tolerance*m.Correct(priced))
	m.priced, m.took = m.priced+priced-m.priced/meterMemory, m.took+took-m.took/meterMemory
}
