package core

import (
	"strconv"
	"testing"
	"time"

	"github.com/levada-sync/levada/protocol"
)

func TestARunIsNamedByTheNodesTime(t *testing.T) {
	const year = 365 * 24 * time.Hour
	node := time.Unix(1_800_000_000, 0)
	for _, wrongBy := range []time.Duration{0, -10 * year, 10 * year} {
		h := newHarness(t)
		h.now, h.nodeMS = node.Add(wrongBy), node.UnixMilli()
		h.Tick(h.now)
		write := func(passed time.Duration, want time.Time) {
			t.Helper()
			h.now, h.config.Stored = h.now.Add(passed), true
			h.Tick(h.now)
			if _, err := h.Barrier(); err != nil {
				t.Fatal(err)
			}
			h.take()
			origin := h.writes.pending[len(h.writes.pending)-1].Origin
			if ms, _ := strconv.ParseInt(origin[:8], 36, 64); ms != want.UnixMilli() {
				t.Errorf("with a clock that is wrong by %v, a run was named %v and not %v", wrongBy, time.UnixMilli(ms), want)
			}
		}
		write(0, h.now)
		first := h.writes.pending[0].Origin
		h.connect()
		h.patch(protocol.Patch{First: true, Reset: true}, nil)
		write(0, node)
		write(time.Hour, node)
		write(renameAfter, node.Add(time.Hour+renameAfter))
		h.crash()
		write(time.Minute, node.Add(time.Hour+renameAfter+time.Minute))
		h.now = time.Unix(5, 0) // the clock is reset
		h.crash()
		write(0, node)
		if now := h.writes.pending[0].Origin; now != first {
			t.Errorf("a stored write's origin went from %s to %s", first, now)
		}
	}
}

func TestARunIsNamedByAClockThatHasBeenPutRight(t *testing.T) {
	node := time.Unix(1_800_000_000, 0)
	later := node.Add(time.Hour)
	for _, year := range []int{1970, 1980, 2000, 2040} {
		var r run
		r.hear(node.UnixMilli(), time.Date(year, 1, 1, 0, 1, 0, 0, time.UTC))
		if got, want := r.name(later, 0)[:8], strconv.FormatInt(later.UnixMilli(), 36); got != want {
			t.Errorf("with a clock that had shown %d, a run was named %s and not %s", year, got, want)
		}
	}
}
