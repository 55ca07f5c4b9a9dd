package balance

import (
	"math/rand/v2"
	"strconv"
	"testing"
	"time"
)

// churn runs ten nodes of 8,000 clients, of which a hundredth is replaced in each round by clients that dial any node. It
// returns how many the first has after each round.
func churn(rounds int, behind func(node, clients int) time.Duration) (firsts []int) {
	const nodes, each = 10, 8000
	random, now := rand.New(rand.NewPCG(1, 3)), start
	var loads [nodes]Load
	var peers [nodes]*Peers
	for i := range loads {
		loads[i], peers[i] = Load{Node: strconv.Itoa(i), Host: strconv.Itoa(i), Clients: each, Open: true}, New()
	}
	var steered [nodes]int
	for range rounds {
		now = now.Add(shortestGap)
		for i := range loads {
			loads[i].Behind = behind(i, loads[i].Clients)
			loads[i].Yields = peers[i].Yield(loads[i])
			for j := range peers {
				if j != i {
					peers[j].Hear(loads[i], now)
				}
			}
		}
		for i := range loads {
			steered[i] = min(peers[i].Plan(loads[i], steered[i], now).Steer, each/100)
			loads[i].Clients += each/100 - steered[i] - loads[i].Clients/100
			for to, n := peers[i].Destinations(loads[i], now), 0; n < steered[i]; n++ {
				j, _ := strconv.Atoi(to.Pick(random.Float64()))
				loads[j].Clients++
			}
		}
		firsts = append(firsts, loads[0].Clients)
	}
	return firsts
}

func TestASlowNodeTakesNoArrivalsUntilItKeepsUpAndIsNotFilledAgain(t *testing.T) {
	const bears = 6000
	firsts := churn(600, func(node, clients int) time.Duration {
		if node < 2 && clients > bears {
			return 900 * time.Millisecond
		}
		return 300 * time.Millisecond
	})
	if firsts[35] > bears*21/20 {
		t.Errorf("after 70 s it has %d clients", firsts[35])
	}
	for round, clients := range firsts[40:] {
		if clients > bears*21/20 || clients < bears*8/10 {
			t.Fatalf("in round %d it has %d clients", 40+round, clients)
		}
	}
}

func TestNodesThatAreAllBehindKeepEqualShares(t *testing.T) {
	firsts := churn(100, func(node, _ int) time.Duration { return time.Second - time.Duration(node)*50*time.Millisecond })
	if last := firsts[len(firsts)-1]; last < 7900 {
		t.Errorf("the first has %d clients", last)
	}
}

func TestANodeThatHasFewClientsIsNotBehindForThem(t *testing.T) {
	peers := New()
	peers.Hear(Load{Node: "b", Clients: 8000, Open: true}, start)
	if yields := peers.Yield(Load{Node: "a", Clients: 100, Open: true, Behind: time.Second}); yields > 0 {
		t.Errorf("a node that has just started yields %v", yields)
	}
}
