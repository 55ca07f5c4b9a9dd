package gateway

import (
	"container/list"
	"sync"
	"time"

	"github.com/levada-sync/levada/internal/session/admit"
)

// settledWait is how long a client must have waited to be sent on. Most queues are gone by then.
const settledWait = time.Second

var errSoonerElsewhere = admit.Overloaded(admit.LeastRetry, "another node can serve the client sooner")

// waitingList has the sockets that wait for a copy or for a turn, and for which the engine has done nothing yet. They
// would lose only their places by going to another node. Any goroutine may use the list.
type waitingList struct {
	mu      sync.Mutex
	sockets list.List // of waitingSocket, in the order of arrival
}

type waitingSocket struct {
	*socket
	since   time.Time
	movable bool // as in its hello
}

// add returns what takes the socket off the list again, which may be called twice. After that it is not sent on.
func (l *waitingList) add(s *socket, movable bool) (remove func()) {
	l.mu.Lock()
	defer l.mu.Unlock()
	place := l.sockets.PushBack(waitingSocket{s, time.Now(), movable})
	return func() {
		l.mu.Lock()
		defer l.mu.Unlock()
		l.sockets.Remove(place)
	}
}

// SendOn sends at most so many waiting clients to other nodes, from the back of the queue, and returns how many it did.
// Those that are sure to know another node go first. The others may have the address of a load balancer.
func (s *Server) SendOn(most int) (sent int) {
	l := &s.waitingList
	l.mu.Lock()
	defer l.mu.Unlock()
	for _, movable := range []bool{true, false} {
		for place := l.sockets.Back(); place != nil && sent < most; place = place.Prev() {
			if w := place.Value.(waitingSocket); w.movable == movable && time.Since(w.since) >= settledWait && !w.isClosed() {
				w.Close(s.redirect(errSoonerElsewhere))
				sent++
			}
		}
	}
	s.counters.sentOn.Add(int64(sent))
	return sent
}
