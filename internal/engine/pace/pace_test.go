package pace

import (
	"math/rand/v2"
	"testing"
	"time"
)

func TestTheHoldGrowsWithTheLoadAndStaysWithinItsBudget(t *testing.T) {
	const budget = 100 * time.Millisecond
	for load, want := range map[Load]time.Duration{
		{}: 30 * time.Millisecond, {Cores: 0.3}: budget, {Cores: 1}: budget, {Link: 0.3}: budget, {Cores: 1, Link: 1}: 3 * budget,
	} {
		if got := New(budget, load).Hold(); (got - want).Abs() > time.Microsecond {
			t.Errorf("at %+v it is %v", load, got)
		}
	}
	if quick, slow := (Load{Link: 1}).TickGap(), (Load{Cores: 1}).TickGap(); quick != Beat || slow != 2*Beat {
		t.Errorf("ticks are from %v to %v apart", quick, slow)
	}
}

// heldOf returns the share of a client's changes that is held, and checks that none is for too long.
func heldOf(t *testing.T, p Pacer, meanGap time.Duration) float64 {
	const changes = 10_000
	var r Rhythm
	random, now, held := rand.New(rand.NewPCG(1, 2)), time.Hour, 0
	for range changes {
		now += time.Duration(random.ExpFloat64() * float64(meanGap))
		if due := p.Change(now, &r); due < now || due > now+p.Hold() || due > now && due%Beat != 0 {
			t.Fatalf("a change of %v is due at %v", now, due)
		} else if due > now {
			held++
		}
	}
	return float64(held) / changes
}

func TestChangesAreHeldOnlyWhereThatMergesMany(t *testing.T) {
	atWork := New(DefaultBudget, Load{Cores: 1})
	for name, c := range map[string]struct {
		Pacer
		gap         time.Duration
		least, most float64
	}{
		"thirty a second":          {atWork, 33 * time.Millisecond, 0.99, 1},
		"two a second":             {atWork, 500 * time.Millisecond, 0, 0.02},
		"ten a second, while idle": {New(DefaultBudget, Load{}), 100 * time.Millisecond, 0, 0.05},
		"rare, on a full link":     {New(DefaultBudget, Load{Link: 1}), time.Minute, 1, 1},
		"with the zero Pacer":      {Pacer{}, time.Millisecond, 0, 0},
	} {
		if held := heldOf(t, c.Pacer, c.gap); held < c.least || held > c.most {
			t.Errorf("%s: %.3f are held", name, held)
		}
	}
}
