package balance

// drainBias is how many times as many of a draining node's clients go to an empty node as to a full one.
const drainBias = 3

// Room is the other nodes that can take clients. It does not change once it is made.
type Room struct {
	hosts []string
	upTo  []int // the places of this node and of all before it
}

// Room returns where this node's clients should go: to those that have less than their share. If it is not open, they
// leave faster than a few nodes could load them, so every other takes some.
func (p *Peers) Room(mine Load) Room {
	total, nodes := mine.Clients, 0
	if mine.Open {
		nodes++
	}
	for _, r := range p.heard {
		if r.Open {
			total, nodes = total+r.Clients, nodes+1
		}
	}
	var room Room
	for _, r := range p.heard {
		if !r.Open || r.Strained || r.Waiting > longLine {
			continue
		}
		places := total/nodes - r.Clients
		if !mine.Open {
			places += total / nodes / (drainBias - 1)
		}
		if places > 0 {
			room.hosts, room.upTo = append(room.hosts, r.Host), append(room.upTo, room.places()+places)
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
