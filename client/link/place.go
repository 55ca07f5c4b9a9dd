package link

import (
	"regexp"
	"slices"
	"time"

	"github.com/levada-sync/levada/protocol"
)

// place is where a node has said that the client belongs.
type place struct {
	protocol.Place
	told bool
	sent bool  // its first place has come before a welcome, so the node is about to send it there
	left []int // the nodes that the client has left since it was last live
}

// A piece goes into every URL, so one that storage has damaged must not.
var soundPiece = regexp.MustCompile(`^[\w-]{1,32}$`)

// take keeps a piece that leads to the present node, which may be the told one backwards.
func (p *place) take(m protocol.Place) {
	if !soundPiece.MatchString(m.Piece) {
		m.Piece = ""
	} else if m.Piece == backwards(p.Piece) {
		m.Piece = p.Piece
	}
	p.Place, p.told = m, true
}

func backwards(piece string) string {
	letters := []rune(piece)
	slices.Reverse(letters)
	return string(letters)
}

// placed returns the first of the client's two nodes that is not the present one, and has not just failed it; or -1.
func (n *nodes) placed(present int) int {
	for _, name := range [...]string{n.place.Home, n.place.Second} {
		if at := Named(n.addrs, name); at >= 0 && at != present && !slices.Contains(n.place.left, at) {
			return at
		}
	}
	return -1
}

// leave notes that the client gives up a node for another.
func (n *nodes) leave(present int) {
	if !slices.Contains(n.place.left, present) {
		n.place.left = append(n.place.left, present)
	}
	n.place.Piece = backwards(n.place.Piece)
}

// goHome follows a node that sends a new client to its place. Nothing has failed, so the client dials at once.
func (l *Link) goHome(now time.Time, e *protocol.Error) {
	failures, outage := l.failures, l.outage
	l.hangUp(now, e, l.nodes.suggested(l.present.at, e.Try, 1), 0)
	l.failures, l.outage, l.present.deadline = failures, outage, now
}

// Fallback returns the node to go to if the present one is lost. With only one address, it is that.
func (l *Link) Fallback() string { return l.nodes.addrs[l.nodes.after(l.present.at, 1)] }

// Query returns the query of the URL for a dial of the present socket, or of the spare.
func (l *Link) Query(spare bool) string {
	piece, query := l.nodes.place.Piece, ""
	if spare {
		piece, query = backwards(piece), l.spareQuery()
	}
	if spare && l.spare.watches && l.spare.failures > 0 { // the piece would lead to the same node again
		piece = ""
	}
	if piece == "" {
		return query
	} else if spare {
		query += "&"
	}
	return query + protocol.PieceQuery + "=" + piece
}

// Placed reports whether the client has been told its place, so that no node should send it there.
func (l *Link) Placed() bool { return l.nodes.place.told }

// Place returns what to keep for StartIn. It is zero if nothing is worth keeping.
func (l *Link) Place() protocol.Place {
	if l.nodes.place.Piece == "" {
		return protocol.Place{}
	}
	return l.nodes.place.Place
}

// StartIn makes the first dial go to the Place of an earlier run.
func (l *Link) StartIn(p protocol.Place) {
	if p.Piece != "" {
		l.nodes.place.take(p)
		if at := l.nodes.placed(-1); at >= 0 {
			l.present.at = at
		}
	}
}
