package pace

import (
	"math/rand/v2"
	"testing"
	"time"
)

func TestTheDelayGrowsWithTheLoadAndStaysWithinItsBudget(t *testing.T) {
	const budget = 100 * time.Millisecond
	for load, want := range map[Load]time.Duration{
		{}: 0, {Cores: 0.3}: budget, {Cores: 1}: budget, {Link: 0.3}: budget, {Cores: 1, Link: 1}: budget,
	} {
		if got := New(budget, load, 20_000).Delay(); (got - want).Abs() > time.Microsecond {
			t.Errorf("at %+v it is %v", load, got)
		}
	}
	if quick, slow := (Load{Cores: 0.05, Link: 1}).TickGap(0), (Load{Cores: 1}).TickGap(0.1); quick != Beat || slow != longestGap {
		t.Errorf("ticks are from %v to %v apart", quick, slow)
	}
	if gap := (Load{Cores: 1}).TickGap(0.9); gap != Beat {
		t.Errorf("a node that is busy with writes has their users wait %v for a tick", gap)
	}
}

func TestNodesThatShareAMachineArePacedAsIfEachHadAFewCores(t *testing.T) {
	const used = 0.75
	for cores, want := range map[int]float64{1: 0.75, 3: 0.25, 12: 0.25, 96: 0.25} {
		if got := CoresUsed(used/float64(cores), cores); got != want {
			t.Errorf("%v of %d cores count as %v, not %v", used, cores, got, want)
		}
	}
}

func TestACrowdLengthensTheDelayOnlyWhereThatFreesTime(t *testing.T) {
	for _, c := range []struct {
		Load
		patches float64
		want    time.Duration
	}{
		{Load{Cores: 1, Crowd: true}, 20_000, crowdDelay},
		{Load{Cores: 1, Link: 1, Crowd: true, FirstWait: time.Minute}, 20_000, crowdDelay},
		{Load{Cores: 1, Crowd: true, FirstWait: time.Minute}, 100, 0},
		{Load{Cores: 0.05, Crowd: true, FirstWait: time.Second}, 20_000, crowdDelay},
		{Load{Link: 1, Crowd: true}, 20_000, crowdDelay},
		{Load{Cores: 1, Crowd: true}, 100, 0},
		{Load{Crowd: true}, 20_000, 0},
	} {
		if got := New(DefaultBudget, c.Load, c.patches).Delay(); got != c.want {
			t.Errorf("at %+v it is %v", c, got)
		}
	}
}

func TestTheRateFollowsThePatchesWhateverTheTicks(t *testing.T) {
	var r Rate
	var now time.Duration
	var total int64
	for _, c := range []struct {
		gap     time.Duration
		patches int64
	}{{Beat, 100}, {time.Minute, 60}, {100 * time.Millisecond, 50}} {
		var got float64
		for end := now + 6*time.Second; now < end; {
			now, total = now+c.gap, total+c.patches
			got = r.Note(now, total)
		}
		if want := float64(c.patches) / c.gap.Seconds(); got < 0.99*want || got > 1.01*want {
			t.Errorf("%.0f patches a second read as %.1f", want, got)
		}
	}
}

// delayedOf returns the share of a client's changes that is delayed, and checks that none is for too long.
func delayedOf(t *testing.T, p Pacer, meanGap time.Duration) float64 {
	const changes = 10_000
	var r Rhythm
	random, now, delayed := rand.New(rand.NewPCG(1, 2)), time.Hour, 0
	for range changes {
		now += time.Duration(random.ExpFloat64() * float64(meanGap))
		if due := p.Change(now, false, &r); due < now || due > now+p.Delay() || due > now && due%Beat != 0 {
			t.Fatalf("a change of %v is due at %v", now, due)
		} else if due > now {
			delayed++
		}
	}
	return float64(delayed) / changes
}

func TestChangesAreDelayedOnlyWhereThatMergesMany(t *testing.T) {
	atWork := New(DefaultBudget, Load{Cores: 1}, 20_000)
	for name, c := range map[string]struct {
		Pacer
		gap         time.Duration
		least, most float64
	}{
		"thirty a second":                {atWork, 33 * time.Millisecond, 0.99, 1},
		"three a second":                 {atWork, 333 * time.Millisecond, 0.7, 1},
		"three a second, with room":      {New(DefaultBudget, Load{Cores: 0.2}, 20_000), 333 * time.Millisecond, 0, 0.2},
		"one in two seconds":             {atWork, 2 * time.Second, 0, 0.02},
		"a hundred a second, while idle": {New(DefaultBudget, Load{}, 20_000), 10 * time.Millisecond, 0, 0},
		"one client, beside other work":  {New(DefaultBudget, Load{Cores: 1}, float64(time.Second/Beat)), Beat, 0, 0},
		"rare, on a full link":           {New(DefaultBudget, Load{Link: 1}, 0), time.Minute, 1, 1},
		"rare, on a roomy link":          {New(DefaultBudget, Load{Cores: 1, Link: 0.3}, 20_000), time.Minute, 0, 0.001},
		"rare, beside a crowd":           {New(DefaultBudget, Load{Cores: 1, Crowd: true}, 20_000), time.Minute, 1, 1},
		"with the zero Pacer":            {Pacer{}, time.Millisecond, 0, 0},
	} {
		if delayed := delayedOf(t, c.Pacer, c.gap); delayed < c.least || delayed > c.most {
			t.Errorf("%s: %.3f are held", name, delayed)
		}
	}
}

func TestOnlyARareBurstIsDueAtOnceAndNotBesideACrowd(t *testing.T) {
	for _, c := range []struct {
		Load
		gap     time.Duration
		delayed bool
	}{
		{Load{Link: 1}, 5 * time.Second, false}, {Load{Link: 1}, quiet / 4, true}, {Load{Link: 1, Crowd: true}, 5 * time.Second, true},
	} {
		var r Rhythm
		p, now := New(DefaultBudget, c.Load, 20_000), time.Hour
		p.Change(now-c.gap, true, &r)
		p.Change(now-Beat, false, &r)
		if due := p.Change(now, true, &r); due > now != c.delayed {
			t.Errorf("%+v: it is delayed for %v", c, due-now)
		}
	}
}

func TestTheWaitForATickCountsAsPartOfTheDelay(t *testing.T) {
	for covered, want := range map[time.Duration]time.Duration{
		2 * Beat: DefaultBudget, longestGap + 2*Beat: DefaultBudget - 2*Beat, time.Second: 0,
	} {
		p := New(DefaultBudget, Load{Cores: 1, Covered: covered}, 20_000)
		if got := p.Unhurried(time.Hour) - time.Hour; got != want {
			t.Errorf("after a tick that covers %v, news is held for %v; want %v", covered, got, want)
		}
	}
}

func TestChangesThatWaitedBehindALargeCommitAreNotDelayedOnceALaterTickHasCome(t *testing.T) {
	const stalled, next = time.Second, time.Second + 25*time.Millisecond
	p := New(DefaultBudget, Load{Cores: 1, Covered: 300 * time.Millisecond}, 20_000)
	p = p.Following(Pacer{}, stalled, longestGap)
	p = New(DefaultBudget, Load{Cores: 1}, 20_000).Following(p, next, longestGap)
	if p.Unhurried(stalled) != stalled || p.Unhurried(next) != next+DefaultBudget {
		t.Errorf("the two ticks' changes are due at %v and %v", p.Unhurried(stalled), p.Unhurried(next))
	}
}
