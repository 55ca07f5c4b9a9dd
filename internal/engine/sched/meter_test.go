package sched

import (
	"testing"
	"time"
)

// meteredJob moves a clock by what it really takes.
type meteredJob struct {
	job
	meter *Meter
	clock *time.Duration
	takes time.Duration
}

func (j *meteredJob) Start() Step {
	j.core.PriceBy(&j.Task, j.meter)
	return j
}

func (j *meteredJob) Run(f *Fiber) {
	*j.clock += j.takes
	f.Spent(j.cost)
}

func TestAMeterCorrectsOnlyAPriceThatIsAlwaysFarTooLow(t *testing.T) {
	const price = 40 * time.Microsecond
	for name, c := range map[string]struct {
		usually, once time.Duration
		least, most   time.Duration
		simulated     bool
	}{
		"less than its price":  {usually: price / 4, least: price, most: price},
		"within the tolerance": {usually: price * tolerance, least: price, most: price},
		"16 times its price":   {usually: 16 * price, least: 7 * price, most: 8 * price},
		"100 times its price":  {usually: 100 * price, least: 8 * price, most: 8 * price},
		"with one long pause":  {usually: price, once: time.Minute, least: price, most: price},
		"without a real clock": {usually: 16 * price, least: price, most: price, simulated: true},
	} {
		core, meter, clock := newCore(t), new(Meter), new(time.Duration)
		if !c.simulated {
			core.Clock = func() time.Duration { return *clock }
		}
		charge := func(takes time.Duration) time.Duration {
			j, before := &meteredJob{job{core: core, cost: price}, meter, clock, takes}, core.Done[Upkeep]
			j.Job = j
			core.Add(&j.Task, newUser(), Upkeep, core.Now)
			core.until(&j.job)
			return core.Done[Upkeep] - before
		}
		for range 100 {
			charge(c.usually)
		}
		charge(max(c.once, c.usually))
		if got := charge(c.usually); got < c.least || got > c.most {
			t.Errorf("work that takes %s is charged %v, at a price of %v", name, got, price)
		}
	}
}

// unpricedJob takes far longer than it reports.
type unpricedJob struct {
	job
	clock *time.Duration
	takes func(step int) time.Duration
}

func (j *unpricedJob) Start() Step { return j }

func (j *unpricedJob) Run(f *Fiber) {
	for step := 0; step < 100 && f.Spend(lookEvery); step++ {
		*j.clock += j.takes(step)
	}
}

func TestASliceEndsByTheClockAndOnlyRepeatedOverrunsAreCharged(t *testing.T) {
	const price = 100 * lookEvery
	for name, c := range map[string]struct {
		takes       func(step int) time.Duration
		slices      int
		least, most time.Duration
	}{
		"always slow": {func(int) time.Duration {
			return 2 * time.Millisecond
		}, 50, 40 * time.Millisecond, 100 * time.Millisecond},
		"one pause": {func(step int) time.Duration {
			return time.Duration(max(1-step, 0)) * time.Minute
		}, 3, price, 2 * price},
	} {
		core, clock := newCore(t), new(time.Duration)
		core.Clock = func() time.Duration { return *clock }
		j, slices := &unpricedJob{job{core: core}, clock, c.takes}, 0
		j.Job = j
		for core.Add(&j.Task, newUser(), Upkeep, core.Now); core.step(); {
			slices++
		}
		if charged := core.Done[Upkeep] + core.Done[Long]; slices < c.slices || charged < c.least || charged > c.most {
			t.Errorf("%s: %d slices were charged %v", name, slices, charged)
		}
	}
}
