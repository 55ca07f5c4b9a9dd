//go:build knownbugs

package balance

import (
	"testing"
	"time"
)

// Promise 34 makes no exception for a node that is current, but busy or slow to take clients.
func TestABusyNodeAsksAllItsClientsWithinFiveSecondsWhileAnyOtherIsCurrent(t *testing.T) {
	busy := func(t time.Duration) Vitals {
		return Vitals{Serving: true, Behind: lostUntil(time.Hour, t), Busy: true}
	}
	unfit, _ := unfitSpan(busy, crowded)
	if handOver, _ := handOverSpan(busy, crowded); handOver == 0 || handOver-unfit > 5*time.Second {
		t.Errorf("it kept its clients for %v", handOver-unfit)
	}
	if asked, _ := relieve(t, 1, 5*time.Second-briefPatience); asked != 8000 {
		t.Errorf("it kept its clients but %d", asked)
	}
}
