//go:build knownbugs

package e2e

import (
	"testing"

	"github.com/levada-sync/levada/client"
)

func TestAQueuedWriteReachesNoNewRowByATextKeyThatATriggerMakes(t *testing.T) {
	b := startBilling(t, "text", byTrigger, true)
	lost, restore := b.backUp("files")
	astray := []*client.Write{b.edit(lost)}
	restore("")
	b.expect(nil, astray)
}
