package balance

import (
	"math/rand/v2"
	"slices"
	"strconv"
	"testing"
	"time"
)

var start = time.Unix(1e9, 0)

// play runs nodes with these numbers of clients for a time. A client that is shed goes to another of the first
// reachable nodes, at random. It returns how many moved.
func play(clients []int, reachable int, open bool, span time.Duration) (moved int) {
	random := rand.New(rand.NewPCG(1, 1))
	peers := make([]*Peers, len(clients))
	for i := range peers {
		peers[i] = New()
	}
	for now := start; now.Sub(start) < span; now = now.Add(peers[0].Gap()) {
		for i := range clients {
			mine := Load{Node: strconv.Itoa(i), Clients: clients[i], Open: open || i < len(clients)-1}
			for j := range peers {
				if j != i {
					peers[j].Hear(mine, now)
				}
			}
			for range peers[i].Plan(mine, 0, now).Shed {
				clients[i]--
				clients[(i+1+random.IntN(max(1, reachable-1)))%reachable]++
				moved++
			}
		}
	}
	return moved
}

func TestNewNodeGraduallyGetsItsShare(t *testing.T) {
	for _, nodes := range []int{2, 3, 15} {
		clients := append(slices.Repeat([]int{13_000}, nodes-1), 0)
		if moved := play(clients, nodes, true, shedAfter+10*time.Second); moved == 0 || moved > 1300*(nodes-1) {
			t.Errorf("%d nodes: %d moved in the first ten seconds", nodes, moved)
		}
		moved := play(clients, nodes, true, time.Hour)
		if slices.Min(clients) < slices.Max(clients)*8/10 {
			t.Errorf("%d nodes ended with %v", nodes, clients)
		}
		if again := play(clients, nodes, true, time.Hour); again > 0 {
			t.Errorf("%d nodes: %d more moved after that", nodes, again)
		}
		t.Logf("%d nodes: about %d moves gave the new one %d", nodes, moved, clients[nodes-1])
	}
}

func TestChanceMovesNobody(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	for _, total := range []int{30, 1500, 200_000} {
		clients := make([]int, 15)
		for range total {
			clients[random.IntN(len(clients))]++
		}
		if moved := play(clients, len(clients), true, time.Minute); moved > 0 {
			t.Errorf("%d of %d clients moved", moved, total)
		}
	}
}

func TestNobodyMovesForANodeThatIsNotOpen(t *testing.T) {
	if moved := play([]int{1000, 1000, 0}, 3, false, time.Minute); moved > 0 {
		t.Errorf("%d clients moved", moved)
	}
}

func TestSheddingThatDoesNotHelpDiesDown(t *testing.T) {
	if moved := play([]int{1000, 0}, 1, true, time.Hour); moved > 400 {
		t.Errorf("%d clients were shed in an hour, for a node that none can reach", moved)
	}
}

func TestSilentNodeIsForgotten(t *testing.T) {
	peers := New()
	peers.Hear(Load{Node: "b", Open: true}, start)
	for now := start; now.Sub(start) < time.Minute; now = now.Add(peers.Gap()) {
		if n := peers.Plan(Load{Node: "a", Clients: 1000, Open: true}, 0, now).Shed; n > 0 {
			t.Fatalf("%d clients were shed", n)
		}
	}
}

func TestNodesThatFillAlikeMoveNobody(t *testing.T) {
	peers := New()
	for now, clients := start, 100; clients < 20_000; now, clients = now.Add(peers.Gap()), clients*13/10 {
		if plan := peers.Plan(Load{Node: "a", Clients: clients, Open: true}, 0, now); plan != (Plan{}) {
			t.Fatalf("with %d clients: %+v", clients, plan)
		}
		peers.Hear(Load{Node: "b", Clients: clients, Open: true}, now)
	}
}
