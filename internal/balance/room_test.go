package balance

import (
	"maps"
	"testing"
	"time"
)

func TestClientsAreSentWhereTheyEvenOutTheLoad(t *testing.T) {
	peers := New()
	for host, clients := range map[string]int{"empty": 0, "half": 300, "full": 900} {
		peers.Hear(Load{Node: host, Host: host, Clients: clients, Open: true}, time.Now())
	}
	peers.Hear(Load{Node: "closed", Host: "closed"}, time.Now())
	room, got := peers.Room(Load{Node: "draining", Clients: 600}), map[string]int{}
	for i := range 900 {
		got[room.Pick((float64(i)+0.5)/900)]++
	}
	if want := map[string]int{"empty": 600, "half": 300}; !maps.Equal(got, want) {
		t.Errorf("got %v, want %v", got, want)
	}
	if host := New().Room(Load{Clients: 10}).Pick(0.5); host != "" {
		t.Errorf("a node that is alone picked %q", host)
	}
}
