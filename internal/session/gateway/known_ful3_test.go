//go:build knownbugs

package gateway

import (
	"testing"
	"time"

	"github.com/levada-sync/levada/protocol"
)

// The node uses all of the fifth of a core that it gets, and is ten seconds late in hearing a message. Clients that
// miss heartbeats all drop their sockets at once, before another node has loaded them.
func TestASlowNodeDoesNotFallSilentToItsClients(t *testing.T) {
	simulated(t, func(t *testing.T, r *rig) {
		h := r.hearer(1)
		h.expectBeats()
		h.mu.Lock()
		h.stuck = true
		h.mu.Unlock()
		h.send(&protocol.Token{Token: helloOf(1).Token})
		h.awaitCalls(t, 1)
		time.Sleep(10 * time.Second)
		if withheld := r.Stats()["beats_withheld"]; withheld > 0 {
			t.Errorf("a slow node withheld %d heartbeats", withheld)
		}
	}, func(cfg *Config) {
		cfg.Beat, cfg.timeUsed = 3*time.Second, func() time.Duration { return uptime() / 5 }
	})
}
