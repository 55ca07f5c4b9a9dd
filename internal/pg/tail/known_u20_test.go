//go:build knownbugs

package tail_test

import (
	"testing"

	"github.com/levada-sync/levada/internal/pg/harness"
)

func TestAnUnsyncedTextThatCannotBeConvertedKeepsTheSlot(t *testing.T) {
	f := harness.FollowEncoded(t, "WIN1252", "")
	f.Exec("insert into t values ('a', chr(129))")
	before := f.Tail
	if f.CatchUp(); f.Tail != before {
		t.Fatal("an unsynced value has ended the stream")
	}
	f.Verify()
}
