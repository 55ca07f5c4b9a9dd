package gateway

import (
	"testing"
	"time"

	"github.com/levada-sync/levada/protocol"
)

func TestInputThatThePollerIsLateForIsReadAtTheNextBeat(t *testing.T) {
	r := newRig(t, withSlowLoop(func() { time.Sleep(lateAfter + time.Millisecond) }), func(cfg *Config) { cfg.Beat = time.Second })
	p, g := r.served(1)
	p.send(&protocol.Close{})
	g.awaitCalls(t, 1)
	s := g.Socket.(*socket)
	r.poller.Remove(&s.Conn, s)
	p.send(&protocol.Close{})
	g.awaitCalls(t, 2)
}

func TestACloseThatIsReadLateHasItsGraceFromWhenItCame(t *testing.T) {
	const unread = 300 * time.Millisecond
	r := newRig(t)
	p, g := r.connect(helloOf(1))
	p.send(&protocol.Close{})
	g.awaitCalls(t, 1)
	s := g.Socket.(*socket)
	parked := func() bool { s.mu.Lock(); defer s.mu.Unlock(); return s.parked != nil }
	eventually(t, parked, func() any { return "it is not parked" })
	r.poller.Remove(&s.Conn, s)
	sent := time.Now()
	p.send(&protocol.Close{})
	time.Sleep(unread)
	woken := time.Now()
	s.Wake()
	g.awaitCalls(t, 2)
	if heard := *g.closeHeard.Load(); heard.Before(sent) || !heard.Before(woken) {
		t.Errorf("it counts from %v after it was sent, and was read after %v", heard.Sub(sent), woken.Sub(sent))
	}
}
