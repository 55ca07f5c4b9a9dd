package admit

import (
	"cmp"
	"net/netip"
	"runtime"
	"time"
)

const (
	// fewHandshakes is how many handshakes of one network may wait before its further ones go behind those of others.
	fewHandshakes = 8
	// A turn that ends wakes the next handshake on the same core, ahead of all other work there. So only so many run in a row.
	handshakesInARow = 4
	// staleAfter is half of the time after which a client races its dial with another.
	staleAfter = 1500 * time.Millisecond
)

// Handshake waits for a turn to compute a TLS handshake's keys and signature. It reports false if none came in time.
// Otherwise the caller must call EndHandshake.
//
// A stranger may dial faster than the node can sign. So what a network has beyond a few waits in a second list, as does a
// whole crowd behind a load balancer. That list goes in order, or whoever dials again and again would always be ahead.
//
// But a client soon races a slow dial, so in a long queue the oldest would only get a signature that it no longer needs. It would
// dial again, the queue would stay as long, and nobody would ever get through. So those that have waited too long go last.
func (c *Controller) Handshake(network netip.Addr) bool {
	c.mu.Lock()
	if c.handshakes() >= MaxUnauthenticated { // Conns has closed the oldest by now
		c.answer(cmp.Or(c.stale.Front(), c.further.Front(), c.waiters[handshake].Front()).Value.(*waiter), false)
	}
	in := &c.waiters[handshake]
	if c.byNetwork[network]++; c.byNetwork[network] > fewHandshakes {
		in = &c.further
	}
	alone := c.handshakes() == 0
	if !c.await(&waiter{stage: handshake, network: network}, in, false, time.Now().Add(c.cfg.Handshake), nil) {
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

// handshakes returns how many wait. The caller owns the lock, as for the next.
func (c *Controller) handshakes() int {
	return c.waiters[handshake].Len() + c.further.Len() + c.stale.Len()
}

func (c *Controller) nextHandshake(now time.Time) *waiter {
	for c.further.Len() > 0 && now.Sub(first(&c.further).since) > staleAfter {
		w := c.further.Remove(c.further.Front()).(*waiter)
		w.list, w.place = &c.stale, c.stale.PushBack(w)
	}
	return cmp.Or(c.waiters[handshake].Back(), c.further.Front(), c.stale.Back()).Value.(*waiter)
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
