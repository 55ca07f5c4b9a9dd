//go:build knownbugs

package gateway

import (
	"testing"

	"github.com/levada-sync/levada/protocol"
)

func TestAnEarlierReleasesClientFromBeforeARestoreDoesNotWait(t *testing.T) {
	besideAnAbsentStandby(t, func(greet func(epoch string, run, cut uint64) *peer) {
		expect[*protocol.Welcome](greet("forgotten", unknownRun, 0))
	})
}
