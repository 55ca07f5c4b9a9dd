package tally

import (
	"bytes"
	"container/heap"
)

// board keeps a total's groups in the order of their ranks, as far as it must to know the first few. A change of one rank costs
// the logarithm of their number.
//
// Invariant: after Total.Choose, each of listed ranks before each of others, and others is empty unless listed is full.
type board struct{ listed, others seats }

// seat is a group's place on a board.
type seat struct {
	group *Group
	rank  []byte // no two are equal
	in    *seats
	place int
}

// seats is a heap, whose root is the seat that is nearest to the end of the list.
type seats struct {
	all      []*seat
	lastRoot bool // its root is its last in the order, and not its first
}

func (s *seats) Len() int { return len(s.all) }

func (s *seats) Less(i, j int) bool {
	return (bytes.Compare(s.all[i].rank, s.all[j].rank) > 0) == s.lastRoot
}

func (s *seats) Swap(i, j int) {
	s.all[i], s.all[j] = s.all[j], s.all[i]
	s.all[i].place, s.all[j].place = i, j
}

func (s *seats) Push(x any) {
	added := x.(*seat)
	added.in, added.place, s.all = s, len(s.all), append(s.all, added)
}

func (s *seats) Pop() any {
	last := s.all[len(s.all)-1]
	s.all[len(s.all)-1], s.all = nil, s.all[:len(s.all)-1]
	return last
}

// seatBytes is about what a seat takes besides its rank.
const seatBytes = 64

// Rank gives a group its place among the total's others, or with nil takes it off the board. It keeps the rank.
func (t *Total) Rank(g *Group, rank []byte) {
	if t.board == nil {
		t.board = &board{listed: seats{lastRoot: true}}
	}
	if g.seat != nil {
		heap.Remove(g.seat.in, g.seat.place)
		t.rankBytes, g.seat = t.rankBytes-seatBytes-len(g.seat.rank), nil
	}
	if rank != nil {
		t.rankBytes, g.seat = t.rankBytes+seatBytes+len(rank), &seat{group: g, rank: rank}
		heap.Push(&t.board.others, g.seat)
	}
}

// Choose lists the first so many of the groups that have a rank. It visits each group that it lists, or ceases to.
func (t *Total) Choose(limit int, visit func(*Group)) {
	move := func(from, to *seats) {
		moved := heap.Pop(from).(*seat)
		heap.Push(to, moved)
		visit(moved.group)
	}
	for b := t.board; b != nil && limit > 0 && b.others.Len() > 0; move(&b.others, &b.listed) {
		if b.listed.Len() < limit {
			continue
		} else if bytes.Compare(b.others.all[0].rank, b.listed.all[0].rank) > 0 {
			return
		}
		move(&b.listed, &b.others)
	}
}

// IsListed reports whether Choose has listed the group since it was last ranked.
func (g *Group) IsListed() bool { return g.seat != nil && g.seat.in.lastRoot }
