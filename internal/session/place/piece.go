package place

import (
	"slices"

	"github.com/cespare/xxhash/v2"
)

const (
	// piecesInNode is how many whole pieces would fill a node. Larger pieces share more, and leave nodes less even.
	piecesInNode, leastPiece = 32, 16
	// A circle is gathered only if its pieces would be on at most half of the nodes.
	nodesForPart = 4
)

// piece names some users who belong together. Zero is none.
type piece uint64

// sizes is how many connected users the circles have in the whole cluster.
type sizes struct {
	of           map[circle]int32 // lacks the small ones
	shared       [kinds]bool      // whether the circles of a kind mostly have several users
	glutted      map[share]bool
	users, nodes int
}

// share is one node's users of one circle.
type share struct {
	node string
	of   circle
}

// appetite is a node's for a user with these circles.
func (s *sizes) appetite(n *Node, circles []circle) float64 {
	if slices.ContainsFunc(circles, func(k circle) bool { return s.glutted[share{n.ID, k}] }) {
		return 0
	}
	return n.Appetite
}

func (s *sizes) pieceSize() int { return max(leastPiece, s.users/max(1, s.nodes)/piecesInNode) }

func (s *sizes) fits(k circle, size int) bool {
	return int(s.of[k]) <= size*max(1, s.nodes/nodesForPart)
}

// pieceOf goes by the user's largest circle that can be kept to a few nodes, since smaller ones tend to lie within that. If
// it is larger than a piece, it is divided by the user's next circle, or else user by user. A user who has only vast
// circles, or is alone in them, has no piece: moving that user would save no node anything.
func (s *sizes) pieceOf(user string, circles []circle, size int) piece {
	key, ok := s.largest(circles, func(k circle) bool { return s.fits(k, size) })
	if !ok {
		return 0
	}
	part := xxhash.Sum64String(user)
	if next, ok := s.largest(circles, func(k circle) bool { return int(s.of[k]) <= size/2 }); ok {
		part = mix(uint64(next))
	}
	parts := max(1, (int(s.of[key])+size-1)/size)
	return piece(uint64(key)<<32 | (1 + part%uint64(parts)))
}

// largest takes sorted circles, so that all nodes break a tie alike.
func (s *sizes) largest(circles []circle, among func(circle) bool) (best circle, found bool) {
	for _, k := range circles {
		if s.shared[k.kind()] && among(k) && (!found || s.of[k] > s.of[best]) {
			best, found = k, true
		}
	}
	return best, found
}

// mix is the last step of SplitMix64.
func mix(x uint64) uint64 {
	x = (x ^ x>>30) * 0xbf58476d1ce4e5b9
	x = (x ^ x>>27) * 0x94d049bb133111eb
	return x ^ x>>31
}
