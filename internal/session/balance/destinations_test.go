package balance

import (
	"maps"
	"slices"
	"testing"
	"time"
)

func TestClientsAreSentWhereThereIsRoomAndNoLine(t *testing.T) {
	peers := New()
	for _, load := range []Load{
		{Host: "empty", Open: true}, {Host: "half", Clients: 300, Open: true}, {Host: "full", Clients: 600, Open: true},
		{Host: "swamped", Clients: 300, Waiting: 300, Open: true}, {Host: "closed"},
		{Host: "busy", Clients: 600, Busy: true, Open: true},
	} {
		load.Node = load.Host
		peers.Hear(load, start)
	}
	for mine, want := range map[Load]map[string]int{
		{Clients: 1800, Open: true}: {"empty": 600, "half": 300},
		{Clients: 1200}:             {"empty": 450, "half": 300, "full": 150},
	} {
		to, got := peers.Destinations(mine, start), map[string]int{}
		for i := range 900 {
			got[to.Pick((float64(i)+0.5)/900)]++
		}
		if !maps.Equal(got, want) {
			t.Errorf("from %+v: got %v, want %v", mine, got, want)
		}
	}
	if host := New().Destinations(Load{Clients: 10}, start).Pick(0.5); host != "" {
		t.Errorf("a node that is alone picked %q", host)
	}
}

func TestAFullNodeNamesThoseWithSocketsWhateverTheirLines(t *testing.T) {
	peers := New()
	for host, clients := range map[string]int{"roomy": 700, "tight": 900, "full": 1000} {
		peers.Hear(Load{Node: host, Host: host, Clients: clients, Limit: 1000, Waiting: 500, Open: true}, start)
	}
	to, got := peers.Destinations(Load{Clients: 1000, Limit: 1000, Open: true}, start), map[string]int{}
	for i := range 400 {
		got[to.Pick((float64(i)+0.5)/400)]++
	}
	if want := map[string]int{"roomy": 300, "tight": 100}; !maps.Equal(got, want) {
		t.Errorf("got %v, want %v", got, want)
	}
}

func TestALoadBalancerIsNotNamed(t *testing.T) {
	peers := New()
	peers.Hear(Load{Node: "b", Host: "front", Open: true}, start)
	if host := peers.Destinations(Load{Node: "a", Host: "front", Clients: 1000, Open: true}, start).Pick(0.5); host != "" {
		t.Errorf("clients are sent to %q", host)
	}
}

func TestForLoadNobodyIsSentToANodeThatHasNoTime(t *testing.T) {
	for other, hasTime := range map[Load]bool{{Busy: true}: false, {Waiting: 2 * longQueue}: false, {}: true} {
		other.Node, other.Host, other.Clients, other.Limit, other.Open, other.HasCopy = "b", "b", 1000, 17_700, true, true
		for _, busy := range []bool{false, true} {
			peers, steered, sentOn := New(), 0, 0
			mine := Load{Clients: 9000, Limit: 17_700, Waiting: 4000, Busy: busy, Open: true, HasCopy: true}
			for now := start; now.Sub(start) < time.Minute; now = now.Add(peers.Gap()) {
				peers.Hear(other, now)
				plan := peers.Plan(mine, 0, now)
				steered += plan.Steer + plan.Shed
				peers.SendSurplus(mine, now, func(most int) int { sentOn += most; return most })
			}
			to := peers.Destinations(mine, start)
			if steered > 0 != hasTime || sentOn > 0 != hasTime || to.HaveTime != hasTime {
				t.Errorf("beside %+v, %d were steered and %d sent on, to %+v", other, steered, sentOn, to)
			}
		}
	}
}

func TestNobodyIsSentToANodeThatHasFallenSilent(t *testing.T) {
	peers, later := New(), start.Add(shortestGap*3/2)
	peers.Hear(Load{Node: "dead", Host: "dead", Clients: 13_000, Limit: 17_700, Open: true}, start)
	peers.Hear(Load{Node: "b", Host: "b", Clients: 15_000, Limit: 17_700, Waiting: 2000, Open: true}, later)
	mine := Load{Clients: 15_000, Limit: 17_700, Waiting: 2000, Open: true}
	if to := peers.Destinations(mine, later); slices.Contains(to.hosts, "dead") {
		t.Errorf("clients are sent to %v", to.hosts)
	}
}

func TestNoClientIsSentToANodeThatHasFallenSilent(t *testing.T) {
	peers, dead := New(), Load{Node: "dead", Host: "dead", Open: true}
	peers.Hear(dead, start)
	pick := func() string { return peers.Destinations(Load{Clients: 900, Open: true}, start).Pick(0.5) }
	peers.Forget(func(node string) bool { return node == "dead" })
	silent := pick()
	if peers.Hear(dead, start); silent != "" || pick() != "dead" {
		t.Errorf("picked %q, and once it had reported again, %q", silent, pick())
	}
}
