package gateway

import (
	"testing"
	"time"

	"github.com/levada-sync/levada/internal/session/auth"
	"github.com/levada-sync/levada/protocol"
)

func TestAClientWhoseWritesHaveNoBasisIsServedOnlyWhereItLeftOff(t *testing.T) {
	simulated(t, func(t *testing.T, r *rig) {
		greet := func(change func(*protocol.Hello)) *peer {
			hello := resuming(auth.IssueClient(testSecret, "1", time.Now()), "", "", "")
			hello.Holds = false
			change(hello)
			return r.greet(hello)
		}
		confirmed := func(p *peer) *peer {
			receive(t, r.confirms) <- nil
			return p
		}
		r.walEnd.Store(testVersion)
		expect[*protocol.Welcome](greet(func(*protocol.Hello) {}))
		confirmed(greet(func(h *protocol.Hello) { h.Position.Epoch = "former" })).expectError(protocol.OldProtocol)
		confirmed(greet(func(h *protocol.Hello) { h.Position.Version++ })).expectError(protocol.OldProtocol)
		greet(func(h *protocol.Hello) { h.Client = auth.IssueClient([]byte("x"), "1", time.Now()) }).expectError(protocol.OldProtocol)

		expect[*protocol.Welcome](confirmed(greet(func(h *protocol.Hello) { h.Position.Epoch, h.Line = "former", testHistory })))
		expect[*protocol.Welcome](confirmed(greet(func(h *protocol.Hello) { h.Position.Epoch, h.Client = "former", "" })))
	})
}
