package place

import (
	"container/list"
	"slices"
	"time"

	"github.com/levada-sync/levada/internal/query"
	"github.com/levada-sync/levada/protocol"
)

const (
	// ReviewGap is the time between two calls of Review.
	ReviewGap = 100 * time.Millisecond
	// Each client's place is reviewed once in reviewEvery, and within hurryWithin of a node's going. A new place may cost a dial.
	reviewEvery, hurryWithin = time.Minute, 10 * time.Second
	// mostArrived is how many new clients one Review takes.
	mostArrived = 256

	// No node is the fallback of more than an equal share of this one's clients, times evenWithin, and evenSlack more. By
	// pieces alone, some survivor would get a third more than the others, and the last client waits for that one.
	evenWithin, evenSlack = 1.1, 4
)

// Seat is a connected client that takes a protocol.Place. The Placer's lock guards it.
type Seat struct {
	placer *Placer
	name   string
	claims query.Values // until it is counted
	tell   func(*protocol.Place) bool

	in       *list.Element // nil once it has left
	user     *user         // from when it is counted
	lot      piece         // stands in for a piece
	piece    piece         // this and the rest are as it was last told
	fallback string
	atHome   bool
}

// Seat notes a client that has been loaded. Its place follows with a Review. tell must not block, and reports whether it sent it.
func (p *Placer) Seat(user string, claims query.Values, tell func(*protocol.Place) bool) *Seat {
	p.mu.Lock()
	defer p.mu.Unlock()
	s := &Seat{placer: p, name: user, claims: claims, tell: tell, lot: piece(p.cfg.Random.Uint64())}
	s.in = p.arrived.PushBack(s)
	return s
}

// Leave is called once. The Seat may be nil.
func (s *Seat) Leave() {
	if s == nil {
		return
	}
	p := s.placer
	p.mu.Lock()
	defer p.mu.Unlock()
	if s.user == nil {
		p.arrived.Remove(s.in)
	} else {
		p.seated.Remove(s.in)
		p.census.leave(s.name)
		p.countFallback(s.fallback, -1)
	}
	s.in = nil
}

// Fallback returns the node that has the client's shared views open, if that is ready for more clients; or "". The Seat may be nil.
func (s *Seat) Fallback() string {
	if s == nil {
		return ""
	}
	p := s.placer
	p.mu.Lock()
	defer p.mu.Unlock()
	if s.piece == 0 || !slices.ContainsFunc(p.cluster, func(n Node) bool { return n.Host == s.fallback && n.Appetite > 0 }) {
		return ""
	}
	return s.fallback
}

func (p *Placer) countFallback(host string, change int) {
	if p.fallbacks[host] += change; p.fallbacks[host] == 0 {
		delete(p.fallbacks, host)
	}
}

// Review tells new clients their places, and a few others any change of theirs. One goroutine at a time may call it.
func (p *Placer) Review() {
	for i := 0; i < mostArrived && p.countNext(); i++ {
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	within := reviewEvery
	if p.hurry > 0 {
		within = hurryWithin
	}
	due := int(float64(p.seated.Len())*float64(ReviewGap)/float64(within) + p.cfg.Random.Float64())
	for p.hurry -= min(due, p.hurry); due > 0; due-- {
		p.review(p.seated.Front().Value.(*Seat))
		p.seated.MoveToBack(p.seated.Front())
	}
}

// countNext reports whether there was a new client.
func (p *Placer) countNext() bool {
	p.mu.Lock()
	first := p.arrived.Front()
	p.mu.Unlock()
	if first == nil {
		return false
	}
	s := first.Value.(*Seat)
	circles := p.circlesOf(s.claims)
	p.mu.Lock()
	defer p.mu.Unlock()
	if s.in != nil {
		p.arrived.Remove(s.in)
		s.in, s.user, s.claims = p.seated.PushBack(s), p.census.enter(s.name, circles), nil
		p.countFallback("", 1)
		p.review(s)
	}
	return true
}

func (p *Placer) review(s *Seat) {
	if len(p.cluster) == 0 {
		return
	}
	piece := p.steadyPiece(s)
	fallback := p.fallbackFor(s, piece)
	first, second := p.cluster.pair(piece)
	here := &p.cluster[0]
	atHome := piece == 0 || first == here || second == here || !here.Open && s.atHome
	if piece == s.piece && fallback == s.fallback && (atHome == s.atHome || fallback == "") {
		return
	}
	place := &protocol.Place{Piece: p.name(piece, uint64(s.lot)), Home: here.Host, Second: fallback}
	if !atHome {
		place.Home, place.Second = place.Second, place.Home
	}
	if s.tell(place) {
		p.countFallback(s.fallback, -1)
		p.countFallback(fallback, 1)
		s.piece, s.fallback, s.atHome = piece, fallback, atHome
	}
}

// steadyPiece keeps a client's piece while the sizes of its circles only waver about a bound.
func (p *Placer) steadyPiece(s *Seat) piece {
	size := p.sizes.pieceSize()
	for _, near := range [...]int{size * 3 / 2, size * 2 / 3} {
		if s.piece != 0 && p.pieceOf(s.name, s.user.circles, near) == s.piece {
			return s.piece
		}
	}
	return p.pieceOf(s.name, s.user.circles, size)
}

// fallbackFor returns the piece's best node on another machine, or if that has its share of this node's clients, the next.
func (p *Placer) fallbackFor(s *Seat, of piece) string {
	unchanged := of == s.piece && s.fallback != ""
	if unchanged && slices.ContainsFunc(p.cluster, func(n Node) bool { return n.Host == s.fallback && !n.Open }) {
		return s.fallback // it is about to be well again, or gone
	}
	if of == 0 {
		of = s.lot
	}
	apart, candidates := p.cluster.apart(&p.cluster[0]), 0
	for i := range p.cluster {
		if n := &p.cluster[i]; n.Open && !n.Slow && n.Host != "" && apart(n) {
			candidates++
		}
	}
	most := int(evenWithin*float64(p.seated.Len())/float64(max(1, candidates))) + evenSlack
	best := p.cluster.best(of, func(n *Node) bool {
		switch {
		case !apart(n):
			return false
		case n.Host == s.fallback: // the margins keep clients from going to and fro
			return p.fallbacks[n.Host] <= most+most/8
		case n.Slow:
			return false
		case unchanged: // a move costs a dial, so it is only to a node that has been away for long
			return p.fallbacks[n.Host] < most/2
		}
		return p.fallbacks[n.Host] < most
	})
	if best == nil {
		best = p.cluster.best(of, apart)
	}
	if best == nil {
		return ""
	}
	return best.Host
}
