package hub

import (
	"math/rand/v2"
	"testing"
	"time"
)

func TestBusyGroupsAreHeldOnlyWhileThatMergesManyPatches(t *testing.T) {
	var b busyHold
	var now time.Duration
	random := rand.New(rand.NewPCG(1, 2))
	// Each piece of news goes to a group that is drawn at random.
	holdAfter := func(span time.Duration, perSecond, groups int) time.Duration {
		timers := make([]patchTimer, groups)
		for end := now + span; now < end; now += time.Second / time.Duration(perSecond) {
			b.note(&timers[random.IntN(groups)], now, 10*time.Millisecond)
		}
		return b.hold
	}
	for _, c := range []struct {
		name              string
		span              time.Duration
		perSecond, groups int
		want              time.Duration
	}{
		{"much news, spread evenly", 30 * time.Second, 20_000, 7000, 0},
		{"a few groups with much news each", 30 * time.Second, 4000, 40, 0},
		{"a short flurry", time.Second, 20_000, 500, 0},
		{"many groups with much news each", 30 * time.Second, 20_000, 500, mostBusyHold},
		{"calm again", 10 * time.Second, 10, 500, 0},
	} {
		if got := holdAfter(c.span, c.perSecond, c.groups); got != c.want {
			t.Errorf("%s: the hold is %v, at %.0f repeats a second", c.name, got, b.rate)
		}
	}
}
