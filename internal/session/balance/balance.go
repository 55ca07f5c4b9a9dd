// Package balance decides how many clients a node should send to others, and to which: a few when it has more than its
// share (balance.go), some of those that wait for it (surplus.go), and all when it is in trouble that the others are
// not in (health.go), if need be gradually (relieve.go).
//
// Moving a client makes no time. So for load, one is sent only to a node that has time, which is one that has not
// lately been busy:
// late with its own work, or behind a long line. How far behind Postgres a node is shows a fault, and no load.
//
// Nodes need not agree: each decides alone, from the loads that it has heard lately, and errs towards moving nobody.
// But for Relieve, the package is pure. One goroutine at a time may use each of its types.
package balance

import (
	"maps"
	"math"
	"time"
)

const (
	shortestGap  = 2 * time.Second
	gapPerPeer   = 50 * time.Millisecond // so that a node hears at most twenty reports a second, but for news
	forgetAfter  = 3                     // gaps
	longestPause = 10 * time.Minute
	// An imbalance must last this long before anyone is shed. One from a restart or a wave of arrivals is gone by then.
	shedAfter = 20 * time.Second

	// A node loads only a few hundred clients a second, and each that waits gets no patch. So in a round it is sent at
	// most maxIntake clients, by all other nodes together, and none while longQueue clients wait for it.
	maxIntake, longQueue = 400, 200

	// A node that is busy in so many rounds in a row has not just met a burst or a collection.
	lastingRounds = 3

	leastStep      = 10 // clients in a round, if so many should go
	maxStepDivisor = 50 // otherwise a round moves at most one client in so many
)

// Load is what a node tells the others.
type Load struct {
	Node    string  `json:"node"`
	Name    string  `json:"name,omitempty"`     // as operators know it
	PeerURL string  `json:"peer_url,omitempty"` // where other nodes can ask for its Health
	Leaving bool    `json:"leaving,omitempty"`  // it is draining
	Host    string  `json:"host,omitempty"`     // its advertised address
	Machine string  `json:"machine,omitempty"`  // nodes that have the same one may die together
	Clients int     `json:"clients"`
	Limit   int     `json:"limit,omitempty"`    // the most that it may have
	Waiting int     `json:"waiting,omitempty"`  // of its clients, to be loaded
	Busy    bool    `json:"strained,omitempty"` // as Fitness.Busy says
	Ceded   float64 `json:"ceded,omitempty"`    // the part of an equal share that it does without
	HasCopy bool    `json:"has_copy,omitempty"` // it can serve clients, if perhaps not well
	Open    bool    `json:"open"`               // it is ready, fresh and not draining
}

// room returns how many more clients the node may be sent.
func (l Load) room() int { return int(full*float64(l.Limit)) - l.Clients }

// hasTime reports whether the node may be sent clients for load.
func (l Load) hasTime() bool { return !l.Busy && l.Waiting <= longQueue }

// IsNews reports whether the others should hear of a load before the next round, given the one that they know.
func (l Load) IsNews(told Load) bool {
	differ := func(a, b int) bool { return max(a-b, b-a) > longQueue }
	return l.Node != told.Node || l.Open != told.Open || l.HasCopy != told.HasCopy || l.Leaving != told.Leaving ||
		l.Busy != told.Busy || differ(l.Clients, told.Clients) || differ(l.Waiting, told.Waiting)
}

// Peers is one node's knowledge of the others.
type Peers struct {
	heard  map[string]report
	before int // this node's clients in the last round

	busyRounds int // in a row
	ceded      float64

	uneven time.Time // since when this node has had far too many; zero if it has not
	target Load      // the emptiest node, as it stood when clients were last sent to it
	pause  time.Duration
	resume time.Time

	sent sending
}

type report struct {
	Load
	at time.Time
}

// New returns a Peers that has heard of nobody.
func New() *Peers { return &Peers{heard: map[string]report{}} }

// Gap is the time from one round, in which a node tells its load and calls Plan, to the next.
func (p *Peers) Gap() time.Duration { return max(shortestGap, time.Duration(len(p.heard))*gapPerPeer) }

// Hear takes the load of another node.
func (p *Peers) Hear(load Load, now time.Time) { p.heard[load.Node] = report{load, now} }

// Forget drops the nodes that match, until they report again. A dead node's last report shows an empty line, which would draw clients.
func (p *Peers) Forget(match func(node string) bool) {
	maps.DeleteFunc(p.heard, func(node string, _ report) bool { return match(node) })
}

// AnyHasCopy reports whether another node could serve a client at all.
func (p *Peers) AnyHasCopy() bool {
	for _, r := range p.heard {
		if r.HasCopy && !r.Leaving {
			return true
		}
	}
	return false
}

// Plan is how many clients should go elsewhere in one round.
type Plan struct {
	Steer int // of those that arrive, which costs each a few round trips
	Shed  int // of those that are connected, which costs another node a second load of each
}

// Plan takes how many arrivals were steered in the last round, and sheds only what steering leaves to be done.
func (p *Peers) Plan(mine Load, steered int, now time.Time) Plan {
	oldest := now.Add(-forgetAfter * p.Gap())
	maps.DeleteFunc(p.heard, func(_ string, r report) bool { return r.at.Before(oldest) })

	p.cede(mine)
	if p.busyRounds++; !mine.Busy {
		p.busyRounds = 0
	}
	// A node cannot know what its host or its neighbours will leave it. While that is too little, it takes as few as it
	// can.
	if p.busyRounds >= lastingRounds && mine.Open {
		return Plan{Steer: maxIntake * len(p.belowShare(mine, now).hosts) / (len(p.heard) + 1)}
	}

	shares := p.shares(mine)
	emptiest, nodes := mine, 1
	for _, r := range p.heard {
		if !r.Open {
			continue
		}
		if nodes++; r.Busy && shares.deficit(r.Load) > 0 { // it may have few because it can bear no more
			p.uneven = time.Time{}
		}
		if shares.deficit(r.Load) > shares.deficit(emptiest) {
			emptiest = r.Load
		}
	}
	// The others' numbers are up to a round old. While all are filling, ours must be as old to be comparable.
	clients := min(mine.Clients, p.before)
	p.before = mine.Clients
	excess, deficit := clients-shares.of(mine), shares.deficit(emptiest)
	if !mine.Open || min(excess+deficit, clients-emptiest.Clients) <= clients/10+randomSpread(clients) {
		p.uneven = time.Time{}
	} else if p.uneven.IsZero() {
		p.uneven = now
	}
	capacity, shedding := p.belowShare(mine, now).capacity(), !p.uneven.IsZero() && now.Sub(p.uneven) >= shedAfter
	if !mine.Open || excess <= 0 || excess+deficit <= clients/50+randomSpread(clients) || capacity == 0 {
		return Plan{}
	}
	if (shedding || steered > 0 || p.pause > 0) && !p.worthTrying(emptiest, now) {
		return Plan{}
	}

	// The emptiest node gets the largest part of those that go.
	bearable := maxIntake * capacity / max(deficit, 1) / nodes
	step := min((excess+1)/2, max(leastStep, min(mine.Clients/maxStepDivisor, bearable)))
	plan := Plan{Steer: step}
	if shedding {
		plan.Shed = max(step-steered, 0)
	}
	return plan
}

// worthTrying backs off while sending clients away does not fill the emptiest node. A client chooses its next node
// itself, and may not know that one or reach it.
func (p *Peers) worthTrying(emptiest Load, now time.Time) bool {
	switch helped := emptiest.Node != p.target.Node || emptiest.Clients > p.target.Clients; {
	case helped:
		p.pause = 0
	case now.Before(p.resume):
		return false
	default:
		p.pause = min(max(2*p.pause, p.Gap()), longestPause)
	}
	p.target, p.resume = emptiest, now.Add(p.pause)
	return true
}

// randomSpread is five standard deviations of a node's count of clients, if those chose their nodes at random. A
// smaller imbalance is not worth mending.
func randomSpread(clients int) int { return int(5 * math.Sqrt(float64(clients))) }
