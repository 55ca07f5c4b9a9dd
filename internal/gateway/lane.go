package gateway

import (
	"cmp"
	"slices"
	"time"
)

// gathered is how many sockets of a long lane are put in order of their addresses at a time.
const gathered = 1024

// lane is a queue that reuses its memory. It is first in, first out, but for the order within what it has gathered.
type lane struct {
	waiters []waiter
	head    int
	inOrder int // so many from the head on have been gathered
}

type waiter struct {
	socket *socket
	due    time.Duration // since the outbox started
	peer   uint32        // the socket's
}

func (l *lane) length() int { return len(l.waiters) - l.head }

func (l *lane) due() time.Duration { return l.waiters[l.head].due }

func (l *lane) push(w waiter) { l.waiters = append(l.waiters, w) }

func (l *lane) pop() *socket {
	if l.inOrder == 0 && l.length() > sendBatch {
		l.gather()
	}
	s := l.waiters[l.head].socket
	l.inOrder = max(l.inOrder-1, 0)
	l.head++
	if l.head*2 >= len(l.waiters) {
		left := copy(l.waiters, l.waiters[l.head:])
		clear(l.waiters[left:])
		l.waiters, l.head = l.waiters[:left], 0
	}
	return s
}

// gather brings together the sockets that lead to one address, such as a proxy's. Packets that follow each other there
// share wake-ups, interrupts and a tunnel's envelopes. The places keep their times, so the lane falls due as before.
func (l *lane) gather() {
	var room [gathered]waiter
	next := l.waiters[l.head:min(l.head+gathered, len(l.waiters))]
	sorted := room[:copy(room[:], next)]
	slices.SortFunc(sorted, func(a, b waiter) int { return cmp.Or(cmp.Compare(a.peer, b.peer), cmp.Compare(a.due, b.due)) })
	for i, w := range sorted {
		next[i].socket, next[i].peer = w.socket, w.peer
	}
	l.inOrder = len(next)
}
