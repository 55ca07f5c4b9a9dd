package admit

import (
	"cmp"
	"container/list"
	"net/netip"
	"runtime"
	"sync"
	"time"
)

// fewHandshakes is how many handshakes of one network may wait before its further ones go behind those of others.
const fewHandshakes = 8

// Handshakes lets only a few TLS handshakes compute their keys and signatures at once. Each takes about a millisecond, and
// Go shares its cores equally among the goroutines that can run. So the 3,000 handshakes of a dead machine's clients
// would keep ticks and heartbeats waiting for seconds, and the node's own clients would take it for dead too.
//
// The newest goes first. A client gives a dial only a few seconds, so in a long line the oldest has no time left to use
// its signature. It would dial again, the line would stay as long, and nobody would ever get through.
//
// A stranger who dials faster than the node can sign would nearly always be the newest. So what a network has beyond a
// few waits in a second list. Behind a load balancer that list has the whole crowd, in the same order.
//
// Invariant: nobody waits while a turn is free. Any goroutine may use the line.
type Handshakes struct {
	patience time.Duration

	mu           sync.Mutex
	free         int       // turns
	few, further list.List // of *tlsWaiter, oldest first
	byNetwork    map[netip.Addr]int
}

type tlsWaiter struct {
	network netip.Addr
	list    *list.List // nil once it has been answered
	hasTurn chan bool
}

// NewHandshakes leaves at least half of several cores to the clients that are connected.
func NewHandshakes(cores int, patience time.Duration) *Handshakes {
	return &Handshakes{free: max(cores/2, 1), patience: patience, byNetwork: map[netip.Addr]int{}}
}

// TakeTurn reports false if no turn came in time. Otherwise the caller must end it.
func (l *Handshakes) TakeTurn(network netip.Addr) bool {
	if !l.await(network) {
		return false
	}
	// All else that can run goes first, and so the listener too. On one core each handshake would otherwise be over
	// before the next was accepted, and the crowd would wait in the kernel, where the oldest is first.
	runtime.Gosched()
	return true
}

func (l *Handshakes) await(network netip.Addr) bool {
	l.mu.Lock()
	if l.free > 0 {
		l.free--
		l.mu.Unlock()
		return true
	}
	if l.few.Len()+l.further.Len() >= MaxUnauthenticated { // the connection limiter has closed the oldest by now
		l.answer(cmp.Or(l.further.Front(), l.few.Front()), false)
	}
	w := &tlsWaiter{network: network, list: &l.few, hasTurn: make(chan bool, 1)}
	if l.byNetwork[network]++; l.byNetwork[network] > fewHandshakes {
		w.list = &l.further
	}
	place := w.list.PushBack(w)
	l.mu.Unlock()

	defer time.AfterFunc(l.patience, func() {
		l.mu.Lock()
		defer l.mu.Unlock()
		l.answer(place, false)
	}).Stop()
	return <-w.hasTurn
}

// answer takes a handshake off the line. Only its first answer counts. The caller holds the lock.
func (l *Handshakes) answer(place *list.Element, hasTurn bool) {
	w := place.Value.(*tlsWaiter)
	if w.list == nil {
		return
	}
	w.list.Remove(place)
	if l.byNetwork[w.network]--; l.byNetwork[w.network] == 0 {
		delete(l.byNetwork, w.network)
	}
	w.list = nil
	w.hasTurn <- hasTurn
}

// EndTurn gives the turn to the next.
func (l *Handshakes) EndTurn() {
	l.mu.Lock()
	defer l.mu.Unlock()
	if newest := cmp.Or(l.few.Back(), l.further.Back()); newest != nil {
		l.answer(newest, true)
	} else {
		l.free++
	}
}

// Length returns how many wait.
func (l *Handshakes) Length() int64 {
	l.mu.Lock()
	defer l.mu.Unlock()
	return int64(l.few.Len() + l.further.Len())
}

// ipv6Bits is the prefix that a provider commonly gives to one customer, who may use any address in it.
const ipv6Bits = 56

// NetworkOf returns the same for all the addresses that one customer of a provider may use.
func NetworkOf(addr netip.Addr) netip.Addr {
	if addr.Is6() {
		return netip.PrefixFrom(addr, ipv6Bits).Masked().Addr()
	}
	return addr
}
