// Package place gathers the clients that share rows on the same nodes, so that fewer nodes keep each view current.
//
// Users who have a circle in common, such as a project, make up a piece of a few hundred (piece.go). A piece has two nodes, on
// two machines, and about half of its clients on each (nodes.go). So when one dies, the other has their shared views open.
// Nodes tell each other the sizes of their circles (census.go), and each then decides alone. They need not agree: a place is
// only a hint, and any node serves any client.
//
// It promises that only a client which has never had a place is sent anywhere, and only before it is loaded; and that a place
// follows from nothing but the user's own circles and counts of connected users. Any goroutine may use a Placer.
package place

import (
	"container/list"
	"crypto/hmac"
	"crypto/sha256"
	"encoding/base64"
	"encoding/binary"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/cespare/xxhash/v2"

	"github.com/levada-sync/levada/internal/engine/circles"
	"github.com/levada-sync/levada/internal/query"
	"github.com/levada-sync/levada/protocol"
)

// Config is what a Placer is made of.
type Config struct {
	Circles func(query.Values) []circles.Circle
	Secret  func() []byte // the installation's
	// LeastUsers is how many a node must have, on average, before any is placed. Below that, cores are to spare, and a second
	// dial would only cost the user time.
	LeastUsers int
	// ByURL says that clients come through a load balancer which chooses the node by the piece in their URL.
	ByURL  bool
	Random *rand.Rand // is used under the lock
}

// Placer places the clients of one node.
type Placer struct {
	cfg Config

	mu        sync.Mutex
	cluster   cluster
	census    census
	sizes     sizes
	arrived   list.List      // of the *Seat that have yet to be counted
	seated    list.List      // of the others, with the one that was reviewed longest ago first
	fallbacks map[string]int // how many of those go to each host if this node is lost
	hurry     int            // how many are to be reviewed at once, since a node has gone
}

// New returns a Placer that places nobody until it has had a Round.
func New(cfg Config) *Placer {
	return &Placer{cfg: cfg, census: newCensus(), fallbacks: map[string]int{}}
}

// SetNodes takes the present nodes, with this one first.
func (p *Placer) SetNodes(nodes []Node) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if slices.ContainsFunc(p.cluster, func(n Node) bool { return !cluster(nodes).has(n.Host) }) || len(p.fallbacks) == 1 && len(nodes) > len(p.cluster) {
		p.hurry = p.seated.Len()
	}
	p.cluster = newCluster(nodes)
}

// Round takes in the reports that have been heard, and returns this node's next, which all nodes should Hear.
func (p *Placer) Round(now time.Time) (report []byte) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.sizes = p.census.sum(now, len(p.cluster))
	return p.census.report()
}

// Hear takes a node's report, and keeps it.
func (p *Placer) Hear(node string, text []byte, now time.Time) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if len(text)%reportEntry == reportHead {
		p.census.reports[node] = report{text, now}
	}
}

// Steer returns the place to which a client that has had none should go, or nil if it may as well stay.
func (p *Placer) Steer(user string, claims query.Values, knowsNodes bool) *protocol.Place {
	p.mu.Lock()
	placing := p.placing() && (knowsNodes || p.cfg.ByURL)
	p.mu.Unlock()
	if !placing {
		return nil
	}
	circles := p.circlesOf(claims)
	p.mu.Lock()
	defer p.mu.Unlock()
	piece := p.pieceOf(user, circles, p.sizes.pieceSize())
	if piece == 0 {
		return nil
	} else if !knowsNodes {
		return &protocol.Place{Piece: p.name(piece, p.cfg.Random.Uint64())}
	}
	here := &p.cluster[0]
	home, second := p.cluster.pair(piece)
	if home == nil {
		return nil
	}
	forHome, forSecond := p.sizes.appetite(home, circles), p.sizes.appetite(second, circles)
	if forHome+forSecond == 0 || home == here && forHome > 0 || second == here && forSecond > 0 {
		return nil
	}
	if p.cfg.Random.Float64()*(forHome+forSecond) >= forHome {
		home, second = second, home
	}
	return &protocol.Place{Piece: p.name(piece, p.cfg.Random.Uint64()), Home: home.Host, Second: second.Host}
}

// placing is false with two nodes, which both have every piece.
func (p *Placer) placing() bool {
	return len(p.cluster) > 2 && p.sizes.users >= p.cfg.LeastUsers*len(p.cluster)
}

func (p *Placer) pieceOf(user string, circles []circle, size int) piece {
	if !p.placing() {
		return 0
	}
	return p.sizes.pieceOf(user, circles, size)
}

// circlesOf reads the copy, and so is called without the lock.
func (p *Placer) circlesOf(claims query.Values) (hashed []circle) {
	mac := hmac.New(sha256.New, p.cfg.Secret())
	for _, c := range p.cfg.Circles(claims) {
		mac.Reset()
		mac.Write([]byte("circle " + c.Kind + "\x00"))
		mac.Write(c.Value)
		hash := binary.BigEndian.Uint32(mac.Sum(nil))
		hashed = append(hashed, circle(hash-hash%kinds+uint32(xxhash.Sum64String(c.Kind)%kinds)))
	}
	slices.Sort(hashed)
	return slices.Clip(slices.Compact(hashed))
}

// name returns the text that a client has of a piece, which does not show whether that is a part of its circle or all of it.
// By their lots, half of its clients get it backwards, which a load balancer takes for another.
func (p *Placer) name(piece piece, lot uint64) string {
	if piece == 0 {
		return ""
	}
	mac := hmac.New(sha256.New, p.cfg.Secret())
	mac.Write(binary.BigEndian.AppendUint64([]byte("piece "), uint64(piece)))
	text := base64.RawURLEncoding.AppendEncode(nil, mac.Sum(nil)[:6])
	if lot%2 == 1 {
		slices.Reverse(text)
	}
	return string(text)
}
