package balance

import (
	"testing"
	"time"
)

func TestANodeThatLagsForARepairIsNotReadyButKeepsItsClients(t *testing.T) {
	const s = time.Second
	repair := Vitals{Behind: 9 * s, Repairing: true}
	for name, c := range map[string]struct {
		then     []Vitals
		handOver bool
	}{
		"it goes on":        {[]Vitals{{Behind: 60 * s, Repairing: true}}, false},
		"it catches up":     {[]Vitals{{Behind: 9 * s}, {Behind: 4 * s}}, false},
		"it falls behind":   {[]Vitals{{Behind: 4 * s}, {Behind: 7 * s}}, true},
		"it stalls later":   {[]Vitals{{}, {Behind: 3 * s}}, true},
		"it keeps failing":  {[]Vitals{{Behind: 12 * s}, {Behind: 13 * s, Repairing: true}}, true},
		"it loses the log":  {[]Vitals{{Behind: 9 * s, Repairing: true, LogLost: true}}, true},
		"it loses Postgres": {[]Vitals{{Behind: 9 * s, Repairing: true, PostgresLost: 3 * s}}, true},
	} {
		var f Fitness
		now := time.Now()
		for _, mine := range append([]Vitals{repair}, c.then...) {
			mine.Serving, mine.Stuck, now = true, true, now.Add(s)
			f.Observe(mine, now)
			f.Compare(Health{FreshFor: time.Minute, WritableFor: time.Minute, CalmFor: time.Minute}, now)
		}
		if got := f.Verdict(); got.HandOver != c.handOver || got.Reason == "" {
			t.Errorf("%s: the verdict is %+v", name, got)
		}
	}
}

func TestAGapExcusesANodeBeforeItHasMetItButNotForEver(t *testing.T) {
	crossed := func(time.Duration) Vitals { return Vitals{Serving: true, GapEnd: 2} }
	for name, mine := range map[string]Vitals{"has yet to meet": {Version: 1}, "never gets over": {Version: 3, Repairing: true}} {
		first, _ := handOverSpan(func(t time.Duration) Vitals {
			mine.Serving, mine.Stuck, mine.Behind = true, true, lostUntil(time.Hour, t)
			return mine
		}, crossed)
		if stale := first - troubleStarts; stale < repairPatience || stale > 25*time.Second {
			t.Errorf("a node that %s the gap handed over when it was %v behind", name, stale)
		}
	}
}

func TestALateRepairIsTimedFromWhenAnotherNodeCrossedThatGap(t *testing.T) {
	const s = time.Second
	for name, c := range map[string]struct {
		nextGapEnd uint64
		want       time.Duration
	}{"the other stumbles": {2, 25 * s}, "the slot is lost again": {3, 40 * s}} {
		var f Fitness
		for at := 3 * s; at <= c.want; at += s {
			other := Health{GapEnd: 2}
			if at >= 20*s {
				other.GapEnd = c.nextGapEnd
			}
			if at >= 5*s && at < 15*s || at >= 20*s {
				other.FreshFor = settledAfter
			}
			f.Observe(Vitals{Serving: true, Stuck: true, Repairing: true, Behind: at}, start.Add(at))
			f.Compare(other, start.Add(at))
			if got := f.Verdict(); got.HandOver != (at == c.want) || (got.Reason != "") != (other.FreshFor > 0) {
				t.Fatalf("%s: after %v the verdict is %+v", name, at, got)
			}
		}
	}
}
