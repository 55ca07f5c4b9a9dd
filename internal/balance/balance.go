// Package balance decides how many clients a node should send to others, and to which: a few when it has more than its
// share (balance.go), and all when it is in trouble that the others are not in (health.go).
//
// Nodes need not agree: each decides alone, from the loads that it has heard lately, and errs towards moving nobody.
// The package is pure, and one goroutine at a time may use each of its types.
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
	lasting = 20 * time.Second

	// A node loads only a few hundred clients a second, and each that waits is without news. So in a round it is sent
	// at most intake, by all others together, and none while its line is long.
	intake, longLine = 400, 200

	leastStep  = 10 // clients in a round, if so many should go
	stepsToAll = 50 // otherwise a round moves at most one client in so many
)

// Load is what a node tells the others.
type Load struct {
	Node     string `json:"node"`
	Name     string `json:"name,omitempty"`     // as operators know it
	PeerURL  string `json:"peer_url,omitempty"` // where other nodes can ask for its Health
	Leaving  bool   `json:"leaving,omitempty"`  // it is draining
	Host     string `json:"host,omitempty"`     // its advertised address
	Clients  int    `json:"clients"`
	Limit    int    `json:"limit,omitempty"`    // the most that it may have
	Pace     int    `json:"pace,omitempty"`     // the writes a second that it has made in bursts lately, if it has had any
	Waiting  int    `json:"waiting,omitempty"`  // of its clients, to be loaded
	Strained bool   `json:"strained,omitempty"` // it can hardly serve the clients that it has
	Open     bool   `json:"open"`               // it is ready, fresh and not draining
}

// IsNews reports whether the others should hear of a load before the next round, given the one that they know.
func (l Load) IsNews(told Load) bool {
	differ := func(a, b int) bool { return max(a-b, b-a) > longLine }
	return l.Node != told.Node || l.Open != told.Open || l.Leaving != told.Leaving ||
		differ(l.Clients, told.Clients) || differ(l.Waiting, told.Waiting)
}

// Peers is one node's knowledge of the others.
type Peers struct {
	heard  map[string]report
	before int // this node's clients in the last round

	uneven time.Time // since when this node has had far too many; zero if it has not
	target Load      // the emptiest node, as it stood when clients were last sent to it
	pause  time.Duration
	resume time.Time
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

// Plan is how many clients should go elsewhere in one round.
type Plan struct {
	Steer int // of those that arrive, which costs each a few round trips
	Shed  int // of those that are here, which costs each its socket, and another node a second load
}

// Plan takes how many arrivals were steered in the last round, and sheds only what steering leaves to be done.
func (p *Peers) Plan(mine Load, steered int, now time.Time) Plan {
	oldest := now.Add(-forgetAfter * p.Gap())
	maps.DeleteFunc(p.heard, func(_ string, r report) bool { return r.at.Before(oldest) })

	shares := p.shares(mine)
	emptiest, nodes := mine, 1
	for _, r := range p.heard {
		if !r.Open {
			continue
		}
		nodes++
		if shares.lack(r.Load) > shares.lack(emptiest) {
			emptiest = r.Load
		}
	}
	// The others' numbers are up to a round old. While all are filling, ours must be as old to be comparable.
	clients := min(mine.Clients, p.before)
	p.before = mine.Clients
	excess, lack := clients-shares.of(mine), shares.lack(emptiest)
	// A slow node keeps the clients that it has, as long as they are no more than the others'.
	if !mine.Open || min(excess+lack, clients-emptiest.Clients) <= clients/10+chance(clients) {
		p.uneven = time.Time{}
	} else if p.uneven.IsZero() {
		p.uneven = now
	}
	places, shedding := p.belowShare(mine, now).places(), !p.uneven.IsZero() && now.Sub(p.uneven) >= lasting
	if !mine.Open || excess <= 0 || excess+lack <= clients/50+chance(clients) || places == 0 {
		return Plan{}
	}
	if (shedding || steered > 0 || p.pause > 0) && !p.worthTrying(emptiest, now) {
		return Plan{}
	}

	// The emptiest node gets the largest part of those that go.
	bearable := intake * places / max(lack, 1) / nodes
	step := min((excess+1)/2, max(leastStep, min(mine.Clients/stepsToAll, bearable)))
	plan := Plan{Steer: step}
	if shedding {
		plan.Shed = max(step-steered, 0)
	}
	return plan
}

// worthTrying makes ever rarer what does not help. A client chooses its next node itself, and may not know the
// emptiest or reach it.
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

// chance is more than the difference that clients who choose at random would make.
func chance(clients int) int { return int(5 * math.Sqrt(float64(clients))) }
