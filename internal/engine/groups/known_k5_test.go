//go:build knownbugs

package groups

import (
	"testing"
	"time"
)

// One simulated core has the 5,000 clients that a core has in the target. The times are the scheduler's own prices, so
// this does not depend on the machine.
func TestAChangeOfRulesPausesNoClientForASecond(t *testing.T) {
	n, readers, _ := changeRule(t, 5000)
	if took := n.slowest(readers...); took > time.Second {
		t.Errorf("after a change of rules, a commit took %v to reach the last client", took)
	}
}
