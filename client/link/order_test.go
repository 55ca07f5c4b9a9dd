package link

import (
	"math/rand/v2"
	"slices"
	"testing"
)

func TestTheSecondAddressIsOnAnotherHost(t *testing.T) {
	addrs := []string{"a:1", "a:2", "ws://a:3", "b:1", "b:2", "b:3", "c:1"}
	firsts := map[string]int{}
	for seed := range uint64(700) {
		order := Order(addrs, rand.New(rand.NewPCG(seed, 0)))
		if host(order[0]) == host(order[1]) {
			t.Fatalf("%v tries one host twice", order)
		}
		if !slices.Equal(slices.Sorted(slices.Values(order)), slices.Sorted(slices.Values(addrs))) {
			t.Fatalf("%v is not all the addresses", order)
		}
		firsts[order[0]]++
	}
	for _, addr := range addrs {
		if n := firsts[addr]; n < 60 || n > 140 {
			t.Errorf("%s came first %d times in 700", addr, n)
		}
	}
}
