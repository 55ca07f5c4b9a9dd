package core

import (
	"testing"

	"github.com/levada-sync/levada/protocol"
)

func TestTheLossOfSavedWritesIsShownUntilARunHasBeenToldOfIt(t *testing.T) {
	h := liveHarness(t)
	h.say(protocol.Errorf(protocol.LedgerBehind, "restored"))
	h.crash()
	h.connect()
	h.patch(first(ledger(0)), nil)
	notice := h.Status().Notice
	if notice == nil || notice.Code != protocol.LedgerBehind {
		t.Fatalf("after a kill, the notice is %v", notice)
	}
	if h.NoticeTold(notice); !h.take().Save || h.Status().Notice != notice {
		t.Error("the notice did not last through its run, or its end was not stored")
	}
	if h.crash(); h.Status().Notice != nil {
		t.Error("the next run has the notice again")
	}
}
