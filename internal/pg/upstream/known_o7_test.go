//go:build knownbugs

package upstream

import "testing"

func TestARoleWithoutStatisticsTakesNoNamedBackupForAStandby(t *testing.T) {
	t.Parallel()
	wantNamedBackupIgnored(t)
}
