package balance

import (
	"slices"
	"time"
)

const (
	// A node is slow if it is on average over slowBehind behind, and slowerBy times as far as the median node. On a full cluster
	// every node is behind now and then, and on a slow Postgres all are all the time.
	slowBehind, slowerBy = 250 * time.Millisecond, 2
	// A slow node asks for a share that is slowMargin less than it has. That is enough for it to be given no arrivals.
	slowMargin = 0.12
	// Its share comes back by so much of an equal one in each round. It would otherwise be filled at once, and be slow again.
	weightRegained = 0.005
)

// Yield returns the next round's Load.Yields. A node cannot know what its host or its neighbours will leave it, so it finds
// out how many clients it can serve as well as the others do. See journal/2902-a-slow-machine.md.
func (p *Peers) Yield(mine Load) float64 {
	var behind []time.Duration
	for _, r := range p.heard {
		if r.Open {
			behind = append(behind, r.Behind)
		}
	}
	slices.Sort(behind)
	shares := p.shares(mine)
	hasFew := float64(mine.Clients) <= leastWeight*shares.equal // so they are not why
	if len(behind) == 0 || shares.equal == 0 || hasFew || mine.Behind <= max(slowBehind, slowerBy*behind[len(behind)/2]) {
		return max(mine.Yields-weightRegained, 0)
	}
	// What it yields raises every weight's worth, its own too.
	return min(max(mine.Yields, 1-(1-slowMargin)*float64(mine.Clients)/shares.perWeight), 1-leastWeight)
}
