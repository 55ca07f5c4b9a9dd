package balance

import "time"

const (
	// drainBias is how many times as many of a draining node's clients go to an empty node as to a full one.
	drainBias = 3
	// nearlyFull is the part of its limit from which a node may soon have to turn clients away.
	nearlyFull = 0.95
	// full is the part of its limit beyond which a node is sent no clients, however short its queue.
	full = 0.99
)

// Destinations is the other nodes that can take clients, each weighted by how many. It does not change once it is made.
type Destinations struct {
	// HaveTime says that clients may be sent there for load, and not only because this node cannot have them.
	HaveTime bool

	hosts []string
	upTo  []int // the capacity of this node and of all before it
}

// Destinations returns where this node's clients should go. As a rule that is to the nodes that have time, and less
// than their share. If there is none, a client that cannot stay is sent to those that have sockets left.
func (p *Peers) Destinations(mine Load, now time.Time) Destinations {
	below := p.belowShare(mine, now)
	if below.HaveTime = below.capacity() > 0; below.HaveTime {
		return below
	}
	return p.destinations(mine, now, func(l Load) int { return l.Limit - l.Clients })
}

// belowShare gives every node that has time some capacity if this one is busy, or not open. Its clients then leave
// faster than a few nodes could load them.
func (p *Peers) belowShare(mine Load, now time.Time) Destinations {
	shares := p.shares(mine)
	return p.destinations(mine, now, func(l Load) int {
		capacity := shares.deficit(l)
		switch {
		case !l.hasTime():
			return 0
		case !mine.Open || !mine.hasTime():
			capacity += shares.of(l) / (drainBias - 1)
		}
		if l.Limit > 0 {
			return min(capacity, l.room())
		}
		return capacity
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
