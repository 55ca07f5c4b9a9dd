package gateway

import (
	"testing"
	"time"

	"github.com/levada-sync/levada/internal/session/auth"
	"github.com/levada-sync/levada/protocol"
)

func TestAClientThatCannotHoldIsToldToUpgradeOnceItMayHaveAWrite(t *testing.T) {
	simulated(t, func(t *testing.T, r *rig) {
		r.walEnd.Store(testVersion)
		for _, secret := range [][]byte{testSecret, []byte("of another generation")} {
			hello := resuming(auth.IssueClient(secret, "1", time.Now()), "", "", "")
			hello.Holds = false
			r.greet(hello).expectError(protocol.OldProtocol)
		}
		hello := helloOf(1)
		hello.Holds = false
		reader := r.greet(hello)
		expect[*protocol.Welcome](reader)
		reader.send(&protocol.Write{ID: 1, Barrier: true})
		reader.expectError(protocol.OldProtocol)
	})
}
