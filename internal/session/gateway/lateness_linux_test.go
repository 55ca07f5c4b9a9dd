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
