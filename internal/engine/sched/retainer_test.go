package sched

import (
	"testing"
	"time"
)

// borrower is a job that gives its task a reference in Start.
type borrower struct {
	job
	releases, finishesBefore int
}

func (b *borrower) Start() Step {
	b.Retainer().TakeOverOther(b)
	return b.job.Start()
}

func (b *borrower) Release() { b.releases, b.finishesBefore = b.releases+1, b.runs }

func TestWhatAStepRetainsIsReleasedAfterItsFinishHoweverItEnds(t *testing.T) {
	for name, ending := range map[string]struct {
		cost            time.Duration
		panics, cancels bool
	}{
		"it has nothing to run": {},
		"it is done":            {cost: 3 * SliceTime},
		"it panics":             {cost: cheap, panics: true},
		"it is cancelled":       {cost: 3 * SliceTime, cancels: true},
	} {
		c := newCore(t)
		b := &borrower{job: job{core: c, cost: ending.cost, panics: ending.panics}}
		c.Recover, b.Job = true, b
		c.Add(&b.Task, newUser(), Upkeep, c.Now)
		if c.step(); b.Begun() && b.releases > 0 {
			t.Errorf("%s: the reference ended while the step was paused", name)
		}
		if ending.cancels {
			c.Cancel(&b.Task)
		}
		for c.step() {
		}
		if b.releases != 1 || b.finishesBefore != b.runs {
			t.Errorf("%s: %d releases, the last after %d of %d finishes", name, b.releases, b.finishesBefore, b.runs)
		}
	}
}
