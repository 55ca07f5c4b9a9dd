package egress

import (
	"math/rand/v2"
	"testing"
	"time"
)

// cable is a link in simulated time, which three nodes fill as fast as their paces let them.
type cable struct {
	now       time.Time
	perSecond int
	stalls    bool    // for 80 ms in each second
	deaf      float64 // the share of clients that never acknowledge
	random    *rand.Rand

	emptyAt       time.Time
	carried, lost int
}

const cableQueue = 2000

type packet struct {
	*cable
	trip    time.Duration
	arrives time.Time // zero if never
}

func (p packet) RoundTrip() (time.Duration, bool) { return p.trip, true }
func (p packet) Acknowledged() bool               { return !p.arrives.IsZero() && !p.now.Before(p.arrives) }

func (w *cable) send(queued *[]time.Time, longestTrip time.Duration) packet {
	for len(*queued) > 0 && !(*queued)[0].After(w.now) {
		*queued = (*queued)[1:]
	}
	p := packet{cable: w, trip: time.Duration(w.random.Int64N(int64(longestTrip)))}
	if len(*queued) >= cableQueue {
		w.lost++
		return p
	}
	if w.emptyAt.Before(w.now) {
		w.emptyAt = w.now
	}
	w.emptyAt = w.emptyAt.Add(time.Second / time.Duration(w.perSecond))
	if stallEnds := w.emptyAt.Truncate(time.Second).Add(80 * time.Millisecond); w.stalls && w.emptyAt.Before(stallEnds) {
		w.emptyAt = stallEnds
	}
	*queued, w.carried = append(*queued, w.emptyAt), w.carried+1
	if w.random.Float64() >= w.deaf {
		p.arrives = w.emptyAt.Add(p.trip)
	}
	return p
}

func (w *cable) flood(length, longestTrip time.Duration) {
	w.now, w.random = time.Unix(1000, 0), rand.New(rand.NewPCG(1, 2))
	paces, wakes := []*Link{NewLink(64_000), NewLink(64_000), NewLink(64_000)}, make([]time.Time, 3)
	var queued []time.Time
	for end := w.now.Add(length); w.now.Before(end); w.now = w.now.Add(time.Millisecond) {
		for i, p := range paces {
			for !w.now.Before(wakes[i]) && !p.mustWait(w.now) {
				var last packet
				for range sendBatch {
					last = w.send(&queued, longestTrip)
				}
				wakes[i] = w.now.Add(p.charge(w.now, sendBatch, last, true))
			}
		}
	}
}

func TestNodesFillALinkThatTheyShareAndLoseNothing(t *testing.T) {
	for name, c := range map[string]struct {
		cable
		longestTrip time.Duration
	}{
		"slower than the first rate": {cable{perSecond: 30_000}, 2 * time.Millisecond},
		"faster":                     {cable{perSecond: 100_000}, 2 * time.Millisecond},
		"that stalls":                {cable{perSecond: 60_000, stalls: true}, 2 * time.Millisecond},
		"with distant clients":       {cable{perSecond: 50_000}, 40 * time.Millisecond},
		"with clients that are deaf": {cable{perSecond: 100_000, deaf: 0.2}, 2 * time.Millisecond},
	} {
		const seconds = 5
		c.flood(seconds*time.Second, c.longestTrip)
		if share := float64(c.carried) / float64(seconds*c.perSecond); share < 0.8 || c.lost > 0 {
			t.Errorf("a link %s was used to %.2f, and lost %d packets", name, share, c.lost)
		}
	}
}

func TestClientsThatAllFallSilentDoNotStopANode(t *testing.T) {
	w := cable{perSecond: 100_000, deaf: 1}
	w.flood(5*time.Second, time.Millisecond)
	if w.carried < 3*sendBatch*int(4*time.Second/trickleEvery) {
		t.Errorf("only %d writes left", w.carried)
	}
}

func TestTheRateDoesNotRiseWithoutProbes(t *testing.T) {
	p, now := NewLink(64_000), time.Now()
	for range 10_000 {
		now = now.Add(max(p.charge(now, sendBatch, nil, true), 0))
	}
	if rate, _ := p.state(); rate != firstRate {
		t.Errorf("it is %.0f", rate)
	}
}

func TestCrowdingFollowsTheUseOfTheLink(t *testing.T) {
	p, now := NewLink(firstRate), time.Now()
	for _, used := range []float64{0.8, 0} {
		var got float64
		for range 60 {
			now = now.Add(time.Second)
			p.charge(now, int(used*firstRate), nil, false)
			got = p.Crowding(now)
		}
		if got < used-0.01 || got > used+0.01 {
			t.Errorf("%v of the link reads as %v", used, got)
		}
	}
}

func TestArrivalsAreNotBoundToARateThatHasSunk(t *testing.T) {
	p := NewLink(firstRate)
	p.rate = leastRate
	if frames, used := p.Spare(); frames < firstRate || used > 0 {
		t.Errorf("arrivals on an idle link have %v frames a second, less a share of %v", frames, used)
	}
}
