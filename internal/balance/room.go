package balance

// Room is the other nodes that have fewer clients than their share. It does not change once it is made.
type Room struct {
	hosts []string
	upTo  []int // the places of this node and of all before it
}

// Room returns where this node's clients should go. If it is not open, they are all to be shared among the others.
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
		if r.Open && r.Clients < total/nodes {
			room.hosts, room.upTo = append(room.hosts, r.Host), append(room.upTo, room.places()+total/nodes-r.Clients)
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
