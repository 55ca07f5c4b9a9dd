package sched

import (
	"testing"
	"time"
)

// Each backlog is two seconds of work or more, and has all fallen due by the time of the ordinary task.
func TestOrdinaryWorkDoesNotWaitForABacklogThatIsOverdue(t *testing.T) {
	for name, backlog := range map[string]struct {
		class      Class
		tasks      int
		cost, lead time.Duration
	}{
		"dearer than the last":   {Bulk, 5000, 400 * time.Microsecond, 500 * time.Millisecond},
		"longer than the spread": {Rebinding, 50_000, 100 * time.Microsecond, MostSpread + time.Millisecond},
		"that clients await":     {Awaited, 5000, 400 * time.Microsecond, 500 * time.Millisecond},
	} {
		c := newCore(t)
		for range backlog.tasks {
			c.add(newUser(), backlog.class, backlog.cost)
		}
		for end := c.Now + backlog.lead; c.Now < end; {
			c.step()
		}
		if wait := c.until(c.add(newUser(), Upkeep, cheap)); wait > 3*bulkBurst || c.Waiting() < backlog.tasks/4 {
			t.Errorf("beside a backlog %s, a task waited for %v, and %d were left", name, wait, c.Waiting())
		}
	}
}

func TestTheCommitsThatWaitedBehindALargeOneGetNearlyAllOfTheCoreAtFirst(t *testing.T) {
	const cost, ordinary = 100 * time.Microsecond, 1000
	c := newCore(t)
	for range 5000 {
		c.add(newUser(), Awaited, cost)
	}
	c.Now += time.Second
	for range ordinary - 1 {
		c.add(newUser(), Upkeep, cost)
	}
	if wait := c.until(c.add(newUser(), Upkeep, cost)); wait > ordinary*cost*5/4 {
		t.Errorf("%v of ordinary work took %v", ordinary*cost, wait)
	}
}

func TestABacklogThatIsPutOffKeepsItsShareOfAFullCore(t *testing.T) {
	const cost = 400 * time.Microsecond
	c := newCore(t)
	for range 5000 {
		c.add(newUser(), Bulk, cost)
	}
	for end := c.Now + 2*time.Second; c.Now < end; {
		c.until(c.add(newUser(), Upkeep, cost))
	}
	if share := c.Done[Bulk].Seconds() / 2; share < 0.4 || share > 0.6 {
		t.Errorf("it had %.2f of the core", share)
	}
}
