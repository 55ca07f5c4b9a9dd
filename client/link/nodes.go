package link

import (
	"slices"
	"time"
)

// nodes is the app's list of addresses. It numbers the dials, and chooses where the next one goes.
type nodes struct {
	addrs    []string // in Order
	dialed   uint64   // the sockets so far
	directed bool     // a node has named another since the client was last live
	place    place

	shunned      string // the first host that was silent since the client last heard from its node
	shunnedUntil uint64 // the value of dialed from which that host is tried again
}

func (n *nodes) newSocket(now time.Time, patience time.Duration, at int) socket {
	n.dialed++
	return socket{number: n.dialed, at: at, phase: Dialing, dialedAt: now, deadline: now.Add(patience)}
}

// suggested returns the index of the node that the present one has named. If the app has not listed that one, it is the
// index so many places along the list.
func (n *nodes) suggested(present int, host string, along int) int {
	n.directed = n.directed || host != ""
	if i := Named(n.addrs, host); i >= 0 && i != present {
		return i
	}
	return n.after(present, along)
}

// shun notes that the present socket has been silent, unless an earlier one was since the client was last live.
func (n *nodes) shun(present int) {
	if n.shunned == "" {
		n.shunned, n.shunnedUntil = host(n.addrs[present]), n.dialed+shunnedDials
	}
}

func (n *nodes) isShunning() bool { return n.dialed < n.shunnedUntil }

// after returns the index so many places along the list, in which the client's own other node comes next, and those that it has
// left come last. For a few dials it passes over a host that has been silent, since each of a dead machine's nodes would cost a
// dial's timeout.
func (n *nodes) after(present, along int) int {
	var others, left []int
	placed := n.placed(present)
	for i := 1; i < len(n.addrs); i++ {
		switch at := (present + i) % len(n.addrs); {
		case at == placed:
			others = slices.Insert(others, 0, at)
		case slices.Contains(n.place.left, at):
			left = append(left, at)
		default:
			others = append(others, at)
		}
	}
	at := slices.Concat(others, left, []int{present})[along-1]
	if n.isShunning() && at != placed {
		return n.offHost(at, n.shunned)
	}
	return at
}

// offHost returns the first index from at on whose address is on another host, or else at.
func (n *nodes) offHost(at int, avoided string) int {
	for i := range n.addrs {
		if next := (at + i) % len(n.addrs); host(n.addrs[next]) != avoided {
			return next
		}
	}
	return at
}
