package gateway

import (
	"sync/atomic"
	"testing"

	"github.com/levada-sync/levada/protocol"
)

func TestInputThatThePollerIsLateForIsReadBeforeTheNextBeat(t *testing.T) {
	r := newRig(t, quickBeats(new(atomic.Bool)))
	h := r.hearer(1)
	h.send(&protocol.Close{})
	h.awaitCalls(t, 1)
	h.expectBeats()
	s := h.Socket.(*socket)
	r.poller.Remove(&s.Conn, s)
	h.send(&protocol.Close{})
	h.awaitCalls(t, 2)
}
