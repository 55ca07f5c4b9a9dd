package cores

import (
	"context"
	"runtime"
	"testing"
	"time"
)

// machine runs a plan under a steady load, which keeps work waiting on too few cores.
type machine struct {
	*plan
	clock, spent time.Duration
}

func (m *machine) run(span time.Duration, load float64, needs int) (waits int, share map[int]float64) {
	share = map[int]float64{}
	for end := m.clock + span; m.clock < end; {
		var waited time.Duration
		if m.now < needs {
			waited, waits = 2*longestWait, waits+1
		}
		m.clock, m.spent = m.clock+lookEvery, m.spent+time.Duration(load*float64(lookEvery))
		share[m.look(m.clock, waited, m.spent)] += float64(lookEvery) / float64(span)
	}
	return waits, share
}

func TestThePlanSettlesOnTheFewestCoresThatKeepNothingWaiting(t *testing.T) {
	m := &machine{plan: newPlan(8)}
	for _, c := range []struct {
		load  float64
		needs int
	}{{0.7, 1}, {0.7, 2}, {3.5, 4}, {3.5, 5}, {0.1, 2}, {0.1, 1}} {
		m.run(2*time.Minute, c.load, c.needs)
		if waits, share := m.run(time.Minute, c.load, c.needs); share[c.needs] < 0.9 || waits > 30 {
			t.Errorf("with %+v, work waited %d times in a minute, and the cores were %v", c, waits, share)
		}
	}
}

func TestWaitsThatNoCoreEndsDoNotKeepThemAll(t *testing.T) {
	m, few := &machine{plan: newPlan(8)}, 0.0
	m.run(time.Minute, 0.8, 1)
	const times = 120
	for range times {
		m.run(lookEvery, 0.8, 9)
		_, share := m.run(time.Second/2, 0.8, 1)
		few += (share[1] + share[2]) / times
	}
	if few < 0.8 {
		t.Errorf("with two waits a second, it ran on one or two cores for %.2f of the time", few)
	}
}

func TestARushGetsEveryCoreAndThenGivesThemBack(t *testing.T) {
	m := &machine{plan: newPlan(8)}
	m.run(time.Minute, 0.5, 1)
	m.rush(m.clock)
	if _, share := m.run(calm-lookEvery, 4, 8); share[8] < 0.99 {
		t.Errorf("during it the cores were %v", share)
	}
	m.run(2*lookEvery, 0.5, 1)
	if m.now != 1 {
		t.Errorf("after it there are %d", m.now)
	}
}

func TestGoverningEndsWithEveryCore(t *testing.T) {
	t.Setenv("GOMAXPROCS", "")
	use(1)
	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	Govern(ctx)
	if runtime.GOMAXPROCS(0) != Most() {
		t.Errorf("%d of %d are left", runtime.GOMAXPROCS(0), Most())
	}
}
