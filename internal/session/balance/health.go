package balance

import (
	"fmt"
	"slices"
	"time"
)

const (
	// A node is fresh while it is less than freshWithin behind, and reaches Postgres while that answered within as long.
	freshWithin = time.Second
	// A node is in trouble once it is troubleAfter behind, or has not reached Postgres for that long. By then a stall
	// that all nodes share has made every one of them lose its freshness.
	troubleAfter = 2 * time.Second
	// settledAfter is how long another node must have been well to count as better. Nodes do not all recover from a
	// shared stall at the same moment, and the first to do so must not draw the others' clients.
	settledAfter = 2 * time.Second
	// afterSharedOutage takes its place for a node that reaches Postgres, if it too had lost that when this one did. A Postgres
	// that is back is flooded at first, and it is chance whom it answers in time.
	afterSharedOutage = 15 * time.Second
	// verdictLasts is how long a node stays unfit after it last found a better one.
	verdictLasts = 2 * time.Second
	// A node that is behind only because it is busy first just takes no new clients. If it has not caught up after
	// briefPatience, it hands its clients to a node that has time to spare.
	briefPatience = 2 * time.Second
	// A node that is unfit again within relapseWithin has not really caught up, and is not given briefPatience anew.
	relapseWithin = 5 * time.Second
	// A node that is behind and hears no tailer may only be too busy for that, if it has been busy within busyExcuse.
	busyExcuse = 10 * time.Second
	// repairPatience is how long a node keeps its clients while it has yet to cross a gap that another has crossed. Every node
	// has to, and they do not all end at once. It leaves time to move the clients within the 30 s in which they must converge.
	repairPatience = 20 * time.Second
)

// Health is what a node tells another that asks it directly.
type Health struct {
	Node string `json:"node"`
	// FreshFor and WritableFor are how long it has been serving and fresh, and reaching Postgres, without a break.
	FreshFor    time.Duration `json:"fresh_for_ns"`
	WritableFor time.Duration `json:"writable_for_ns"`
	// Regained says that it has lost Postgres since it first reached it.
	Regained bool `json:"regained,omitempty"`
	// CalmFor is how long it has been fresh without being busy.
	CalmFor time.Duration `json:"calm_for_ns"`
	GapEnd  uint64        `json:"gap_end"` // as in Vitals
}

func (h Health) fresh() bool { return h.FreshFor >= settledAfter }

// Calm reports whether the node has time to spare.
func (h Health) Calm() bool { return h.CalmFor >= settledAfter }

// Vitals is what a node knows of itself at one moment.
type Vitals struct {
	Serving      bool          // it has a copy that has caught up once, and is not draining
	Behind       time.Duration // the age of that copy's latest commit
	Busy         bool          // its own work is late, or its line is long
	Stuck        bool          // it gets no commits, or finishes no tasks
	HearsTailer  bool          // so new commits come as far as its process
	Repairing    bool          // it has met a gap in the log, and has yet to cross it
	Version      uint64        // of its copy
	GapEnd       uint64        // where the last gap ends that it has crossed after a lost slot, or 0
	PostgresLost time.Duration // since Postgres last answered it
	LogLost      bool          // it is cut off from most of the log's servers
	Outdated     string        // why Postgres shows that its being behind is its own fault, if it does
}

// Verdict says whether other nodes would serve clients better than this one. The zero Verdict says that they would not.
type Verdict struct {
	Reason   string // why the node is not ready, and takes no new clients
	HandOver bool   // it must also ask the clients that it has to move
	// Gradual says that it only lacks time. It recovers once some have gone, and each move takes time from another node.
	Gradual bool
}

// Fitness decides whether other nodes would serve a node's clients better. Being behind does not show that, since all
// nodes are when Postgres or the log stalls, and moving clients then only adds to the trouble. So a node in trouble
// asks others how they are, and is unfit once they show that the trouble is its own:
//
//   - It is stale while another is fresh. If it has a gap to cross, it keeps its clients for a bounded time. If it is
//     only slow, it is fit for as long as no other has time to spare: moving clients makes no time.
//   - It does not reach Postgres while at least half of the others do.
//   - It reaches nothing at all.
//
// Its zero value is ready for use.
type Fitness struct {
	mine                      Vitals
	freshSince, writableSince time.Time     // zero while it is not
	regained                  bool          // as in Health
	busyAt                    time.Time     // when it last was; it stays behind for a while after that
	repairLag                 time.Duration // how far behind a repair has left it; zero once it is fresh
	gapEnd                    uint64        // of the last gap that another node has told of
	outrun                    time.Time     // when another node was first found fresh past that gap; zero once this one is
	answers                   []answer      // the latest of each node, if that is no older than verdictLasts

	verdict  Verdict
	judged   time.Time // when the node was last found to be unfit
	troubled time.Time // when it first was, over any breaks of less than relapseWithin
}

type answer struct {
	Health
	at time.Time
}

// Observe takes the node's vitals. It should be called several times in freshWithin.
func (f *Fitness) Observe(mine Vitals, now time.Time) {
	keep := func(since *time.Time, is bool) {
		if !is {
			*since = time.Time{}
		} else if since.IsZero() {
			*since = now
		}
	}
	if f.mine = mine; mine.Busy {
		f.busyAt = now
	}
	keep(&f.freshSince, mine.Serving && mine.Behind < freshWithin)
	f.regained = f.regained || !f.writableSince.IsZero() && mine.PostgresLost >= freshWithin
	keep(&f.writableSince, mine.PostgresLost < freshWithin)
	if recovered := !f.freshSince.IsZero() && !f.writableSince.IsZero(); recovered || now.Sub(f.judged) > verdictLasts {
		f.verdict = Verdict{}
	}
	f.answers = slices.DeleteFunc(f.answers, func(a answer) bool { return now.Sub(a.at) > verdictLasts })
	f.allowForGap(now)
	if mine.Serving && mine.Outdated != "" {
		f.judge(now, true, mine.Outdated)
	}
}

// allowForGap keeps repairLag. Another node may tell of a gap before this one has met it.
func (f *Fitness) allowForGap(now time.Time) {
	for _, a := range f.answers {
		if a.GapEnd > f.gapEnd {
			f.gapEnd, f.outrun = a.GapEnd, time.Time{}
		}
	}
	hasGap := f.mine.Repairing || slices.ContainsFunc(f.answers, func(a answer) bool { return a.GapEnd > f.mine.Version })
	outrun := f.anotherIsFresh()
	if f.mine.Behind < freshWithin {
		f.gapEnd, f.outrun = 0, time.Time{}
	} else if outrun && f.outrun.IsZero() {
		f.outrun = now
	}
	switch {
	case f.mine.Behind < freshWithin || f.mine.LogLost || outrun && now.Sub(f.outrun) >= repairPatience:
		f.repairLag = 0
	case hasGap && !f.verdict.HandOver: // a gap does not make an unfit node fit
		f.repairLag = f.mine.Behind
	default:
		f.repairLag = min(f.repairLag, f.mine.Behind)
	}
}

func (f *Fitness) anotherIsFresh() bool {
	return slices.ContainsFunc(f.answers, func(a answer) bool { return a.fresh() })
}

func (f *Fitness) anotherIsCalm() bool {
	return slices.ContainsFunc(f.answers, func(a answer) bool { return a.Calm() })
}

// most reports whether a test holds for at least half of the nodes that have answered lately.
func (f *Fitness) most(test func(Health) bool) bool {
	found := 0
	for _, a := range f.answers {
		if test(a.Health) {
			found++
		}
	}
	return 2*found >= len(f.answers)
}

// spared reports whether another node has reached Postgres since its start, since well before this one lost it, or for long.
func (f *Fitness) spared(other Health) bool {
	if !other.Regained {
		return other.WritableFor >= settledAfter
	}
	return other.WritableFor >= min(f.mine.PostgresLost+settledAfter, afterSharedOutage)
}

// Hear takes another node's answer, and judges nothing yet. All the answers of a round should come before any Compare.
func (f *Fitness) Hear(other Health, now time.Time) {
	f.answers = slices.DeleteFunc(f.answers, func(a answer) bool { return a.Node == other.Node })
	f.answers = append(f.answers, answer{other, now})
	f.allowForGap(now)
}

// Busy reports whether the node has been short of time lately.
func (f *Fitness) Busy(now time.Time) bool { return now.Sub(f.busyAt) < settledAfter }

// Health returns what to tell a node that asks.
func (f *Fitness) Health(node string, now time.Time) Health {
	since := func(t time.Time) time.Duration {
		if t.IsZero() {
			return 0
		}
		return now.Sub(t)
	}
	fresh := since(f.freshSince)
	return Health{
		Node: node, FreshFor: fresh, WritableFor: since(f.writableSince), CalmFor: min(fresh, now.Sub(f.busyAt)), GapEnd: f.mine.GapEnd,
		Regained: f.regained,
	}
}

func (v Vitals) stale() bool      { return v.Behind > troubleAfter }
func (v Vitals) unwritable() bool { return v.PostgresLost > troubleAfter }

// lags leaves out what a gap accounts for.
func (f *Fitness) lags() bool { return f.mine.Behind-f.repairLag > troubleAfter }

// Deaf reports whether the node is behind, and hears no tailer. One fresh node then shows that the fault is its own.
func (f *Fitness) Deaf() bool { return f.mine.stale() && !f.mine.HearsTailer }

// InTrouble reports whether the node should ask others for their Health.
func (f *Fitness) InTrouble() bool { return f.mine.Serving && (f.mine.stale() || f.mine.unwritable()) }

// Compare takes another node's answer, and reports whether that node is better off. Being stale is worse than not
// reaching Postgres, since a stale node settles no write either.
func (f *Fitness) Compare(other Health, now time.Time) (better bool) {
	f.Hear(other, now)
	switch behind := f.mine.Behind.Round(100 * time.Millisecond); {
	case !other.fresh():
		return false
	case f.lags() && (f.isBroken() || !f.mine.HearsTailer && now.Sub(f.busyAt) > busyExcuse):
		f.judge(now, true, fmt.Sprintf("it is %v behind, while another node is fresh", behind))
	case f.mine.unwritable() && f.spared(other) && f.most(f.spared): // an overloaded Postgres still answers a few in time
		f.judge(now, true, "it cannot reach Postgres, while another node can")
	case f.lags() && other.Calm():
		f.judge(now, false, fmt.Sprintf("it is so busy that it is %v behind, while another node has time", behind))
		if now.Sub(f.troubled) >= briefPatience {
			f.verdict.HandOver, f.verdict.Gradual = true, true
		}
	default:
		return false
	}
	return true
}

// isBroken is false for a node that makes no tick while most others are stale too, as behind a gap or a huge commit.
func (f *Fitness) isBroken() bool {
	return f.mine.Stuck && (!f.mine.HearsTailer || f.most(Health.fresh))
}

func (f *Fitness) judge(now time.Time, handOver bool, reason string) {
	if now.Sub(f.judged) >= relapseWithin {
		f.troubled = now
	}
	f.verdict, f.judged = Verdict{Reason: reason, HandOver: handOver}, now
}

// NobodyAnswered reports that none of the nodes that were asked has answered, or that none is known. A node that reaches neither them, nor the
// log, nor Postgres takes itself to be the one that is cut off.
func (f *Fitness) NobodyAnswered(now time.Time) {
	if f.mine.stale() && f.mine.unwritable() && f.mine.LogLost {
		f.judge(now, true, "it reaches neither the log, nor Postgres, nor any other node")
	}
}

// Verdict returns what the node should do about its clients now. A gap lets it keep them, but not take more.
func (f *Fitness) Verdict() Verdict {
	if f.verdict.Reason == "" && f.mine.Serving && f.mine.stale() && f.repairLag > 0 && f.anotherIsFresh() {
		return Verdict{Reason: fmt.Sprintf("it is %v behind after a lost slot, while another node is fresh", f.mine.Behind.Round(time.Second))}
	}
	if f.verdict.Gradual && !f.anotherIsCalm() {
		return Verdict{Reason: f.verdict.Reason}
	}
	return f.verdict
}
