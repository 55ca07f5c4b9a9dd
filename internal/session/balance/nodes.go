package balance

import (
	"math"
	"time"

	"github.com/levada-sync/levada/internal/session/place"
)

// Nodes returns those among which clients are placed, with this one first. That is all that report, and have a copy.
func (p *Peers) Nodes(mine Load, now time.Time) []place.Node {
	shares, fewAreBusy := p.shares(mine), p.fewAreBusy()
	node := func(l Load, open bool) place.Node {
		n := place.Node{ID: l.Node, Host: l.Host, Machine: l.Machine, Open: open, Slow: l.Busy && fewAreBusy}
		if open && !n.Slow && l.Waiting <= longQueue && (l.Limit == 0 || float64(l.Clients) < nearlyFull*float64(l.Limit)) {
			n.Appetite = appetite(l.Clients, shares.of(l))
		}
		return n
	}
	nodes, hosts := []place.Node{node(mine, mine.Open)}, map[string]int{mine.Host: 1}
	for _, r := range p.heard {
		if r.HasCopy && !r.Leaving {
			nodes = append(nodes, node(r.Load, r.Open && p.isRecent(r, now)))
			if p.isRecent(r, now) { // or it may be the former run of another
				hosts[r.Host]++
			}
		}
	}
	for i, n := range nodes {
		if hosts[n.Host] > 1 { // a load balancer's
			nodes[i].Host = ""
		}
	}
	return nodes
}

// appetite ends well before the imbalance at which Plan steers, so that placement does not work against that.
func appetite(clients, share int) float64 {
	tolerated := float64(share)/100 + float64(randomSpread(share))/3 + 1
	if over := float64(clients-share) / tolerated; over < 1 {
		return math.Exp(-2 * max(over, -2))
	}
	return 0
}
