package core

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

func host(addr string) string {
	if !strings.Contains(addr, "://") {
		addr = "//" + addr
	}
	if u, err := url.Parse(addr); err == nil {
		return u.Hostname()
	}
	return addr
}
