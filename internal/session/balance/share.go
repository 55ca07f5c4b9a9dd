package balance

import "time"

const (
	// A node that can write to an equal share of the clients within fanOutTime is as good as any. A slower one should
	// have fewer in proportion, since a change that all must get has reached them only when the slowest node is
	// through.
	fanOutTime  = time.Second / 3
	leastWeight = 0.5
	// maxShareOfLimit is the part of its limit up to which a node is given more than an equal share. The rest is for when one
	// machine in five dies. Were the quick nodes full then, the slow ones would have to load all of its clients.
	maxShareOfLimit = 0.78
)

// shares is how the clients should be divided among the nodes that are open.
type shares struct {
	equal     float64
	perWeight float64
}

func (p *Peers) shares(mine Load) shares {
	total, open := mine.Clients, make([]Load, 0, len(p.heard)+1)
	if mine.Open {
		open = append(open, mine)
	}
	for _, r := range p.heard {
		if r.Open {
			total, open = total+r.Clients, append(open, r.Load)
		}
	}
	if len(open) == 0 {
		return shares{}
	}
	s, weights := shares{equal: float64(total) / float64(len(open))}, 0.0
	for _, l := range open {
		weights += s.weight(l)
	}
	s.perWeight = float64(total) / weights
	return s
}

func (s shares) weight(l Load) float64 {
	if reach := float64(l.Pace) * fanOutTime.Seconds(); l.Pace > 0 && reach < s.equal {
		return max(min(reach/s.equal, 1-l.Yields), leastWeight)
	}
	return 1 - l.Yields
}

func (s shares) of(l Load) int {
	share := s.perWeight * s.weight(l)
	if l.Limit > 0 {
		share = min(share, max(s.equal, maxShareOfLimit*float64(l.Limit)), nearlyFull*float64(l.Limit))
	}
	return int(share)
}

func (s shares) deficit(l Load) int { return s.of(l) - l.Clients }
