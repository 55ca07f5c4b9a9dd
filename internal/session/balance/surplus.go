package balance

import "time"

// sentOnWithin is how long a client that was sent on may take to be counted in another node's report.
const sentOnWithin = 10 * time.Second

// sending is the last time that a node sent waiting clients on.
type sending struct {
	clients int
	before  map[string]int // how many clients each node had that was meant to take some
	at      time.Time
}

// SendSurplus has a part of the clients that wait for this node go to nodes that have time. It is called
// once in a round. send takes the most that should go, and returns how many did.
//
// A node that has no copy sends only what the others can load without a queue. After a failover the first node to be ready
// would otherwise get everybody's clients, just when all other nodes wait for its checkpoint.
func (p *Peers) SendSurplus(mine Load, now time.Time, send func(most int) int) {
	if now.Sub(p.sent.at) < sentOnWithin && !p.sentHaveArrived() {
		return
	}
	withoutCopy := 1
	for _, r := range p.heard {
		if !r.HasCopy {
			withoutCopy++
		}
	}
	surplus, takers := 0.0, map[string]int{}
	for _, r := range p.heard {
		var part float64
		switch {
		case !p.isRecent(r, now) || !r.hasTime():
		case mine.HasCopy && r.Open && 2*r.Waiting < mine.Waiting:
			// This is half of what would even the queues out, since some of the last round's may still be on their way.
			part = float64(mine.Waiting-r.Waiting) / float64(2*(len(p.heard)+1))
		case !mine.HasCopy && r.HasCopy && !r.Leaving:
			part = maxIntake / float64(withoutCopy)
		}
		if part = min(part, float64(r.room())); part > 0 {
			surplus, takers[r.Node] = surplus+part, r.Clients
		}
	}
	if surplus >= 1 {
		p.sent = sending{clients: send(int(surplus)), before: takers, at: now}
	}
}

// sentHaveArrived reports whether a good part of the clients that were last sent on has reached other nodes. A client
// that knows no other comes back, and sending it round again and again would only cost this node handshakes.
func (p *Peers) sentHaveArrived() bool {
	gained := 0
	for node, before := range p.sent.before {
		gained += max(p.heard[node].Clients-before, 0)
	}
	return gained >= p.sent.clients/4
}

// AwaitingCopy returns how many clients wait at other nodes that have no copy.
func (p *Peers) AwaitingCopy() (clients int) {
	for _, r := range p.heard {
		if !r.HasCopy {
			clients += r.Waiting
		}
	}
	return clients
}
