package admit

import (
	"cmp"
	"container/list"
	"net/netip"
	"runtime"
	"time"
)

const (
	// fewHandshakes is how many dials and handshakes of one network may wait before its further ones go behind those of
	// others.
	fewHandshakes = 8
	// A turn that ends wakes the next handshake on the same core, ahead of all other work there. So only so many run in a row.
	handshakesInARow = 4
	// staleAfter is half of the time after which a client races its dial with another.
	staleAfter = 1500 * time.Millisecond
)

// strangers is a queue of those who have yet to say who they are.
//
// A stranger may dial faster than the node can sign. So what a network has beyond a few waits in a second list, as does a
// whole crowd behind a load balancer. That list goes in order, or whoever dials again and again would always be ahead.
//
// But a client soon races a slow dial, so in a long queue the oldest would only get a signature that it no longer needs. It would
// dial again, the queue would stay as long, and nobody would ever get through. So those that have waited too long go last.
type strangers struct{ few, further, stale list.List } // of *waiter, oldest first

func (q *strangers) len() int { return q.few.Len() + q.further.Len() + q.stale.Len() }

func (q *strangers) next(now time.Time) *waiter {
	for q.further.Len() > 0 && now.Sub(first(&q.further).since) > staleAfter {
		w := q.further.Remove(q.further.Front()).(*waiter)
		w.list, w.place = &q.stale, q.stale.PushBack(w)
	}
	if q.few.Len() > 0 && now.Sub(first(&q.few).since) <= staleAfter {
		return first(&q.few)
	}
	return cmp.Or(q.few.Back(), q.further.Front(), q.stale.Back()).Value.(*waiter)
}

// olderThan returns the one that can best be spared of those who have waited for so long, or nil.
func (q *strangers) olderThan(waited time.Duration, now time.Time) *waiter {
	for _, l := range [...]*list.List{&q.stale, &q.further, &q.few} {
		if l.Len() > 0 && now.Sub(first(l).since) >= waited {
			return first(l)
		}
	}
	return nil
}

// listFor counts a stranger against its network, and returns where it is to wait. The caller owns the lock.
func (c *Controller) listFor(q *strangers, w *waiter) *list.List {
	if c.byNetwork[w.network]++; c.byNetwork[w.network] > fewHandshakes {
		return &q.further
	}
	return &q.few
}

// Handshake waits for a turn to compute a TLS handshake's keys and signature. It reports false if none came in time.
// Otherwise the caller must call EndHandshake. Probes have the zero network, and go first.
//
// The door keeps this queue short, unless strangers hold back the end of their first messages until they are through
// it.
func (c *Controller) Handshake(network netip.Addr) bool {
	c.mu.Lock()
	if c.handshakes.len() >= MaxUnauthenticated { // Conns has closed the oldest by now
		c.answer(c.handshakes.olderThan(0, time.Now()), false)
	}
	w := &waiter{stage: handshake, network: network}
	in := c.listFor(&c.handshakes, w)
	isProbe := !network.IsValid() && in == &c.handshakes.few
	alone := c.handshakes.len() == 0
	if !c.await(w, in, isProbe, time.Now().Add(c.cfg.Handshake), nil) {
		return false
	}
	// All else that can run goes first, and so the listener too. On one core each handshake would otherwise be over
	// before the next was accepted, and the crowd would wait in the kernel, where its wait cannot be seen.
	if alone || c.shaken.Add(1)%handshakesInARow == 0 {
		runtime.Gosched()
	}
	return true
}

// EndHandshake ends the turn that Handshake gave.
func (c *Controller) EndHandshake() { c.end(handshake) }

// ipv6Bits is the prefix that a provider commonly gives to one customer, who may use any address in it.
const ipv6Bits = 56

// NetworkOf returns the same for all the addresses that one customer of a provider may use.
func NetworkOf(addr netip.Addr) netip.Addr {
	if addr.Is6() {
		return netip.PrefixFrom(addr, ipv6Bits).Masked().Addr()
	}
	return addr
}
