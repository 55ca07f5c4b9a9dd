//go:build knownbugs

package core

import (
	"strconv"
	"testing"
	"time"
)

func TestAFastClockThatWasPutRightLongAgoNamesNoRunTooEarly(t *testing.T) {
	const day = 24 * time.Hour
	node := time.Unix(1_800_000_000, 0)
	var r run
	r.hear(node.UnixMilli(), node.Add(5*day))
	now := node.Add(7 * day)
	ms, _ := strconv.ParseInt(r.name(now, 0)[:8], 36, 64)
	if early := now.Sub(time.UnixMilli(ms)); early > 0 {
		t.Errorf("with a right clock, a run was named too early by %v", early)
	}
}
