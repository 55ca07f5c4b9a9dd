package balance

import (
	"maps"
	"math/rand/v2"
	"slices"
	"time"
)

// missedFor is how long a node that has stopped reporting is remembered, so that an operator can be told of it.
const missedFor = 10 * time.Minute

// Directory remembers where the other nodes can be asked directly. Its entries age only while the log delivers, since a
// node needs them most when it has been cut off from the log. Its zero value is ready for use.
type Directory struct {
	nodes     map[string]report
	lastHeard time.Time // any report, the node's own too
}

// Hear takes a report that came through the log, and returns whether its node is new.
func (d *Directory) Hear(load Load, own bool, now time.Time) (isNew bool) {
	if d.nodes == nil {
		d.nodes = map[string]report{}
	}
	d.lastHeard = now
	_, known := d.nodes[load.Node]
	switch {
	case own:
		maps.DeleteFunc(d.nodes, func(_ string, r report) bool { return now.Sub(r.at) > missedFor })
		return false
	}
	d.nodes[load.Node] = report{load, now}
	return !known && !load.Leaving
}

// PeerURL returns where a node can be asked, even while it is leaving, or "".
func (d *Directory) PeerURL(node string) string { return d.nodes[node].PeerURL }

// Len returns how many other nodes are known, and are not leaving.
func (d *Directory) Len() (n int) {
	for _, r := range d.nodes {
		if !r.Leaving {
			n++
		}
	}
	return n
}

// Present returns, in a random order, the nodes that were still reporting when the log last delivered. It takes the
// time between a node's reports.
func (d *Directory) Present(gap time.Duration) []Load { return d.list(gap, true) }

// Missing returns those that had stopped reporting without saying that they would leave.
func (d *Directory) Missing(gap time.Duration) []Load { return d.list(gap, false) }

func (d *Directory) list(gap time.Duration, present bool) (loads []Load) {
	for _, r := range d.nodes {
		if !r.Leaving && d.lastHeard.Sub(r.at) <= forgetAfter*gap == present {
			loads = append(loads, r.Load)
		}
	}
	rand.Shuffle(len(loads), func(i, j int) { loads[i], loads[j] = loads[j], loads[i] })
	return slices.Clip(loads)
}
