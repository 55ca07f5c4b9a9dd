package balance

import "time"

const (
	// drainBias is how many times as many of a draining node's clients go to an empty node as to a full one.
	drainBias = 3
	// A client is spared a line that takes shorterBy times as long as another node's would, with lineDoubt more in it.
	shorterBy, lineDoubt = 1.5, 400
	// nearlyFull is the part of its limit from which a node may soon have to turn clients away.
	nearlyFull = 0.95
	// full is the part of its limit beyond which a node is sent no clients for its short line.
	full = 0.99
)

// Room is the other nodes that can take clients. It does not change once it is made.
type Room struct {
	hosts []string
	upTo  []int // the places of this node and of all before it
}

// Room returns where this node's clients should go. As a rule that is to those that have less than their share. But
// when a dead machine's clients come, every node has a line, and a full one can only say who has sockets left.
func (p *Peers) Room(mine Load, now time.Time) Room {
	if room := p.shorterLines(mine, now); room.places() > 0 {
		return room
	}
	if mine.Limit == 0 || float64(mine.Clients) < nearlyFull*float64(mine.Limit) {
		if room := p.belowShare(mine, now); room.places() > 0 {
			return room
		}
	}
	return p.room(mine, now, func(l Load) int { return l.Limit - l.Clients })
}

// Detour returns how many arrivals should go on to a shorter line before the next news. A crowd divides itself equally,
// but is served only when the slowest node is through.
func (p *Peers) Detour(mine Load, now time.Time) int {
	return p.shorterLines(mine, now).places() / (len(p.heard) + 1)
}

func (p *Peers) shorterLines(mine Load, now time.Time) Room {
	return p.room(mine, now, func(l Load) int {
		theirs := shorterBy * float64(l.Waiting+lineDoubt)
		if mine.Pace > 0 && l.Pace > 0 { // which stands for the machine's speed; a mean of load times swings tenfold
			theirs *= float64(mine.Pace) / float64(l.Pace)
		}
		if float64(mine.Waiting) < max(theirs, longLine) {
			return 0
		}
		return min(int(full*float64(l.Limit))-l.Clients, mine.Waiting)
	})
}

// belowShare gives every other node some places if this one is not open. Its clients then leave faster than a few could
// load them.
func (p *Peers) belowShare(mine Load, now time.Time) Room {
	shares := p.shares(mine)
	return p.room(mine, now, func(l Load) int {
		switch {
		case l.Strained || l.Waiting > longLine:
			return 0
		case mine.Open:
			return shares.lack(l)
		}
		return shares.lack(l) + shares.of(l)/(drainBias-1)
	})
}

// room leaves out a node whose report is overdue. It may be the dead one, whose last line was the shortest of all.
func (p *Peers) room(mine Load, now time.Time, placesOf func(Load) int) (room Room) {
	oldest := now.Add(-p.Gap() * 5 / 4)
	for _, r := range p.heard {
		if places := placesOf(r.Load); r.Open && places > 0 && r.at.After(oldest) {
			host := r.Host
			if host == mine.Host { // a load balancer's
				host = ""
			}
			room.hosts, room.upTo = append(room.hosts, host), append(room.upTo, room.places()+places)
		}
	}
	return room
}

func (r Room) places() int {
	if len(r.upTo) == 0 {
		return 0
	}
	return r.upTo[len(r.upTo)-1]
}

// Pick turns a random number from 0 up to 1 into a host, each as often as it has places. Always picking the emptiest
// would swamp it before its next report. The host is "" if none is known.
func (r Room) Pick(random float64) string {
	for i, upTo := range r.upTo {
		if random*float64(r.places()) < float64(upTo) {
			return r.hosts[i]
		}
	}
	return ""
}
