//go:build knownbugs

package balance

import (
	"testing"
	"time"
)

// Promise 34 makes no exception for nodes that are slow to take clients.
func TestABusyNodeAsksAllItsClientsWithinFiveSeconds(t *testing.T) {
	if asked, _ := relieve(t, 1, 5*time.Second-briefPatience); asked != 8000 {
		t.Errorf("it kept its clients but %d", asked)
	}
}
