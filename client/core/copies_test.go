package core

import (
	"errors"
	"strings"
	"testing"

	"github.com/levada-sync/levada/protocol"
)

func TestOnlyTheWritesOfItsOwnRunAreSettledByTheirIDs(t *testing.T) {
	for _, c := range []struct {
		last           uint64
		runs           string
		saved, unknown int
		keepsID        bool
		untraced       int // this write, counting from 1, is an earlier release's
	}{
		{last: 2, runs: "OWN", saved: 2, keepsID: true},
		{last: 2, runs: "", saved: 2, keepsID: true},
		{last: 2, runs: "- OWN:1", saved: 2, keepsID: true},
		{last: 2, runs: "copy"},
		{last: 2, runs: "copy OWN:1", saved: 1},
		{last: 5, runs: "OWN", saved: 3},
		{last: 9, runs: "a b:8 c:7 d:6 e:5 f:4 g:3 h:2"},
		{last: 9, runs: "a b:8 c:7 d:6 e:5 f:4 g:3 h:2", untraced: 1, unknown: 1},
		{last: 19, runs: "a b:18 c:17 d:16 e:15 f:14 g:13 h:12", untraced: 2, unknown: 2},
	} {
		h := liveHarness(t)
		h.config.Stored = true
		for range 3 {
			h.write(`{"delete": "note", "row": {"id": 1}}`)
		}
		if c.untraced > 0 {
			h.writes.pending[c.untraced-1].Traced = false
		}
		p := ledger(c.last)
		p.Ledger.Runs = protocol.Runs(strings.Replace(c.runs, "OWN", h.writes.launch, 1))
		saved, unknown := 0, 0
		for _, o := range h.patch(p, nil).Settled {
			if o.Err == nil {
				saved++
			} else if errors.Is(o.Err, ErrUnknown) {
				unknown++
			}
		}
		if s := h.Status(); saved != c.saved || unknown != c.unknown || s.Pending != 3-saved-unknown || (s.Client != "") != c.keepsID {
			t.Errorf("%+v: %d saved, %d unknown and %d pending, under the id %q", c, saved, unknown, s.Pending, s.Client)
		}
	}
}
