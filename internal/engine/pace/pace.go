// Package pace decides how long a change waits on a node on purpose. No other package delays one.
//
// Waiting buys one thing: changes that come meanwhile share the tick, the patch and the frame. So the pacer makes a
// change wait only if more are likely to come, and only for as long as the node's load makes that worth while. The time
// counts from when the change reached the engine, so a repair that was slow is not followed by a whole delay. Changes
// come only with ticks, so a delay ends with the last tick that fits into it.
//
// A Pacer has no clock or lock. It belongs to its hub.
package pace

import (
	"math"
	"time"
)

const (
	// DefaultBudget is the longest delay without a crowd. With a tick, a change then
	// waits for at most 125 ms.
	DefaultBudget = 100 * time.Millisecond
	// Beat is the least time between two ticks. Delays end on its multiples, so that their patches share a wake-up.
	Beat = 5 * time.Millisecond

	// An idle node delays nothing. A node uses all of the budget once it is at work, since its cores are then what it costs.
	idle, atWork = 0.05, 0.2
	// Work of other kinds is no reason to delay: between so many patches a second, delaying them comes to spare the cores.
	// One client's alone are always fewer. The first milliseconds save the most, so the delay grows as the root of the patches.
	fewPatches, manyPatches = 250, 6000
	// Between these uses of the link, the delay comes to apply to every client. A link that overflows costs far more.
	roomyLink, fullLink = 0.45, 0.85
	// Between these uses of the cores, ticks come to be longestGap apart. Each has a cost of its own, and repairs a view once.
	lightCores, busyCores, longestGap = 0.07, atWork, 5 * Beat
	// Between these shares of the patches that settle a write, ticks come to be a Beat apart again.
	fewSettling, mostSettling = 0.2, 0.6

	// A crowd of arrivals gets only what the connected clients leave of the cores and the link, and most of what those take
	// is for frames. So beside a crowd they are all delayed for crowdDelay.
	crowdDelay = 500 * time.Millisecond
	// provenWait is a wait that a node with cores to spare does not cause.
	provenWait = 500 * time.Millisecond

	// A client is delayed if its changes are on average less than so many delays apart: the fewer on a node that is
	// just at work, and the more from halfFull on. Those between are a seventh of the wait, and save 3% of the frames.
	worthWithRoom, worthWithout, halfFull = 2, 4, 0.5

	quiet = time.Second // a longer time between two changes counts as this
)

// Load is how short of time a node is.
type Load struct {
	Cores, Link float64       // how much of each it has used lately, from 0 to 1; see CoresUsed
	Crowd       bool          // many arrivals wait, and get all that the connected clients leave of both
	FirstWait   time.Duration // how long the first of them has waited to load
	// Covered is the time from the first commit of the present tick to its last. Those have been merged by waiting for it.
	Covered time.Duration
}

// CoresUsed returns a Load's Cores, for a process that has used a share of so many. Further cores than a few do not count as to spare:
// they are mostly those of the machine's other nodes, and the same work costs the same on any machine.
func CoresUsed(share float64, cores int) float64 {
	const few = 3
	return min(share*max(float64(cores)/few, 1), 1)
}

// TickGap returns the least time from the start of one whole tick to that of the next. It takes the share of the patches that
// settle a write. Their users wait for them, and may only then write again, so for those a longer tick loses more than it saves.
func (l Load) TickGap(settling float64) time.Duration {
	if l.Crowd {
		return longestGap
	}
	return Beat + times(longestGap-Beat, ramp(l.Cores, lightCores, busyCores)*(1-ramp(settling, fewSettling, mostSettling)))
}

func ramp(x, from, to float64) float64               { return min(max((x-from)/(to-from), 0), 1) }
func times(d time.Duration, x float64) time.Duration { return time.Duration(float64(d) * x) }

// Pacer says when patches are due. The zero Pacer delays no change.
type Pacer struct {
	delay   time.Duration
	within  time.Duration // the mean time between a client's changes, up to which they are delayed
	crowd   bool
	covered time.Duration // as in a Load
	// Changes that arrived before this have had most of their delay in the log, as behind a large commit.
	waitedOut time.Duration
	// When the present tick came, and the earliest that the next may have been repaired.
	tick, nextTick time.Duration
}

// New returns the pacer for a load, and for so many patches a second.
func New(budget time.Duration, l Load, patches float64) Pacer {
	link := ramp(l.Link, roomyLink, fullLink)
	saving := math.Sqrt(ramp(patches, fewPatches, manyPatches))
	cores := min(ramp(l.Cores, idle, atWork), saving)
	work := max(cores, ramp(l.Link, idle, atWork))
	delay, crowd := times(budget, work), false
	if l.Crowd {
		// A node that gets only a few of its cores looks idle. A queue shows that it is not.
		work = max(work, min(ramp(l.FirstWait.Seconds(), 0, provenWait.Seconds()), saving))
		delay, crowd = max(delay, times(crowdDelay, work)), times(crowdDelay, work) > budget
	}
	worth := worthWithRoom + (worthWithout-worthWithRoom)*ramp(max(l.Cores, l.Link), atWork, halfFull)
	return Pacer{delay: delay, within: times(delay, worth) + times(quiet, link), crowd: crowd, covered: l.Covered}
}

// Following returns the pacer for a tick that arrives now, and is followed by a gap. The repairs of an earlier one may
// be still to come.
func (p Pacer) Following(last Pacer, now, gap time.Duration) Pacer {
	gap = min(gap, 2*(now-last.tick)) // ticks keep no gap beside large commits
	p.tick, p.nextTick = now, now+gap+Beat/2
	if p.waitedOut = last.waitedOut; p.covered-longestGap > p.delay/2 {
		p.waitedOut = now + 1
	}
	return p
}

// NextTick returns the time before which no delay can gain a change, once the present tick's views have been repaired.
func (p Pacer) NextTick() time.Duration { return p.nextTick }

// Delay returns for how long a change is now delayed at most.
func (p Pacer) Delay() time.Duration { return p.delay }

// SparesForCrowd reports whether the node is at work beside a crowd, so that what can wait for some seconds should.
func (p Pacer) SparesForCrowd() bool { return p.crowd }

// Change notes a change in a client's rhythm, and returns when it is due. That may be in the past.
//
// A burst, which very many clients get together, waits long enough for the cores and the link. So a client's first in a
// while is due at once, and takes its other changes along. That costs it at most one more patch in a second.
func (p Pacer) Change(arrived time.Duration, burst bool, r *Rhythm) time.Duration {
	rare := burst && arrived-r.lastBurst > quiet
	if burst {
		r.lastBurst = arrived
	}
	if r.note(arrived); r.mean() > p.within || rare && !p.crowd {
		return arrived
	}
	return p.Unhurried(arrived)
}

// Unhurried returns when news is due for which no user waits, such as the drop of a closed query.
func (p Pacer) Unhurried(since time.Duration) time.Duration {
	if since < p.waitedOut {
		return since
	}
	waited := max(p.covered-longestGap, 0) // beyond any gap between ticks
	return max((since+p.delay-waited)/Beat*Beat, since)
}

// Partial returns when the answer to a query is due, if the client has others that are still to be answered.
func (Pacer) Partial(ready time.Duration) time.Duration { return ready + 2*Beat }

// Rate is how many patches a node has made in a second, as a running mean.
type Rate struct {
	mean  float64
	at    time.Duration
	total int64
}

// Note takes how many there have been in all, and returns the mean.
func (r *Rate) Note(now time.Duration, total int64) float64 {
	const span = time.Second
	passed := now - r.at
	r.mean += (float64(total-r.total) - r.mean*passed.Seconds()) / max(passed, span).Seconds()
	r.at, r.total = now, total
	return r.mean
}

// Rhythm is how often one client's rows change. It does not depend on whether they are delayed. The zero Rhythm is quiet.
type Rhythm struct {
	last, lastBurst time.Duration
	haste           time.Duration // by how much the running mean of the time between changes is less than quiet
}

func (r *Rhythm) mean() time.Duration { return quiet - r.haste }

// note counts the changes of one tick as one, since they share a patch anyway.
func (r *Rhythm) note(at time.Duration) {
	if at > r.last {
		r.haste += (max(quiet-(at-r.last), 0) - r.haste) / 4
		r.last = at
	}
}
