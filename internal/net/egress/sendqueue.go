package egress

import (
	"cmp"
	"slices"
	"time"
)

// gathered is how many sockets of a long queue are sorted by their addresses at a time.
const gathered = 1024

// sendQueue is the sockets that wait for a sender with one priority. It is first in, first out, except that behind
// proxies each run of gathered sockets is sorted by address.
type sendQueue struct {
	waiters []waiter
	head    int
	inOrder int // so many from the head on have been gathered
}

type waiter struct {
	socket *Socket
	due    time.Duration // since the outbox started
	peer   uint32        // the socket's
}

func (l *sendQueue) length() int { return len(l.waiters) - l.head }

func (l *sendQueue) due() time.Duration { return l.waiters[l.head].due }

func (l *sendQueue) push(w waiter) { l.waiters = append(l.waiters, w) }

func (l *sendQueue) pop() *Socket {
	if l.inOrder == 0 && l.length() > sendBatch && l.waiters[l.head].peer != 0 {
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
// share wake-ups and interrupts. The due times stay where they are, so the queue falls due as before.
func (l *sendQueue) gather() {
	var room [gathered]waiter
	next := l.waiters[l.head:min(l.head+gathered, len(l.waiters))]
	sorted := room[:copy(room[:], next)]
	slices.SortFunc(sorted, func(a, b waiter) int { return cmp.Or(cmp.Compare(a.peer, b.peer), cmp.Compare(a.due, b.due)) })
	for i, w := range sorted {
		next[i].socket, next[i].peer = w.socket, w.peer
	}
	l.inOrder = len(next)
}
