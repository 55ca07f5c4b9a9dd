//go:build knownbugs

package upstream

import "testing"

func TestAnUnsyncedTextThatCannotBeConvertedKeepsTheSlot(t *testing.T) {
	f := followEncoded(t, "WIN1252", "")
	f.exec("insert into t values ('a', chr(129))")
	before := f.tail
	if f.catchUp(); f.tail != before {
		t.Fatal("an unsynced value has ended the stream")
	}
	f.verify()
}
