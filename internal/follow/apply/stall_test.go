package apply

import (
	"testing"
	"time"
)

func TestOnlyALineThatOutlivesAnUnheardTailerShowsANodeToBeStale(t *testing.T) {
	type fences = map[string]uint64
	for name, c := range map[string]struct {
		at        func(second uint64) fences
		heardTill uint64
		staleAt   uint64 // 0 for never
	}{
		"its own line goes on":          {func(s uint64) fences { return fences{"own": s} }, 0, 5},
		"another line goes on":          {func(s uint64) fences { return fences{"other": s} }, 0, 7},
		"it lagged before it went deaf": {func(s uint64) fences { return fences{"own": s} }, 10, 15},
		"the log has stopped for all":   {func(s uint64) fences { return fences{"own": min(s, 3)} }, 0, 0},
		"a fence waits for a standby":   {func(uint64) fences { return fences{"own": 1, "second": 1} }, 0, 0},
		"tailers try and give up":       {func(s uint64) fences { return fences{string(rune('a' + s/3)): s} }, 0, 0},
	} {
		var unheard unheardLines
		var staleAt uint64
		at := func(second uint64) time.Time { return time.Unix(int64(second), 0) }
		for s := uint64(2); s < 30 && staleAt == 0; s++ {
			if unheard.reachOthers(look{at(s), at(s), c.at(s)}, "own", at(min(s, c.heardTill))) {
				staleAt = s
			}
		}
		if staleAt != c.staleAt {
			t.Errorf("%s: it was found stale at second %d, want %d", name, staleAt, c.staleAt)
		}
	}
}
