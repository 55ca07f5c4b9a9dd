package tail

import (
	"math/rand/v2"
	"testing"
	"testing/synctest"
	"time"
)

// makeFences makes fences for a minute as fast as they are due, and adds each lane that is wanted.
func makeFences(
	t *testing.T, most int, paced time.Duration, wait func(fence int) time.Duration,
) (count, fences int, longestGap time.Duration) {
	synctest.Test(t, func(t *testing.T) {
		ls := newLanes(new(lane), fenceGap, most)
		ls.paced.Store(int64(paced))
		for began, last := time.Now(), time.Now(); time.Since(began) < time.Minute; fences++ {
			l, _ := ls.take(t.Context(), last)
			if time.Since(began) > time.Minute/2 {
				longestGap = max(longestGap, time.Since(last))
			}
			if last = time.Now(); len(ls.wanted) > 0 {
				<-ls.wanted
				ls.add(new(lane))
			}
			waited := wait(fences)
			time.AfterFunc(waited, func() { ls.giveBack(l, waited) })
		}
		time.Sleep(time.Minute)
		count = len(ls.list())
	})
	return count, fences, longestGap
}

func TestFencesOverlapOnlyAsFarAsMostAreSlow(t *testing.T) {
	const ms = time.Millisecond
	for name, c := range map[string]struct {
		most               int
		usual, stall       time.Duration // every tenth of the first hundred stalls
		lanes              int
		longestGapInTheEnd time.Duration
	}{
		"quick":                   {4, ms, ms, 1, fenceGap},
		"quick, with stalls":      {4, ms, time.Second, 1, fenceGap},
		"a little slow":           {4, 7 * ms, 7 * ms, 1, 7 * ms},
		"slower":                  {4, 8 * ms, 8 * ms, 2, fenceGap},
		"slow":                    {4, 40 * ms, 40 * ms, 4, 10 * ms},
		"slow, with stalls":       {4, 40 * ms, time.Second, 4, 10 * ms},
		"slow, on a small server": {1, 40 * ms, 40 * ms, 1, 40 * ms},
	} {
		lanes, fences, gap := makeFences(t, c.most, 0, func(fence int) time.Duration {
			if fence < 100 && fence%10 == 0 {
				return c.stall
			}
			return c.usual
		})
		if lanes != c.lanes || gap != c.longestGapInTheEnd || fences > 250*60 {
			t.Errorf("%s: %d fences on %d lanes, up to %v apart", name, fences, lanes, gap)
		}
	}
}

func TestFencesComeOnlyAsOftenAsTheirCommitsAreWanted(t *testing.T) {
	const ms = time.Millisecond
	for wait, want := range map[time.Duration]int{ms: 1, 20 * ms: 1, 30 * ms: 2, 90 * ms: 4} {
		lanes, fences, gap := makeFences(t, 8, 25*ms, func(int) time.Duration { return wait })
		if lanes != want || gap != 25*ms || fences > 40*60 {
			t.Errorf("with a wait of %v: %d fences on %d lanes, up to %v apart", wait, fences, lanes, gap)
		}
	}
}

func TestNoFenceBeginsLaterThanIfNoneOverlapped(t *testing.T) {
	for seed := range uint64(50) {
		synctest.Test(t, func(t *testing.T) {
			draw, most := rand.New(rand.NewPCG(seed, 0)), 1+int(seed%8)
			ls := newLanes(new(lane), fenceGap, most)
			for range most - 1 {
				ls.add(new(lane))
			}
			var usual time.Duration
			for i, last, allEnd := 0, time.Now(), time.Now(); i < 300; i++ {
				l, _ := ls.take(t.Context(), last)
				if time.Since(last) > fenceGap && time.Now().After(allEnd) {
					t.Fatalf("with seed %d, fence %d began %v after all others had ended", seed, i, time.Since(allEnd))
				}
				if i%20 == 0 { // a spell, of up to 17 minutes for each fence
					usual = time.Millisecond << draw.IntN(21)
				}
				waited := usual/2 + time.Duration(draw.Int64N(int64(usual)))
				if last = time.Now(); last.Add(waited).After(allEnd) {
					allEnd = last.Add(waited)
				}
				time.AfterFunc(waited, func() { ls.giveBack(l, waited) })
			}
		})
	}
}
