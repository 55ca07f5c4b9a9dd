//go:build knownbugs

package upstream

import "testing"

func TestAPolledRewriteForOneColumnHidesNoOther(t *testing.T) {
	if len(followOwnServer(t, false, archived+"analyze t", tables("t")).backfilledBy("alter table t alter votes type bigint")) > 1 {
		t.Error("a column that had not changed was backfilled")
	}
}
