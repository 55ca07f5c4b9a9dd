package balance

// Machines differ in speed by half, and a node cannot know its own. With an equal share, one on a slow machine is late at
// every burst, and is filled again as soon as it has caught up. So a node that is busy while most others are not gives up a
// little of its share in each round, and takes that back more slowly. It ends up busy in about one round in ten.
const (
	cedeStep, retakeStep = 0.02, 0.002
	mostCeded            = 0.5
	// Far below its share, a node is busy for another reason than its clients. Far above, its last steps have yet to act.
	nearShare = 0.1
)

// shares is how the clients should be divided among the nodes that are open: equally, but for what each has ceded, and as
// far as their limits allow.
type shares struct{ whole float64 }

func (p *Peers) shares(mine Load) shares {
	total, open := mine.Clients, 0.0
	if mine.Open {
		open += 1 - mine.Ceded
	}
	for _, r := range p.heard {
		if r.Open {
			total, open = total+r.Clients, open+1-r.Ceded
		}
	}
	if open == 0 {
		return shares{}
	}
	return shares{float64(total) / open}
}

func (s shares) of(l Load) int {
	share := int(s.whole * (1 - l.Ceded))
	if l.Limit > 0 {
		return min(share, int(nearlyFull*float64(l.Limit)))
	}
	return share
}

func (s shares) deficit(l Load) int { return s.of(l) - l.Clients }

// Ceded returns what this node's Load should say. Plan changes it.
func (p *Peers) Ceded() float64 { return p.ceded }

func (p *Peers) cede(mine Load) {
	shares := p.shares(mine)
	deficit := shares.deficit(mine)
	switch near := float64(max(deficit, -deficit)) < nearShare*float64(shares.of(mine)); {
	case !mine.Busy:
		p.ceded = max(p.ceded-retakeStep, 0)
	case mine.Open && near && len(p.heard) > 0 && p.fewAreBusy():
		p.ceded = min(p.ceded+cedeStep, mostCeded)
	}
}

// fewAreBusy reports whether being busy sets a node apart from the others.
func (p *Peers) fewAreBusy() bool {
	busy := 0
	for _, r := range p.heard {
		if r.Busy {
			busy++
		}
	}
	return 3*busy <= len(p.heard)
}
