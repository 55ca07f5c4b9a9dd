//go:build knownbugs

package balance

import (
	"testing"
	"time"
)

func TestABusyNodeHandsItsClientsOverWithinFiveSeconds(t *testing.T) {
	busy := func(t time.Duration) Vitals {
		behind := lostUntil(time.Hour, t)
		return Vitals{Serving: true, Behind: behind, Busy: behind <= 2*time.Second}
	}
	unfit, _ := unfitSpan(busy, well)
	if handOver, _ := handOverSpan(busy, well); handOver == 0 || handOver-unfit > 5*time.Second {
		t.Errorf("a busy node kept its clients for %v after it was unfit", handOver-unfit)
	}
}
