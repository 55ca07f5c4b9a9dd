package balance

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"
)

// course is a node's vitals at each moment of a minute, whose trouble starts at second 10.
type course func(elapsed time.Duration) Vitals

const troubleStarts = 10 * time.Second

func lostUntil(end, elapsed time.Duration) time.Duration {
	if elapsed < troubleStarts || elapsed > end {
		return 0
	}
	return elapsed - troubleStarts
}

func well(time.Duration) Vitals { return Vitals{Serving: true} }

// crowded is a node that is fresh, but has a crowd of clients arriving, as each survivor of a machine's death has.
func crowded(time.Duration) Vitals { return Vitals{Serving: true, Busy: true} }

func staleUntil(end time.Duration) course {
	return func(t time.Duration) Vitals { return Vitals{Serving: true, Behind: lostUntil(end, t)} }
}

func unwritableUntil(end time.Duration) course {
	return func(t time.Duration) Vitals { return Vitals{Serving: true, PostgresLost: lostUntil(end, t)} }
}

// unfitSpan returns the first and the last moment at which a node is unfit, or zeros. Its peer is silent if nil.
func unfitSpan(mine, peers course) (first, last time.Duration) {
	return spanOf(func(v Verdict) bool { return v.Reason != "" }, mine, peers)
}

// handOverSpan is like unfitSpan, for the moments at which the node asks its clients to move.
func handOverSpan(mine, peers course) (first, last time.Duration) {
	return spanOf(func(v Verdict) bool { return v.HandOver }, mine, peers)
}

func spanOf(holds func(Verdict) bool, mine, peers course) (first, last time.Duration) {
	var node, peer Fitness
	for elapsed := time.Duration(0); elapsed < time.Minute; elapsed += 100 * time.Millisecond {
		now := time.Unix(1000, 0).Add(elapsed)
		node.Observe(mine(elapsed), now)
		if peers != nil {
			peer.Observe(peers(elapsed), now)
		}
		if node.InTrouble() && peers == nil {
			node.NobodyAnswered(now)
		} else if node.InTrouble() {
			node.Compare(peer.Health("peer", now), now)
		}
		if holds(node.Verdict()) {
			if last = elapsed; first == 0 {
				first = elapsed
			}
		}
	}
	return first, last
}

func TestANodeIsUnfitWhileOnlyItIsInTrouble(t *testing.T) {
	const end = 30 * time.Second
	isolated := func(t time.Duration) Vitals {
		return Vitals{Serving: true, Behind: lostUntil(end, t), PostgresLost: lostUntil(end, t), LogLost: true}
	}
	for name, c := range map[string][2]course{
		"behind": {staleUntil(end), well}, "without Postgres": {unwritableUntil(end), well},
		"behind, beside one without Postgres": {staleUntil(end), unwritableUntil(end)},
		"cut off from everything":             {isolated, nil},
	} {
		if first, last := handOverSpan(c[0], c[1]); first != 12100*time.Millisecond || last != end {
			t.Errorf("%s from %v to %v, it was unfit from %v to %v", name, troubleStarts, end, first, last)
		}
	}
}

func TestABusyNodeTakesNoClientsButKeepsItsOwnWhileItCatchesUp(t *testing.T) {
	const unfitAt = 12100 * time.Millisecond
	busy := func(stuckAt, end time.Duration) course {
		return func(t time.Duration) Vitals {
			return Vitals{Serving: true, Behind: lostUntil(end, t), Busy: t < unfitAt, Stuck: t >= stuckAt, HearsTailer: true}
		}
	}
	withoutPostgres := func(t time.Duration) Vitals {
		return Vitals{Serving: true, Behind: lostUntil(time.Hour, t), PostgresLost: lostUntil(time.Hour, t), Busy: true}
	}
	deaf := func(t time.Duration) Vitals {
		return Vitals{Serving: true, Behind: lostUntil(time.Hour, t), Busy: t < unfitAt}
	}
	const never = time.Hour
	for name, c := range map[string]struct {
		mine, peers         course
		unfitAt, handOverAt time.Duration
	}{
		"catches up":                 {busy(never, 14*time.Second), well, unfitAt, 0},
		"never catches up":           {busy(never, never), well, unfitAt, unfitAt + briefPatience},
		"has only busy peers":        {busy(never, never), crowded, 0, 0},
		"gets stuck":                 {busy(15*time.Second, never), crowded, 15 * time.Second, 15 * time.Second},
		"hears no tailer":            {deaf, crowded, unfitAt + busyExcuse, unfitAt + busyExcuse},
		"also cannot reach Postgres": {withoutPostgres, crowded, unfitAt, unfitAt},
	} {
		unfit, _ := unfitSpan(c.mine, c.peers)
		if handOver, _ := handOverSpan(c.mine, c.peers); unfit != c.unfitAt || handOver != c.handOverAt {
			t.Errorf("a busy node that %s was unfit from %v, and handed its clients over from %v", name, unfit, handOver)
		}
	}
}

// Each peer is well, busy or behind in spells of random lengths, while the node stays behind.
func TestABusyNodeHandsOverWheneverAnotherHasTimeAndOnlyThen(t *testing.T) {
	const tick, askGap = 100 * time.Millisecond, 500 * time.Millisecond
	for seed := range uint64(200) {
		random := rand.New(rand.NewPCG(seed, 0))
		var node Fitness
		peers := make([]Fitness, 1+random.IntN(4))
		spells, vitals := make([]time.Duration, len(peers)), make([]Vitals, len(peers))
		var calmAt, noneAt time.Duration
		for at := time.Duration(0); at < 2*time.Minute; at += tick {
			now, anyCalm := start.Add(at), false
			node.Observe(Vitals{Serving: true, Behind: time.Minute, Busy: random.IntN(2) == 0, HearsTailer: true}, now)
			for i := range peers {
				if at >= spells[i] {
					spells[i] = at + time.Duration(random.IntN(100))*tick
					vitals[i] = [...]Vitals{well(0), crowded(0), staleUntil(time.Hour)(time.Minute)}[random.IntN(3)]
				}
				peers[i].Observe(vitals[i], now)
				answer := peers[i].Health(fmt.Sprint(i), now)
				if anyCalm = anyCalm || answer.Calm(); at%askGap == 0 {
					node.Compare(answer, now)
				}
			}
			if anyCalm {
				calmAt = at
			} else {
				noneAt = at
			}
			if hands := node.Verdict().HandOver; hands && at-calmAt > askGap || !hands && at-noneAt > briefPatience+askGap {
				t.Fatalf("seed %d: at %v it hands over: %v; a peer had time at %v, and none at %v",
					seed, at, hands, calmAt, noneAt)
			}
		}
	}
}

func TestAStallThatAllShareMakesNoNodeUnfitHoweverItEnds(t *testing.T) {
	for end := 11 * time.Second; end < 40*time.Second; end += 300 * time.Millisecond {
		sooner := max(end-1900*time.Millisecond, troubleStarts+freshWithin)
		repeated := func(t time.Duration) Vitals { return Vitals{Serving: true, Behind: t % (end - troubleStarts)} }
		for name, c := range map[string][2]course{
			"of the log":                      {staleUntil(end), staleUntil(end)},
			"of Postgres":                     {unwritableUntil(end), unwritableUntil(end)},
			"that a peer leaves sooner":       {staleUntil(end), staleUntil(sooner)},
			"of Postgres, likewise":           {unwritableUntil(end), unwritableUntil(sooner)},
			"that repeats":                    {repeated, repeated},
			"with the peer's port shut":       {staleUntil(end), nil},
			"beside a node that is no better": {unwritableUntil(end), staleUntil(end)},
		} {
			if first, _ := unfitSpan(c[0], c[1]); first != 0 {
				t.Fatalf("a stall %s, until %v, made the node unfit at %v", name, end, first)
			}
		}
	}
}

func TestAnUnfitNodeServesAgainWhenItIsTheBestThatIsLeft(t *testing.T) {
	leaves := func(t time.Duration) Vitals { return Vitals{Serving: t <= 20*time.Second} }
	if _, last := unfitSpan(staleUntil(time.Hour), leaves); last != 20*time.Second+verdictLasts {
		t.Errorf("it was unfit until %v", last)
	}
}

func TestTheDirectoryAgesOnlyWhileTheLogDelivers(t *testing.T) {
	var d Directory
	start := time.Unix(1000, 0)
	d.Hear(Load{Node: "silent"}, false, start)
	d.Hear(Load{Node: "drained"}, false, start)
	d.Hear(Load{Node: "drained", Leaving: true}, false, start)
	if present := d.Present(time.Second); len(present) != 1 || present[0].Node != "silent" {
		t.Errorf("present are %v", present)
	}
	d.Hear(Load{Node: "me"}, true, start.Add(time.Minute))
	if len(d.Present(time.Second)) != 0 || len(d.Missing(time.Second)) != 1 {
		t.Errorf("a minute later, present are %v, and missing %v", d.Present(time.Second), d.Missing(time.Second))
	}
	if d.Hear(Load{Node: "me"}, true, start.Add(time.Hour)); d.Len() != 0 {
		t.Error("it is remembered for ever")
	}
}

func TestABusyNodeHandsItsClientsOverWithinFiveSeconds(t *testing.T) {
	busy := func(t time.Duration) Vitals {
		behind := lostUntil(time.Hour, t)
		return Vitals{Serving: true, Behind: behind, Busy: behind <= 2*time.Second}
	}
	unfit, _ := unfitSpan(busy, well)
	if handOver, _ := handOverSpan(busy, well); handOver == 0 || handOver-unfit > 5*time.Second {
		t.Errorf("a busy node kept its clients for %v after it was unfit", handOver-unfit)
	}
}

func TestABusyPeerDoesNotStopAHandOverToACalmOne(t *testing.T) {
	var node Fitness
	for elapsed := time.Duration(0); elapsed < busyExcuse; elapsed += time.Second / 2 {
		now := time.Unix(1000, 0).Add(elapsed)
		node.Observe(Vitals{Serving: true, Behind: time.Minute, Busy: true}, now)
		node.Compare(Health{Node: "calm", FreshFor: time.Hour, CalmFor: time.Hour}, now)
		node.Compare(Health{Node: "busy", FreshFor: time.Hour}, now)
		if handsOver := node.Verdict().HandOver; handsOver != (elapsed >= briefPatience) {
			t.Errorf("after %v, handing over is %v", elapsed, handsOver)
		}
	}
}

// The 5 s of the promise include the 2 s in which the gateway asks the clients, and a node hears its peers only now and then.
func TestABusyNodeLeavesTimeToAskItsClientsThoughItBrieflyCatchesUp(t *testing.T) {
	const tick, answerGap, asking = 100 * time.Millisecond, 600 * time.Millisecond, 2 * time.Second
	// handOverAt returns when a node that is behind from the start, except for a while, begins to hand its clients over.
	handOverAt := func(from, to, behindMeanwhile time.Duration) (elapsed time.Duration) {
		var node Fitness
		for ; elapsed < time.Minute && !node.Verdict().HandOver; elapsed += tick {
			now, behind := time.Unix(1000, 0).Add(elapsed), 3*time.Second
			if elapsed >= from && elapsed < to {
				behind = behindMeanwhile
			}
			if node.Observe(Vitals{Serving: true, Behind: behind, Busy: true}, now); elapsed%answerGap == 0 {
				node.Compare(Health{FreshFor: time.Hour, CalmFor: time.Hour}, now)
			}
		}
		return elapsed
	}
	for _, behind := range []time.Duration{0, 1500 * time.Millisecond, 3 * time.Second} {
		if at := handOverAt(tick, 2200*time.Millisecond, behind); at+asking > 5*time.Second {
			t.Errorf("a node that was %v behind for a while had asked its last client after %v", behind, at+asking)
		}
	}
	if at := handOverAt(tick, 30*time.Second, 0); at < 30*time.Second+briefPatience {
		t.Errorf("a node that had been well for long began to hand over at %v", at)
	}
}

// After a failover or a bulk job, the nodes of full machines catch up one after another.
func TestABusyNodeKeepsItsClientsWhileNoOtherHasTime(t *testing.T) {
	busy, calm := Health{FreshFor: time.Hour}, Health{FreshFor: time.Hour, CalmFor: time.Hour}
	kept, gradually, atOnce := Verdict{}, Verdict{HandOver: true, Gradual: true}, Verdict{HandOver: true}
	for name, c := range map[string]struct {
		stuck, deaf bool
		others      [3]Health
		want        Verdict
	}{
		"one has caught up":       {others: [3]Health{2: busy}, want: kept},
		"and it makes no tick":    {stuck: true, others: [3]Health{2: busy}, want: kept},
		"since it is cut off":     {stuck: true, deaf: true, others: [3]Health{2: busy}, want: atOnce},
		"one has time to spare":   {others: [3]Health{2: calm}, want: gradually},
		"most have caught up":     {others: [3]Health{1: busy, busy}, want: kept},
		"while it makes no ticks": {stuck: true, others: [3]Health{1: busy, busy}, want: atOnce},
	} {
		var f Fitness
		for second := range int64(60) {
			now := time.Unix(1000+second, 0)
			f.Observe(Vitals{Serving: true, Behind: time.Minute, Busy: true, Stuck: c.stuck, HearsTailer: !c.deaf}, now)
			for i, other := range c.others {
				other.Node = fmt.Sprint(i)
				f.Compare(other, now)
			}
		}
		if got := f.Verdict(); (got.Reason != "") != c.want.HandOver ||
			got.HandOver != c.want.HandOver || got.Gradual != c.want.Gradual {
			t.Errorf("%s: the verdict is %+v", name, got)
		}
	}
}

// An overloaded Postgres answers a few nodes in time, and those cannot take the clients of all the others.
func TestANodeKeepsItsClientsWhilePostgresIsSlowForMostNodes(t *testing.T) {
	var f Fitness
	now := time.Now()
	f.Observe(Vitals{Serving: true, PostgresLost: 3 * time.Second}, now)
	for i := range 13 {
		f.Compare(Health{Node: fmt.Sprint(i), FreshFor: time.Minute}, now)
	}
	for range 20 {
		f.Compare(Health{Node: "lucky", FreshFor: time.Minute, WritableFor: time.Minute}, now)
	}
	if f.Verdict() != (Verdict{}) {
		t.Error("fourteen nodes would hand their clients to one")
	}
}

func TestANodeThatIsLastToReachPostgresAgainKeepsItsClientsForAWhile(t *testing.T) {
	const back = 20 * time.Second
	if first, _ := unfitSpan(unwritableUntil(back+afterSharedOutage-time.Second), unwritableUntil(back)); first != 0 {
		t.Errorf("it was unfit at %v", first)
	}
	first, _ := handOverSpan(unwritableUntil(time.Hour), unwritableUntil(back))
	if first.Truncate(time.Second) != back+afterSharedOutage {
		t.Errorf("one that never reaches it handed its clients over at %v", first)
	}
}

func TestANodeOfANewClusterDoesNotTakeItsPeersStartForASharedOutage(t *testing.T) {
	var node, peer Fitness
	start := time.Unix(1000, 0)
	now := start.Add(freshWithin + settledAfter + time.Second)
	peer.Observe(Vitals{Serving: true}, start)
	peer.Observe(Vitals{Serving: true}, now)
	node.Observe(Vitals{Serving: true, PostgresLost: now.Sub(start)}, now)
	if node.Compare(peer.Health("peer", now), now); !node.Verdict().HandOver {
		t.Errorf("cut off since its start, its verdict is %+v", node.Verdict())
	}
}
