package gateway

import (
	"container/list"
	"runtime"
	"sync"
	"time"
)

// tlsLine lets only a few TLS handshakes compute their keys and signatures at once. Each takes about a millisecond, and
// Go shares its cores equally among the goroutines that can run. So the 3,000 handshakes of a dead machine's clients
// would keep ticks and heartbeats waiting for seconds, and the node's own clients would take it for dead too.
//
// The newest goes first. A client gives a dial only a few seconds, so in a long line the oldest has no time left to use
// its signature. It would dial again, the line would stay as long, and nobody would ever get through.
//
// Invariant: nobody waits while a turn is free. Any goroutine may use the line.
type tlsLine struct {
	patience time.Duration

	mu      sync.Mutex
	free    int       // turns
	waiting list.List // of chan bool, oldest first; as each is taken off, it is told whether it has a turn
}

// newTLSLine leaves half of the cores to the clients that are connected.
func newTLSLine(cores int, patience time.Duration) *tlsLine {
	return &tlsLine{free: (cores + 1) / 2, patience: patience}
}

// takeTurn reports false if no turn came in time. Otherwise the caller must end it.
func (l *tlsLine) takeTurn() bool {
	if !l.await() {
		return false
	}
	// All else that can run goes first, and so the listener too. On one core each handshake would otherwise be over
	// before the next was accepted, and the crowd would wait in the kernel, where the oldest is first.
	runtime.Gosched()
	return true
}

func (l *tlsLine) await() bool {
	l.mu.Lock()
	if l.free > 0 {
		l.free--
		l.mu.Unlock()
		return true
	}
	if l.waiting.Len() >= maxUnauthenticated { // the connection limiter has closed the oldest by now
		l.answer(l.waiting.Front(), false)
	}
	hasTurn := make(chan bool, 1)
	place := l.waiting.PushBack(hasTurn)
	l.mu.Unlock()

	defer time.AfterFunc(l.patience, func() {
		l.mu.Lock()
		defer l.mu.Unlock()
		l.answer(place, false)
	}).Stop()
	return <-hasTurn
}

// answer takes a handshake off the line. Only its first answer counts. The caller holds the lock.
func (l *tlsLine) answer(place *list.Element, hasTurn bool) {
	select {
	case l.waiting.Remove(place).(chan bool) <- hasTurn:
	default:
	}
}

func (l *tlsLine) endTurn() {
	l.mu.Lock()
	defer l.mu.Unlock()
	if newest := l.waiting.Back(); newest != nil {
		l.answer(newest, true)
	} else {
		l.free++
	}
}

func (l *tlsLine) length() int64 {
	l.mu.Lock()
	defer l.mu.Unlock()
	return int64(l.waiting.Len())
}
