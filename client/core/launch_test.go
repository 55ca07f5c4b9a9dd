package core

import (
	"regexp"
	"testing"
	"time"
)

// The harness seeds each run alike.
func TestEachRunHasANameOfItsOwnThatNoClockCanMakeOld(t *testing.T) {
	h := liveHarness(t)
	years := []int{1960, 1970, 2027, 2084}
	for _, year := range years {
		h.now = time.Date(year, 1, 1, 0, 0, 0, 0, time.UTC)
		h.crash()
		h.config.Stored = true
		h.write(`{"delete": "note", "row": {"id": 1}}`)
		h.Tick(h.now.AddDate(0, 0, 7))
		h.write(`{"delete": "note", "row": {"id": 2}}`)
	}
	runs := map[string]bool{}
	for _, w := range h.writes.pending {
		if runs[w.Origin[:16]] = true; !regexp.MustCompile(`^zz_[0-9a-z]{13}\.\d$`).MatchString(w.Origin) {
			t.Errorf("a write has the origin %s", w.Origin)
		}
	}
	if len(runs) != len(years) {
		t.Errorf("%d runs had the names %v", len(years), runs)
	}
}
