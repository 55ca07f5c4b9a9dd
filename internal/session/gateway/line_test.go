package gateway

import (
	"testing"

	"github.com/levada-sync/levada/internal/follow"
	"github.com/levada-sync/levada/protocol"
)

func TestAClientIsToldANewLineOnlyWithItsNextPatch(t *testing.T) {
	simulated(t, func(t *testing.T, r *rig) {
		r.history.Store(&follow.History{ID: 1, Line: "g.1.first"})
		p, g := r.connect(helloOf(1))
		wantPatch := func(patch string) {
			t.Helper()
			if got := p.frame(); string(got.Payload) != patch {
				t.Fatalf("got %s, and not the patch %s", got.Payload, patch)
			}
		}
		g.Socket.SendPatch([]byte("one"), false)
		wantPatch("one")
		r.history.Store(&follow.History{ID: 1, Line: "g.1.unused"})
		r.history.Store(&follow.History{ID: 1, Line: "g.1.next"})
		g.Socket.SendPatch([]byte("two"), true)
		g.Socket.SendPatch([]byte("three"), false)
		if told := expect[*protocol.Line](p); told.Line != "g.1.next" {
			t.Errorf("it was told %q", told.Line)
		}
		wantPatch("two")
		wantPatch("three")
	})
}

func TestOnlyTheLineMayChangeBetweenAWelcomeAndItsJoin(t *testing.T) {
	node := &standing{history: follow.History{ID: 1, Loaded: 2, Ledger: 3, Line: "g.1.first"}}
	for now, want := range map[follow.History]bool{
		{ID: 1, Loaded: 2, Ledger: 3, Line: "g.1.next"}:  true,
		{ID: 9, Loaded: 2, Ledger: 3, Line: "g.1.first"}: false,
		{ID: 1, Loaded: 9, Ledger: 3, Line: "g.1.first"}: false,
		{ID: 1, Loaded: 2, Ledger: 9, Line: "g.1.first"}: false,
	} {
		if node.outlasts(now) != want {
			t.Errorf("%+v", now)
		}
	}
}
