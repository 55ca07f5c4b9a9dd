// Package balance decides how many clients a node should hand to emptier ones.
//
// Nodes need not agree: each decides alone, from the loads that it has heard lately, and errs towards moving nobody.
// The package is pure, and a Peers belongs to one goroutine.
package balance

import (
	"maps"
	"math"
	"time"
)

const (
	shortestGap  = 2 * time.Second
	gapPerPeer   = 50 * time.Millisecond // so that a node hears at most twenty reports a second
	forgetAfter  = 3                     // gaps
	longestPause = 10 * time.Minute
	// An imbalance must last this long. One that a restart or a wave of arrivals makes is gone by then.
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
	Host     string `json:"host,omitempty"` // as its clients name it
	Clients  int    `json:"clients"`
	Waiting  int    `json:"waiting,omitempty"`  // of those, to be loaded
	Strained bool   `json:"strained,omitempty"` // it can hardly serve the clients that it has
	Open     bool   `json:"open"`               // it is ready, fresh and not draining
}

// Peers is one node's knowledge of the others.
type Peers struct {
	heard  map[string]report
	before int // this node's clients in the last round

	uneven time.Time // since when this node has had too many; zero if it has not
	target Load      // the emptiest node, as it stood when clients were last shed for it
	pause  time.Duration
	resume time.Time
}

type report struct {
	Load
	at time.Time
}

// New returns a Peers that has heard of nobody.
func New() *Peers { return &Peers{heard: map[string]report{}} }

// Gap is the time from one round, in which a node tells its load and calls ToShed, to the next.
func (p *Peers) Gap() time.Duration { return max(shortestGap, time.Duration(len(p.heard))*gapPerPeer) }

// Hear takes the load of another node.
func (p *Peers) Hear(load Load, now time.Time) { p.heard[load.Node] = report{load, now} }

// ToShed returns how many clients should leave in this round.
func (p *Peers) ToShed(mine Load, now time.Time) int {
	oldest := now.Add(-forgetAfter * p.Gap())
	maps.DeleteFunc(p.heard, func(_ string, r report) bool { return r.at.Before(oldest) })

	emptiest, total, nodes := mine, mine.Clients, 1
	for _, r := range p.heard {
		if !r.Open {
			continue
		}
		total, nodes = total+r.Clients, nodes+1
		if r.Clients < emptiest.Clients {
			emptiest = r.Load
		}
	}
	// The others' numbers are up to a round old. While all are filling, ours must be as old to be comparable.
	clients := min(mine.Clients, p.before)
	p.before = mine.Clients
	if !mine.Open || clients-emptiest.Clients <= tolerance(clients) {
		p.uneven = time.Time{}
		return 0
	}
	if p.uneven.IsZero() {
		p.uneven = now
	}
	excess := clients - total/nodes
	room := p.Room(mine)
	if excess <= 0 || now.Sub(p.uneven) < lasting || room.places() == 0 {
		return 0
	}

	// A client chooses its next node itself, and may not know the emptiest or reach it. Shedding that does not help
	// is tried ever more rarely.
	switch helped := emptiest.Node != p.target.Node || emptiest.Clients > p.target.Clients; {
	case helped:
		p.pause = 0
	case now.Before(p.resume):
		return 0
	default:
		p.pause = min(max(2*p.pause, p.Gap()), longestPause)
	}
	p.target, p.resume = emptiest, now.Add(p.pause)
	// The emptiest node gets the largest part of what is shed.
	bearable := intake * room.places() / max(total/nodes-emptiest.Clients, 1) / nodes
	return min((excess+1)/2, max(leastStep, min(mine.Clients/stepsToAll, bearable)))
}

// tolerance is more than the difference that clients who choose at random would make.
func tolerance(clients int) int { return clients/10 + int(5*math.Sqrt(float64(clients))) }
