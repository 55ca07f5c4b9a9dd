package balance

// shares is how the clients should be divided among the nodes that are open: equally, as far as their limits allow.
type shares struct{ equal int }

func (p *Peers) shares(mine Load) shares {
	total, open := mine.Clients, 0
	if mine.Open {
		open++
	}
	for _, r := range p.heard {
		if r.Open {
			total, open = total+r.Clients, open+1
		}
	}
	if open == 0 {
		return shares{}
	}
	return shares{total / open}
}

func (s shares) of(l Load) int {
	if l.Limit > 0 {
		return min(s.equal, int(nearlyFull*float64(l.Limit)))
	}
	return s.equal
}

func (s shares) deficit(l Load) int { return s.of(l) - l.Clients }
