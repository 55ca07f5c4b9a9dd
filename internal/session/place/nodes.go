package place

import (
	"slices"

	"github.com/cespare/xxhash/v2"
)

// Node is one that serves clients, or has lately.
type Node struct {
	ID      string // as in Hear
	Host    string // as clients list it; "" if they have only a load balancer's address
	Machine string
	// Open says that it can be given pieces now. One that is not keeps the clients that fall back on it, but gets no more.
	Open bool
	// Appetite is how readily it should be sent arrivals: 1 if it has its share, and 0 if it has too many.
	Appetite float64
	Slow     bool // it can hardly serve its clients, while most others can; no more are told to fall back on it

	hash uint64
}

// cluster is the nodes, with this one first.
type cluster []Node

func newCluster(nodes []Node) cluster {
	for i := range nodes {
		nodes[i].hash = xxhash.Sum64String(nodes[i].Host)
	}
	return nodes
}

// best returns the open node that ranks highest for a piece among some, or nil. This is rendezvous hashing: nodes agree on it
// without talking, and one that comes or goes changes only its own pieces.
func (c cluster) best(p piece, among func(*Node) bool) (best *Node) {
	var highest uint64
	for i := range c {
		if n, rank := &c[i], mix(mix(uint64(p))^c[i].hash); n.Open && n.Host != "" && rank >= highest && among(n) {
			best, highest = n, rank
		}
	}
	return best
}

// apart returns a test for the nodes that would outlive one. If all are on its machine, those are simply the others.
func (c cluster) apart(from *Node) func(*Node) bool {
	if slices.ContainsFunc(c, func(n Node) bool { return n.Open && n.Host != "" && n.Machine != from.Machine }) {
		return func(n *Node) bool { return n.Machine != from.Machine }
	}
	return func(n *Node) bool { return n != from }
}

// pair returns a piece's two nodes, or nil twice.
func (c cluster) pair(p piece) (first, second *Node) {
	if first = c.best(p, func(*Node) bool { return true }); first != nil {
		second = c.best(p, c.apart(first))
	}
	if second == nil {
		return nil, nil
	}
	return first, second
}

func (c cluster) has(host string) bool {
	return slices.ContainsFunc(c, func(n Node) bool { return n.Host == host })
}
