package balance

import (
	"fmt"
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
	// verdictLasts is how long a node stays unfit after it last found a better one.
	verdictLasts = 2 * time.Second
	// A node that is behind only because it is busy first just takes no new clients. If it has not caught up after
	// briefPatience, it hands its clients to a node that has time to spare.
	briefPatience = 2 * time.Second
	// A node that is unfit again within relapseWithin has not really caught up, and is not given briefPatience anew.
	relapseWithin = 5 * time.Second
	// busyPatience is how long it keeps them if the fresh nodes are busy too, as they are after the death of a machine.
	// Each client that it sent away would only join their lines. One that has not caught up by then has more clients than
	// it can serve.
	busyPatience = 10 * time.Second
)

// Health is what a node tells another that asks it directly.
type Health struct {
	Node string `json:"node"`
	// FreshFor and WritableFor are how long it has been serving and fresh, and reaching Postgres, without a break.
	FreshFor    time.Duration `json:"fresh_for_ns"`
	WritableFor time.Duration `json:"writable_for_ns"`
	// CalmFor is how long it has been fresh without being busy.
	CalmFor time.Duration `json:"calm_for_ns"`
}

// Vitals is what a node knows of itself at one moment.
type Vitals struct {
	Serving      bool          // it has a copy that has caught up once, and is not draining
	Behind       time.Duration // the age of that copy's latest commit
	Busy         bool          // it is short of processor time, or a crowd of clients is arriving
	Stuck        bool          // it gets no commits, or finishes no tasks
	Repairing    bool          // it is taking its copy over a gap in the log
	PostgresLost time.Duration // since Postgres last answered it
	LogLost      bool          // it has no connection to any of the log's servers
	Outdated     string        // why Postgres shows that its being behind is its own fault, if it does
}

// Verdict says whether other nodes would serve clients better than this one. The zero Verdict says that they would not.
type Verdict struct {
	Reason   string // why the node is not ready, and takes no new clients
	HandOver bool   // it must also ask the clients that it has to move
}

// Fitness decides whether other nodes would serve a node's clients better. Being behind does not show that, since all
// nodes are when Postgres or the log stalls, and moving clients then only adds to the trouble. So a node in trouble
// asks others how they are. Its zero value is ready for use.
type Fitness struct {
	mine                      Vitals
	freshSince, writableSince time.Time     // zero while it is not
	busyAt                    time.Time     // when it last was; it stays behind for a while after that
	calmPeerAt                time.Time     // when another node was last found to have time to spare
	repairLag                 time.Duration // how far behind a repair has left it; zero once it is fresh

	verdict       Verdict
	first, judged time.Time // when the node was first and last found to be unfit, without a break
	troubled      time.Time // like first, but over any breaks of less than relapseWithin
}

// Observe takes the node's vitals. It should be called several times in freshWithin.
func (f *Fitness) Observe(mine Vitals, now time.Time) {
	keep := func(since *time.Time, holds bool) {
		if !holds {
			*since = time.Time{}
		} else if since.IsZero() {
			*since = now
		}
	}
	if f.mine = mine; mine.Busy {
		f.busyAt = now
	}
	keep(&f.freshSince, mine.Serving && mine.Behind < freshWithin)
	keep(&f.writableSince, mine.PostgresLost < freshWithin)
	if recovered := !f.freshSince.IsZero() && !f.writableSince.IsZero(); recovered || now.Sub(f.judged) > verdictLasts {
		f.verdict = Verdict{}
	}
	switch {
	case mine.Behind < freshWithin || mine.LogLost:
		f.repairLag = 0
	case mine.Repairing && !f.verdict.HandOver: // one more try of a repair that keeps failing does not make it fit
		f.repairLag = mine.Behind
	default:
		f.repairLag = min(f.repairLag, mine.Behind)
	}
	if mine.Serving && mine.Outdated != "" {
		f.judge(now, true, mine.Outdated)
	}
}

// Health returns what to tell a node that asks.
func (f *Fitness) Health(node string, now time.Time) Health {
	since := func(t time.Time) time.Duration {
		if t.IsZero() {
			return 0
		}
		return now.Sub(t)
	}
	fresh := since(f.freshSince)
	return Health{Node: node, FreshFor: fresh, WritableFor: since(f.writableSince), CalmFor: min(fresh, now.Sub(f.busyAt))}
}

func (v Vitals) stale() bool      { return v.Behind > troubleAfter }
func (v Vitals) unwritable() bool { return v.PostgresLost > troubleAfter }

// lags leaves out what a repair accounts for: every node has to make it, and they do not all end at once.
func (f *Fitness) lags() bool { return f.mine.Behind-f.repairLag > troubleAfter }

// InTrouble reports whether the node should ask others for their Health.
func (f *Fitness) InTrouble() bool { return f.mine.Serving && (f.mine.stale() || f.mine.unwritable()) }

// Compare takes another node's answer, and reports whether that node is better off. Being stale is worse than not
// reaching Postgres, since a stale node settles no write either.
func (f *Fitness) Compare(other Health, now time.Time) (better bool) {
	if other.CalmFor >= settledAfter {
		f.calmPeerAt = now
	}
	switch behind := f.mine.Behind.Round(100 * time.Millisecond); {
	case other.FreshFor < settledAfter:
		return false
	case f.lags() && (f.mine.Stuck || now.Sub(f.busyAt) > busyPatience):
		f.judge(now, true, fmt.Sprintf("it is %v behind, while another node is fresh", behind))
	case f.mine.unwritable() && other.WritableFor >= settledAfter:
		f.judge(now, true, "it cannot reach Postgres, while another node can")
	case f.lags():
		f.judge(now, false, fmt.Sprintf("it is so busy that it is %v behind, while another node is fresh", behind))
		f.verdict.HandOver = f.outOfPatience(now)
	default:
		return false
	}
	return true
}

// outOfPatience goes by all recent answers, so that a busy node's does not undo the verdict that a calm node's has led to.
func (f *Fitness) outOfPatience(now time.Time) bool {
	return now.Sub(f.calmPeerAt) <= verdictLasts && now.Sub(f.troubled) >= briefPatience || now.Sub(f.first) >= busyPatience
}

func (f *Fitness) judge(now time.Time, handOver bool, reason string) {
	if f.verdict.Reason == "" {
		f.first = now
	}
	if now.Sub(f.judged) >= relapseWithin {
		f.troubled = now
	}
	f.verdict, f.judged = Verdict{reason, handOver}, now
}

// NobodyAnswered reports that none of the nodes that were asked has answered, or that none is known. A node that reaches neither them, nor the
// log, nor Postgres takes itself to be the one that is cut off.
func (f *Fitness) NobodyAnswered(now time.Time) {
	if f.mine.stale() && f.mine.unwritable() && f.mine.LogLost {
		f.judge(now, true, "it reaches neither the log, nor Postgres, nor any other node")
	}
}

// Verdict returns what the node should do about its clients now.
func (f *Fitness) Verdict() Verdict { return f.verdict }
