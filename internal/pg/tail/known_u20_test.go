//go:build knownbugs

package tail_test

import (
	"testing"

	"github.com/levada-sync/levada/internal/pg/harness"
)

func TestAnUnsyncedValueThatCannotBePrintedKeepsTheSlot(t *testing.T) {
	f := harness.FollowEncoded(t, "UTF8", "")
	f.Exec("alter table t alter u type jsonb using null")
	f.Verify()
	f.Exec("insert into t values ('a', ('[' || array_to_string(array_fill('1e131071'::text, array[9000]), ',') || ']')::jsonb)")
	before := f.Tail
	if f.CatchUp(); f.Tail != before {
		t.Fatal("an unsynced value has ended the stream")
	}
	f.Verify()
}
