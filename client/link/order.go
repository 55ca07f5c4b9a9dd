package link

import (
	"math/rand/v2"
	"net/url"
	"slices"
	"strings"
)

// Order returns the addresses in the order that one client tries them. It is random, so that the clients of a dead node
// spread over the rest. Where it can, it puts another host next: a dead machine would cost a dial's timeout for each
// of its nodes.
func Order(addrs []string, random *rand.Rand) []string {
	addrs = slices.Clone(addrs)
	random.Shuffle(len(addrs), func(i, j int) { addrs[i], addrs[j] = addrs[j], addrs[i] })
	for i := 1; i < len(addrs); i++ {
		before := host(addrs[i-1])
		if other := slices.IndexFunc(addrs[i:], func(addr string) bool { return host(addr) != before }); other > 0 {
			addrs[i], addrs[i+other] = addrs[i+other], addrs[i]
		}
	}
	return addrs
}

// Named returns the index of the address whose requests have this Host, or -1. So a node can send a client only to
// one that the app has listed.
func Named(addrs []string, name string) int {
	return slices.IndexFunc(addrs, func(addr string) bool { return name != "" && parse(addr).Host == name })
}

func host(addr string) string { return parse(addr).Hostname() }

func parse(addr string) *url.URL {
	if !strings.Contains(addr, "://") {
		addr = "//" + addr
	}
	if u, err := url.Parse(addr); err == nil {
		return u
	}
	return &url.URL{Host: addr}
}
