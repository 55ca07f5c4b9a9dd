package egress

import (
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"time"
)

// cable is a link in simulated time, which some nodes fill as fast as their paces let them.
type cable struct {
	now       time.Time
	perSecond int
	stalls    bool    // for 80 ms in each second
	deaf      float64 // the share of clients that never acknowledge
	leastTrip time.Duration
	jitter    time.Duration // the most by which an acknowledgement is late for no queue
	random    *rand.Rand
	nodes     []*cabled

	queued        []time.Time // when each packet will have left
	emptyAt       time.Time
	carried, lost int
}

const cableQueue = 2000

type packet struct {
	*cable
	trip    time.Duration
	arrives time.Time // zero if never
}

func (p packet) RoundTrip() (time.Duration, uint64, bool) { return p.trip, 0, true }
func (p packet) Acknowledged(uint64) bool                 { return !p.arrives.IsZero() && !p.now.Before(p.arrives) }

func (w *cable) send(longestTrip time.Duration) packet {
	for len(w.queued) > 0 && !w.queued[0].After(w.now) {
		w.queued = w.queued[1:]
	}
	p := packet{cable: w, trip: w.leastTrip + time.Duration(w.random.Int64N(int64(longestTrip-w.leastTrip)))}
	if len(w.queued) >= cableQueue {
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
	w.queued, w.carried = append(w.queued, w.emptyAt), w.carried+1
	if w.random.Float64() >= w.deaf {
		p.arrives = w.emptyAt.Add(p.trip + time.Duration(w.random.Float64()*float64(w.jitter)))
	}
	return p
}

// cabled is a node on a cable.
type cabled struct {
	*Link
	wakes   time.Time
	waiting int // writes
}

func (w *cable) connect(nodes int) {
	w.now, w.random = time.Unix(1000, 0), rand.New(rand.NewPCG(1, 2))
	for range nodes {
		w.nodes = append(w.nodes, &cabled{Link: NewLink(64_000)})
	}
}

// carry gives each node so many more writes, and lets time pass.
func (w *cable) carry(writes int, length, longestTrip time.Duration) {
	for _, n := range w.nodes {
		n.waiting += writes
	}
	for end := w.now.Add(length); w.now.Before(end); w.now = w.now.Add(time.Millisecond) {
		for _, n := range w.nodes {
			for n.waiting >= sendBatch && !w.now.Before(n.wakes) && !n.mustWait(w.now) {
				var samples []flight
				for i := range sendBatch {
					if p := w.send(longestTrip); i%probeOneIn == 0 {
						samples = append(samples, p)
					}
				}
				n.waiting -= sendBatch
				n.wakes = w.now.Add(n.charge(w.now, sendBatch, samples, n.waiting >= burstLength))
			}
		}
	}
}

func (w *cable) flood(length, longestTrip time.Duration) {
	w.connect(3)
	w.carry(math.MaxInt32, length, longestTrip)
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

func TestBurstsLeaveAtTheLinksSpeedAndLoseLittle(t *testing.T) {
	const burst, bursts, tick, steady = 6400, 30, 25 * time.Millisecond, 2 * sendBatch
	for name, c := range map[string]struct {
		nodes               int
		longestTrip, jitter time.Duration
	}{
		"three nodes":                       {3, 2 * time.Millisecond, 0},
		"five nodes":                        {5, 2 * time.Millisecond, 0},
		"three nodes with far clients":      {3, 150 * time.Millisecond, 0},
		"five nodes with far clients":       {5, 80 * time.Millisecond, 0},
		"three nodes with clients on radio": {3, 40 * time.Millisecond, 30 * time.Millisecond},
	} {
		w := cable{perSecond: 100_000, leastTrip: c.longestTrip / 2, jitter: c.jitter}
		w.connect(c.nodes)
		var took time.Duration
		for i := -5; i < bursts; i++ {
			if i == 0 { // the nodes have got to know the link
				w.lost, took = 0, 0
			}
			w.carry(burst, 0, c.longestTrip)
			for range 5 * time.Second / tick {
				w.carry(steady, tick, c.longestTrip)
				if slices.ContainsFunc(w.nodes, func(n *cabled) bool { return n.waiting > 0 }) {
					took += tick
				}
			}
		}
		room := float64(w.perSecond) - float64(c.nodes*steady)/tick.Seconds()
		share := float64(bursts*burst*c.nodes) / room / took.Seconds()
		far := c.longestTrip > 50*time.Millisecond
		if share < 0.9 || w.lost > 0 && !far || w.lost > bursts*burst*c.nodes/50 {
			t.Errorf("%s used the link to %.2f, and lost %d packets", name, share, w.lost)
		}
	}
}

func TestTheRateIsBackSoonAfterABadSpellThoughClientsAreFar(t *testing.T) {
	const trip, good = 150 * time.Millisecond, 40_000
	w := cable{perSecond: 2000, leastTrip: trip - time.Millisecond}
	w.connect(1)
	n := w.nodes[0]
	n.rate = good
	w.carry(math.MaxInt32, 15*time.Second, trip)
	if n.rate > good/4 {
		t.Fatalf("the bad spell left a rate of %.0f", n.rate)
	}
	w.perSecond = 100_000
	if w.carry(0, 3*time.Second, trip); n.rate < good*2/3 {
		t.Errorf("three seconds later the rate is %.0f", n.rate)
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
