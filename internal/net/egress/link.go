package egress

import (
	"slices"
	"sync"
	"time"
)

const (
	// firstRate is the writes a second that a node starts with, and leastRate what it never goes below.
	firstRate, leastRate = 24_000, 4_000
	// savedWrites is how many may be saved up and spent at once.
	savedWrites = 3 * sendBatch

	// The link is backed up while the latest lateProbes that should have been acknowledged are all late: by
	// queueTarget, or at a high rate by the time of queuedWrites, since a link's queue is so many packets long.
	// A queue delays all probes, and the jitter of clients' networks only some. So the more probes, the shorter the
	// queue that can be told from jitter.
	queueTarget  = 12 * time.Millisecond
	queuedWrites = 250
	lateProbes   = 8
	probeOneIn   = 8
	probeEvery   = time.Millisecond / 2
	probeLife    = 500 * time.Millisecond
	// While it is, a batch still leaves this often, since only a new probe can show that the old ones were just lost.
	trickleEvery = 16 * time.Millisecond

	// In each round that a burst lasts, the rate takes a step up, or down if the link backed up.
	paceRound = 20 * time.Millisecond
	rateStep  = 1.05
	// A rate that is too high fills the link's queue for a whole round trip before that shows. So the steps up are half
	// as large at a round trip of nearTrip, and smaller beyond.
	nearTrip = 5 * time.Millisecond
	// That care is for rates near the link's. After a bad spell the steps are whole, up to safeShare of the best rate so
	// far or of firstRate. The best loses bestFading of itself in a second, in case the link has become slower for good.
	safeShare, bestFading = 0.75, 0.005
	// rateDrift is how much of itself the rate gains in a second with no burst, so that a bad minute is forgotten.
	rateDrift = 0.01
)

// flight is a connection that has just been written to.
type flight interface {
	// RoundTrip returns how soon the write is acknowledged if it meets no queue, or false if that cannot be told.
	// The mark names that write to Acknowledged, since a distant client may be sent more before it has answered.
	RoundTrip() (trip time.Duration, mark uint64, ok bool)
	Acknowledged(mark uint64) bool
}

type probe struct {
	flight
	mark          uint64
	trip          time.Duration
	earliest, due time.Time // for its acknowledgement
	burst         bool      // it was written in one
}

// round is what the probes have shown since the rate's last step.
type round struct {
	from  time.Time
	heard bool          // one was acknowledged
	trip  time.Duration // that one's
	late  bool          // the link was backed up
	// It was so with the writes of a burst. From distant clients, that is known only when the burst is over.
	overran bool
}

// Link is congestion control for all of a node's sockets together. Any goroutine may use it.
//
// TCP cannot do that: each socket has only a frame in flight, so there is no window to shrink, and all that lost theirs
// retransmit together. So a few writes are watched until they are acknowledged. One that is late says little, as its
// client may be on a train. But if all the latest are, they wait in a queue that they share, and the senders wait too.
// That comes before any loss, and nodes that share a link need not know of each other.
type Link struct {
	most float64

	mu      sync.Mutex
	rate    float64   // writes a second
	best    float64   // the highest rate lately
	paidTo  time.Time // when the writes made so far will have used up their time
	probes  []probe   // written since the latest that is known to be acknowledged, oldest first
	probed  time.Time
	stopped time.Time // since when nothing has left for a link that is backed up; zero if it is not
	stops   int64

	round round

	used duty // of the link
}

// NewLink takes the most writes a second that the rate may rise to.
func NewLink(most int) *Link { return &Link{most: float64(most), rate: min(firstRate, float64(most))} }

// charge pays for a batch, of which some writes are samples, and returns how long its sender must wait.
func (p *Link) charge(now time.Time, writes int, samples []flight, burst bool) time.Duration {
	p.mu.Lock()
	defer p.mu.Unlock()
	if now.Sub(p.probed) >= probeEvery {
		p.watch(now, samples, burst)
	}
	if passed := now.Sub(p.round.from); passed >= paceRound {
		p.adapt(min(passed, time.Second), burst)
		p.round = round{from: now}
	}
	if earliest := now.Add(-p.timeOf(savedWrites)); p.paidTo.Before(earliest) {
		p.paidTo = earliest
	}
	cost := p.timeOf(writes)
	p.paidTo = p.paidTo.Add(cost)
	p.used.add(cost)
	return p.paidTo.Sub(now)
}

// watch makes probes of the samples that can tell about the link.
func (p *Link) watch(now time.Time, samples []flight, burst bool) {
	for _, sample := range samples {
		if trip, mark, ok := sample.RoundTrip(); ok {
			due := now.Add(trip + min(queueTarget, p.timeOf(queuedWrites)))
			p.probes, p.probed = append(p.probes, probe{sample, mark, trip, now.Add(trip), due, burst}), now
		}
	}
}

func (p *Link) timeOf(writes int) time.Duration {
	return time.Duration(float64(writes) * float64(time.Second) / p.rate)
}

// adapt raises the rate only on evidence, which a node has none of if its clients all delay their acknowledgements.
func (p *Link) adapt(passed time.Duration, burst bool) {
	p.best = max(p.best*(1-bestFading*passed.Seconds()), p.rate)
	switch r := p.round; {
	case r.overran:
		p.rate = max(p.rate/rateStep, min(leastRate, p.most))
	case r.late || !r.heard:
	case burst && p.rate < safeShare*max(p.best, firstRate):
		p.rate = min(p.rate*rateStep, p.most)
	case burst:
		p.rate = min(p.rate*(1+(rateStep-1)*float64(nearTrip)/float64(nearTrip+r.trip)), p.most)
	default:
		p.rate = min(p.rate*(1+rateDrift*passed.Seconds()), p.most)
	}
}

// mustWait reports whether a sender should ask again in a moment, instead of writing.
func (p *Link) mustWait(now time.Time) bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	backedUp := p.backedUp(now)
	if backedUp {
		p.round.late, p.round.overran = true, p.round.overran || p.probes[0].burst
	}
	if p.stopped.IsZero() {
		if backedUp {
			p.stopped = now
			p.stops++
		}
		return backedUp
	}
	waited := now.Sub(p.stopped)
	if backedUp && waited < trickleEvery {
		return true
	}
	p.stopped = time.Time{}
	p.used.add(min(waited, trickleEvery))
	return false
}

// backedUp asks the kernel only when enough probes are due to matter.
func (p *Link) backedUp(now time.Time) bool {
	if p.overdue(now) < lateProbes {
		return false
	}
	for i, probe := range slices.Backward(p.probes) {
		if now.Sub(probe.due) > probeLife {
			p.probes = slices.Delete(p.probes, 0, i+1)
			break
		} else if !now.Before(probe.earliest) && probe.Acknowledged(probe.mark) {
			// So the link has carried all before it.
			p.probes, p.round.heard, p.round.trip = slices.Delete(p.probes, 0, i+1), true, probe.trip
			break
		}
	}
	return p.overdue(now) >= lateProbes
}

func (p *Link) overdue(now time.Time) (n int) {
	for _, probe := range p.probes {
		if now.After(probe.due) {
			n++
		}
	}
	return n
}

// Crowding returns how much of the link's time the node has used or waited for lately, from 0 to 1.
func (p *Link) Crowding(now time.Time) float64 { return p.used.share(now) }

// state returns the present rate, and how often the senders have stopped.
func (p *Link) state() (rate float64, stops int64) {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.rate, p.stops
}

// Spare returns the writes a second that arrivals may count on, and how much of the link is in use. A rate that has sunk
// in a bad minute rises quickly only in a burst, and a node with few clients has none.
func (p *Link) Spare() (rate, crowding float64) {
	rate, _ = p.state()
	return max(rate, min(firstRate, p.most)), p.Crowding(time.Now())
}
