package measure

import (
	"math/rand/v2"
	"os"
	"slices"
	"testing"
	"time"
)

func TestQuantilesErrOnlyUpward(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	var halves [2]Histogram
	var waits []float64
	for i := range 10_000 {
		waits = append(waits, 1+random.ExpFloat64()*100)
		halves[i%2].Add(waits[i], 1)
	}
	slices.Sort(waits)
	halves[0].Merge(&halves[1])
	for share, rank := range map[float64]int{0.5: 5000, 0.99: 9900, 1: 10_000} {
		if got, exact := halves[0].Quantile(share), waits[rank-1]; got < exact || got > exact*1.022 {
			t.Errorf("quantile %v is %v, and exactly %v", share, got, exact)
		}
	}
}

func TestClockTrustsTheShortestRoundTrip(t *testing.T) {
	c, start := NewClock(), time.Now()
	at := func(ms int) time.Time { return start.Add(time.Duration(ms) * time.Millisecond) }
	c.Adjust(at(0), at(100), 5_095_000, 0) // the question was held up
	c.Adjust(at(200), at(202), 5_201_000, time.Millisecond)
	c.Adjust(at(300), at(400), 5_305_000, 0) // the answer was
	if got := c.At(at(1000)); got < 5_999_998 || got > 6_000_002 || c.Doubt() != 2*time.Millisecond {
		t.Errorf("the clock shows %d, give or take %v", got, c.Doubt())
	}
}

func TestMeterCountsOnlyWhatIsSpentBetweenReadings(t *testing.T) {
	var meter Meter
	self := []Process{{Node, "self", os.Getpid()}, {Node, "down", 0}}
	burn := func() {
		for start := readStat(os.Getpid()).cpu; readStat(os.Getpid()).cpu < start+200*time.Millisecond; {
		}
	}
	burn()
	first := meter.Read(0, self)
	burn()
	second := meter.Read(0, self)
	if len(second) != 1 || first[0].CPUSeconds != 0 || second[0].CPUSeconds < 0.2 || second[0].CPUSeconds >= 0.4 ||
		second[0].AnonBytes < 1<<20 {
		t.Errorf("read %+v and %+v", first, second)
	}
}

func TestOnlyTheLongestDoubtsAreHeldBackAndNoneIsLost(t *testing.T) {
	tally, all := NewTally(), func(Second) bool { return true }
	for ms := range Time(maxDoubts + 50) {
		tally.Doubt(Doubt{From: 1, Until: 1 + ms*1000})
	}
	tally = tally.Snapshot()
	if h := tally.Sum(all, Commit); h.Count != 50 || h.Max != 49 {
		t.Errorf("%d samples of up to %v ms are counted at once", h.Count, h.Max)
	}
	tally.Settle([]int64{100_001})
	if h := tally.Sum(all, Commit); h.Count != maxDoubts+50 || h.Max != maxDoubts+48 {
		t.Errorf("%d samples of up to %v ms are counted in the end", h.Count, h.Max)
	}
	if strict := tally.Sum(all, StrictCommit).Max; strict != maxDoubts+49 {
		t.Errorf("counted strictly, the longest is %v ms", strict)
	}
}

func TestFurtherDoubtsOfHotCommitsAreKeptForTheRuleAloneAndNoneIsLost(t *testing.T) {
	tally, all := NewTally(), func(Second) bool { return true }
	const doubts = maxDoubts + maxRuleDoubts + 50
	for ms := range Time(doubts) {
		tally.Doubt(Doubt{From: 1, Until: 1 + (doubts-ms)*1000, Hot: true})
	}
	if h := tally.Sum(all, HotCommit); h.Count != 50 || h.Max != 50 {
		t.Errorf("%d samples of up to %v ms are counted at once", h.Count, h.Max)
	}
	if tally.Doubts[maxDoubts-1].RuleOnly || !tally.Doubts[maxDoubts].RuleOnly {
		t.Error("it is not the longest that keep their queries")
	}
	tally.Settle(nil)
	if h := tally.Sum(all, HotCommit); h.Count != doubts || tally.Hot[0].LastMS != doubts {
		t.Errorf("%d samples of up to %v ms are counted in the end", h.Count, tally.Hot[0].LastMS)
	}
}

func TestFurtherDoubtsThatWouldBeStallsAreKeptForTheRuleAlone(t *testing.T) {
	tally := NewTally()
	for seat := range int32(2 * maxDoubts) {
		tally.Doubt(Doubt{Seat: seat, From: 1, Until: 20e6})
	}
	tally.Settle(slices.Repeat([]int64{19.9e6}, len(tally.Doubts)))
	if h := tally.Sum(func(Second) bool { return true }, Commit); h.Count != 2*maxDoubts || h.Max != 100 || len(tally.Stalls) > 0 {
		t.Errorf("%d samples of up to %v ms, and %d stalls", h.Count, h.Max, len(tally.Stalls))
	}
}

func TestAStepMovesNeitherTheClockNorACommit(t *testing.T) {
	s := Steady{Clock: NewClock()}
	start := s.Clock.origin
	at := func(ms Time) time.Time { return start.Add(time.Duration(ms) * time.Millisecond) }
	const hour = 3_600_000
	for _, c := range []struct {
		now, committed, ahead, stampedAhead Time // in ms
		steps                               bool
	}{
		{1000, 990, 0, 0, false}, {1500, 1400, 20_000, 20_000, true}, {1510, 1390, 20_000, 0, false},
		{9000, 2000, 20_000, 20_000, false}, {30_000, 29_000, 20_000, 20_000, false},
		{30_100, 30_090, 0, 0, true}, {30_110, 30_080, 0, 20_000, false}, {31_000, 31_000, 0, 0, false},
		{32_000, 28_000, 0, 0, false}, // stamped long before it was written
		{33_000, 33_000, -20_000, -20_000, true},
	} {
		stamp, step := (hour+c.committed+c.stampedAhead)*1000, time.Duration(0)
		got, fits := s.Convert(stamp, at(c.now))
		if !fits {
			step = s.Adjust(at(c.now), at(c.now), (hour+c.now+c.ahead)*1000)
			got, _ = s.Convert(stamp, at(c.now))
		}
		if got != (hour+c.committed)*1000 || s.Clock.At(at(c.now)) != (hour+c.now)*1000 || (step != 0) != c.steps {
			t.Errorf("%+v: committed at %d, the clock at %d, a step of %v", c, got, s.Clock.At(at(c.now)), step)
		}
	}
}

func TestTheRunningFigureHasTheLongWaitsThatHaveJustEnded(t *testing.T) {
	tally := NewTally()
	tally.Waited(Commit, 1e6, 30e6)
	tally.Waited(Commit, 30.1e6, 30.2e6)
	tally.Waited(Open, 0, 30e6)
	if h := tally.TakeRecent(); h.Count != 2 || h.Max != 29_000 {
		t.Errorf("%d deliveries, of which the longest took %v ms", h.Count, h.Max)
	}
	if h := tally.TakeRecent(); h.Count != 0 {
		t.Errorf("%d were counted twice", h.Count)
	}
}
