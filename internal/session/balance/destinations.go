package balance

import "time"

const (
	// drainBias is how many times as many of a draining node's clients go to an empty node as to a full one.
	drainBias = 3
	// An arriving client is sent on if this node's queue takes shorterBy times as long as another's would, with
	// queueMargin more clients in that one.
	shorterBy, queueMargin = 1.5, 400
	// nearlyFull is the part of its limit from which a node may soon have to turn clients away.
	nearlyFull = 0.95
	// full is the part of its limit beyond which a node is sent no clients, however short its queue.
	full = 0.99
)

// Destinations is the other nodes that can take clients, each weighted by how many. It does not change once it is made.
type Destinations struct {
	hosts []string
	upTo  []int // the capacity of this node and of all before it
}

// Destinations returns where this node's clients should go. As a rule that is to the nodes that have less than their
// share. But when a dead machine's clients come, every node has a queue, and the shortest is best. A node that is full
// names those that have sockets left.
func (p *Peers) Destinations(mine Load, now time.Time) Destinations {
	if to := p.shorterQueues(mine, now); to.capacity() > 0 {
		return to
	}
	if mine.Limit == 0 || float64(mine.Clients) < nearlyFull*float64(mine.Limit) {
		if to := p.belowShare(mine, now); to.capacity() > 0 {
			return to
		}
	}
	return p.destinations(mine, now, func(l Load) int { return l.Limit - l.Clients })
}

// Overflow returns how many arrivals should go on to a shorter queue before the next report. A dead machine's clients
// divide themselves equally, but the last is served only when the slowest node is through.
func (p *Peers) Overflow(mine Load, now time.Time) int {
	return p.shorterQueues(mine, now).capacity() / (len(p.heard) + 1)
}

func (p *Peers) shorterQueues(mine Load, now time.Time) Destinations {
	return p.destinations(mine, now, func(l Load) int {
		theirs := shorterBy * float64(l.Waiting+queueMargin)
		if mine.Pace > 0 && l.Pace > 0 { // which stands for the machine's speed; a mean of load times swings tenfold
			theirs *= float64(mine.Pace) / float64(l.Pace)
		}
		if float64(mine.Waiting) < max(theirs, longQueue) {
			return 0
		}
		return min(l.room(), mine.Waiting)
	})
}

// belowShare gives every other node some capacity if this one is not open. Its clients then leave faster than a few
// nodes could load them.
func (p *Peers) belowShare(mine Load, now time.Time) Destinations {
	shares := p.shares(mine)
	return p.destinations(mine, now, func(l Load) int {
		switch {
		case l.Strained || l.Waiting > longQueue:
			return 0
		case mine.Open:
			return shares.deficit(l)
		}
		return shares.deficit(l) + shares.of(l)/(drainBias-1)
	})
}

// isRecent is false if a node's next report is overdue. It may be the dead one, whose last queue was the shortest of all.
func (p *Peers) isRecent(r report, now time.Time) bool { return now.Sub(r.at) < p.Gap()*5/4 }

func (p *Peers) destinations(mine Load, now time.Time, capacityOf func(Load) int) (to Destinations) {
	for _, r := range p.heard {
		if capacity := capacityOf(r.Load); r.Open && capacity > 0 && p.isRecent(r, now) {
			host := r.Host
			if host == mine.Host { // a load balancer's
				host = ""
			}
			to.hosts, to.upTo = append(to.hosts, host), append(to.upTo, to.capacity()+capacity)
		}
	}
	return to
}

func (d Destinations) capacity() int {
	if len(d.upTo) == 0 {
		return 0
	}
	return d.upTo[len(d.upTo)-1]
}

// Pick turns a random number from 0 up to 1 into a host, each in proportion to its capacity. Always picking the
// emptiest would swamp it before its next report. The host is "" if none is known.
func (d Destinations) Pick(random float64) string {
	for i, upTo := range d.upTo {
		if random*float64(d.capacity()) < float64(upTo) {
			return d.hosts[i]
		}
	}
	return ""
}
