package balance

import (
	"strconv"
	"testing"
	"time"
)

// cluster plays nodes that each load so many clients in a round. A client that is sent on takes a round to arrive.
type cluster struct {
	loads   []Load
	peers   []*Peers
	coming  []int
	now     time.Time
	perTurn int
	pinned  bool // a client that is sent on comes back
	sent    int
}

func newCluster(perTurn int, waiting ...int) *cluster {
	c := &cluster{now: start, perTurn: perTurn, coming: make([]int, len(waiting))}
	for i, n := range waiting {
		name := strconv.Itoa(i)
		load := Load{Node: name, Host: name, Clients: n, Waiting: n, Limit: 17_700, HasCopy: true, Open: true}
		c.loads, c.peers = append(c.loads, load), append(c.peers, New())
	}
	return c
}

func (c *cluster) round() {
	c.now = c.now.Add(shortestGap)
	for i := range c.loads {
		for j, load := range c.loads {
			if j != i {
				c.peers[i].Hear(load, c.now)
			}
		}
	}
	arriving := c.coming
	c.coming = make([]int, len(c.loads))
	for i := range c.loads {
		mine := &c.loads[i]
		to := c.peers[i].Destinations(*mine, c.now)
		c.peers[i].SendSurplus(*mine, c.now, func(most int) int {
			n := min(most, mine.Waiting)
			for k := range n {
				next, err := strconv.Atoi(to.Pick((float64(k) + 0.5) / float64(n)))
				if c.pinned || err != nil {
					next = i
				}
				c.coming[next]++
			}
			mine.Clients, mine.Waiting, c.sent = mine.Clients-n, mine.Waiting-n, c.sent+n
			return n
		})
		if mine.Clients, mine.Waiting = mine.Clients+arriving[i], mine.Waiting+arriving[i]; mine.HasCopy {
			mine.Waiting = max(mine.Waiting-c.perTurn, 0)
		}
	}
}

// serveAll returns how long that takes.
func (c *cluster) serveAll() time.Duration {
	for unserved := 1; unserved > 0 && c.now.Sub(start) < time.Hour; {
		c.round()
		unserved = 0
		for i, load := range c.loads {
			unserved += load.Waiting + c.coming[i]
		}
	}
	return c.now.Sub(start)
}

func TestALongLineSpreadsToIdleNodes(t *testing.T) {
	for _, c := range []struct{ clients, perTurn int }{{13_200, 600}, {440, 20}} { // either takes one node 44 s
		nodes := newCluster(c.perTurn, c.clients, 0, 0)
		if took := nodes.serveAll(); took > 25*time.Second || nodes.sent > c.clients*2/3 {
			t.Errorf("%d clients were served after %v, and %d were sent on", c.clients, took, nodes.sent)
		}
	}
}

func TestLinesThatAreAlikeStayAsTheyAre(t *testing.T) {
	nodes := newCluster(600, 4400, 4300, 4250)
	if nodes.serveAll(); nodes.sent > 50 {
		t.Errorf("%d were sent on", nodes.sent)
	}
}

func TestClientsThatKnowNoOtherNodeAreSeldomSentOn(t *testing.T) {
	nodes := newCluster(600, 6000, 0)
	nodes.pinned = true
	if took := nodes.serveAll(); took > 24*time.Second || nodes.sent > 2500 {
		t.Errorf("they were served after %v, and %d were sent on", took, nodes.sent)
	}
}

func TestTheFirstNodeWithACopyIsNotSwamped(t *testing.T) {
	waiting := make([]int, 15)
	for i := range waiting {
		waiting[i] = 13_300
	}
	nodes := newCluster(2000, waiting...)
	for i := range nodes.loads[1:] {
		nodes.loads[1+i].HasCopy, nodes.loads[1+i].Open = false, false
	}
	for first := &nodes.loads[0]; nodes.now.Sub(start) < 2*time.Minute; {
		before := first.Clients
		if nodes.round(); first.Clients-before > maxIntake || first.Clients > first.Limit {
			t.Fatalf("it went from %d clients to %d", before, first.Clients)
		}
	}
	if awaiting := nodes.peers[0].AwaitingCopy(); awaiting != 14*13_300-nodes.sent {
		t.Errorf("it knows of %d that wait for its checkpoint", awaiting)
	}
	if nodes.sent < 4000 {
		t.Errorf("it had room for 4,000 more, and was sent %d", nodes.sent)
	}
}

func TestAFewClientsDoNotWaitForACopyThatAnotherNodeHas(t *testing.T) {
	nodes := newCluster(600, 0, 300)
	nodes.loads[1].HasCopy, nodes.loads[1].Open = false, false
	if took := nodes.serveAll(); took > 2*shortestGap {
		t.Errorf("they were served after %v", took)
	}
}
